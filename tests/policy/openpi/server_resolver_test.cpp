#include "policy/openpi/server_resolver.h"

#include <gmock/gmock.h>

#include <thread>

namespace fleetbrain {
namespace {

TEST(ServerResolverTest, KeepsAddressesThroughAFailedLookupAndFollowsAMovedName) {
  const Endpoint first = make_ipv4_endpoint(INADDR_LOOPBACK, 1);
  const Endpoint second = make_ipv4_endpoint(INADDR_LOOPBACK, 2);
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  ServerResolver resolver([=]() -> ServerResolver::Endpoints {
    const int index = (*lookup_count)++;
    if (index == 0 || index == 2) {
      return Error{"unknown name"};
    }
    return index == 1 ? std::vector{first} : std::vector{second, first};
  });
  const BrainTime deadline = read_brain_clock() + 60s;
  const std::atomic<bool> is_cancelled = false;
  EXPECT_EQ(resolver.get_endpoints(deadline, is_cancelled).error().message, "unknown name");
  for (Endpoint endpoint = first; endpoint != second; std::this_thread::yield()) {
    ASSERT_LT(read_brain_clock(), deadline);
    const auto endpoints = resolver.get_endpoints(deadline, is_cancelled);
    ASSERT_TRUE(endpoints);
    endpoint = endpoints->front();
  }
  resolver.prefer_endpoint(first);
  EXPECT_THAT(*resolver.get_endpoints(deadline, is_cancelled), testing::ElementsAre(first, second));
}

TEST(ServerResolverTest, BlockedLookupDelaysNoTimeoutCancellationOrDestructor) {
  std::promise<void> release;
  {
    ServerResolver resolver([released = release.get_future().share()] {
      released.wait();
      return Error{"unknown name"};
    });
    EXPECT_EQ(resolver.get_endpoints(read_brain_clock() + 1ms, false).error().message,
              "resolve: timed out");
    EXPECT_EQ(resolver.get_endpoints(BrainTime::max(), true).error().message, "resolve: cancelled");
  }
  release.set_value();
}

}  // namespace
}  // namespace fleetbrain
