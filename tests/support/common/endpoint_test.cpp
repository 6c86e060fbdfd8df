#include "support/common/endpoint.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

TEST(EndpointTest, RoundTripsThroughTextAndSocketAddress) {
  for (const char* text : {"127.0.0.1:7000", "192.0.2.7:65535", "[::1]:1", "[2001:db8::5]:80"}) {
    const Result<Endpoint> endpoint = resolve_endpoint(text);
    ASSERT_TRUE(endpoint) << text;
    EXPECT_EQ(format_endpoint(*endpoint), text);
    EXPECT_EQ(to_endpoint(*to_socket_address(*endpoint).get_pointer()), *endpoint);
  }
}

TEST(EndpointTest, RejectsMissingOrInvalidPort) {
  for (const char* text : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:7x", ":80"}) {
    const Result<Endpoint> endpoint = resolve_endpoint(text);
    ASSERT_FALSE(endpoint) << text;
    EXPECT_THAT(endpoint.error().message, testing::HasSubstr(text));
  }
}

TEST(EndpointTest, RejectsLinkLocalIpv6Address) {
  for (const char* text : {"[fe80::1]:7400", "[fe80::1%lo]:7400", "[febf::1%1]:7400"}) {
    const Result<Endpoint> endpoint = resolve_endpoint(text);
    ASSERT_FALSE(endpoint) << text;
    EXPECT_THAT(endpoint.error().message, testing::HasSubstr("link-local"));
  }
  EXPECT_TRUE(resolve_endpoint("[fd00::1]:7400"));
  EXPECT_TRUE(resolve_endpoint("169.254.0.1:7400"));
}

TEST(EndpointTest, RecognizesLoopback) {
  EXPECT_TRUE(is_loopback(*resolve_endpoint("127.3.2.1:1")));
  EXPECT_TRUE(is_loopback(*resolve_endpoint("[::1]:1")));
  EXPECT_FALSE(is_loopback(*resolve_endpoint("0.0.0.0:1")));
  EXPECT_FALSE(is_loopback(*resolve_endpoint("[2001:db8::1]:1")));
}

}  // namespace
}  // namespace fleetbrain
