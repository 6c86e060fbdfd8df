#include "sim/real/loopback_ports.h"

#include <gtest/gtest.h>

namespace fleetbrain::sim {
namespace {

TEST(LoopbackPortsTest, SelectsRangeOutsideEphemeralRange) {
  const struct {
    PortRange ephemeral_range;
    PortRange expected_range;
  } cases[] = {
      {{32768, 61000}, {1024, 32768}}, {{16384, 65536}, {1024, 16384}},
      {{1024, 61000}, {61000, 65536}}, {{1024, 65436}, {65436, 65536}},
      {{1024, 65437}, {1024, 65536}},  {{500, 65536}, {1024, 65536}},
  };
  for (const auto& [ephemeral_range, expected_range] : cases) {
    EXPECT_EQ(select_listening_range(ephemeral_range, /*port_count=*/100), expected_range)
        << ephemeral_range.begin << " to " << ephemeral_range.end;
  }
}

}  // namespace
}  // namespace fleetbrain::sim
