#include "server/peer/peer_link_monitor.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

TEST(PeerLinkMonitorTest, RequiresARecentAndTimelyEcho) {
  constexpr BrainId kPeerId{1};
  const BrainTime now{100s};
  PeerLinkMonitor links;
  EXPECT_FALSE(links.has_usable_link(now, kPeerId));
  links.record_echo(now, kPeerId, now - 400ms);
  EXPECT_TRUE(links.has_usable_link(now + 3s, kPeerId));
  EXPECT_FALSE(links.has_usable_link(now + 3001ms, kPeerId));
  links.record_echo(now, kPeerId, now - 401ms);
  EXPECT_FALSE(links.has_usable_link(now, kPeerId));
  links.record_echo(now, kPeerId, now + 1ms);
  EXPECT_FALSE(links.has_usable_link(now, kPeerId));
}

}  // namespace
}  // namespace fleetbrain
