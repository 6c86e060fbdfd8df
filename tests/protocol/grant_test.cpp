#include "protocol/grant.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

TEST(GrantTest, AuthenticatesEveryField) {
  const GrantAuthority authority(SecretKey{1});
  const Endpoint endpoint = make_ipv4_endpoint(INADDR_LOOPBACK, 7000);
  const proto::Grant grant =
      authority.issue_grant(SiteId{1}, RobotId{2}, BootCount{3}, Epoch{4}, BrainId{5}, endpoint);
  EXPECT_TRUE(authority.verify_grant(SiteId{1}, RobotId{2}, grant));
  EXPECT_EQ(get_brain_endpoint(grant), endpoint);

  EXPECT_FALSE(authority.verify_grant(SiteId{2}, RobotId{2}, grant));
  EXPECT_FALSE(authority.verify_grant(SiteId{1}, RobotId{3}, grant));
  EXPECT_FALSE(GrantAuthority(SecretKey{2}).verify_grant(SiteId{1}, RobotId{2}, grant));
  std::vector<proto::Grant> modified_grants(4, grant);
  modified_grants[0].set_boot_count(4);
  modified_grants[1].set_epoch(5);
  modified_grants[2].set_brain_id(6);
  modified_grants[3].clear_mac();
  for (const proto::Grant& modified : modified_grants) {
    EXPECT_FALSE(authority.verify_grant(SiteId{1}, RobotId{2}, modified));
  }
}

TEST(GrantTest, RotationAcceptsBothSecretsAndIssuesWithTheActiveOne) {
  ClusterSecrets secrets(SecretKey{1});
  secrets.secondary = NumberedSecret{1, SecretKey{2}};
  const auto is_accepted = [](const ClusterSecrets& issuer, const ClusterSecrets& verifier) {
    const proto::Grant grant = GrantAuthority(issuer).issue_grant(
        SiteId{1}, RobotId{2}, BootCount{3}, Epoch{4}, BrainId{5}, Endpoint{});
    return GrantAuthority(verifier).verify_grant(SiteId{1}, RobotId{2}, grant);
  };
  EXPECT_TRUE(is_accepted(SecretKey{1}, secrets));
  EXPECT_TRUE(is_accepted(SecretKey{2}, secrets));
  EXPECT_FALSE(is_accepted(SecretKey{3}, secrets));
  EXPECT_TRUE(is_accepted(secrets, SecretKey{1}));
}

}  // namespace
}  // namespace fleetbrain
