#pragma once

#include <optional>

#include "proto/robot_control.pb.h"
#include "protocol/cluster_secrets.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Authenticates grants with a key that only brains hold.
class GrantAuthority {
 public:
  explicit GrantAuthority(const ClusterSecrets& cluster_secrets);

  [[nodiscard]] proto::Grant issue_grant(SiteId site_id, RobotId robot_id, BootCount boot_count,
                                         Epoch epoch, BrainId brain_id,
                                         const Endpoint& brain_endpoint) const;
  [[nodiscard]] bool verify_grant(SiteId site_id, RobotId robot_id,
                                  const proto::Grant& grant) const;
  // Identifies the inputs of a grant that can change during its lease: the address and the secret.
  [[nodiscard]] std::uint32_t compute_fingerprint(const Endpoint& brain_endpoint) const;

 private:
  SecretKey key_;
  std::optional<SecretKey> secondary_key_;
};

void set_brain_endpoint(const Endpoint& endpoint, proto::Grant& grant);
// Returns std::nullopt if the grant's address or port is malformed.
std::optional<Endpoint> get_brain_endpoint(const proto::Grant& grant);

}  // namespace fleetbrain
