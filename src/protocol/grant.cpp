#include "protocol/grant.h"

#include <sodium.h>

#include <limits>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

SecretKey compute_mac(const SecretKey& key, SiteId site_id, RobotId robot_id,
                      const proto::Grant& grant) {
  std::string content;
  append_fields(content, site_id.value, robot_id.value, grant.boot_count(), grant.epoch(),
                grant.brain_id());
  return derive_key(key, "mac", content);
}

}  // namespace

GrantAuthority::GrantAuthority(const ClusterSecrets& cluster_secrets)
    : key_(derive_key(cluster_secrets.active.key, "grant")) {
  if (cluster_secrets.secondary) {
    secondary_key_ = derive_key(cluster_secrets.secondary->key, "grant");
  }
}

proto::Grant GrantAuthority::issue_grant(SiteId site_id, RobotId robot_id, BootCount boot_count,
                                         Epoch epoch, BrainId brain_id,
                                         const Endpoint& brain_endpoint) const {
  proto::Grant grant;
  grant.set_boot_count(boot_count.value);
  grant.set_epoch(epoch.value);
  grant.set_brain_id(brain_id.value);
  set_brain_endpoint(brain_endpoint, grant);
  grant.set_mac(compute_mac(key_, site_id, robot_id, grant).data(), crypto_verify_16_BYTES);
  return grant;
}

bool GrantAuthority::verify_grant(SiteId site_id, RobotId robot_id,
                                  const proto::Grant& grant) const {
  const auto has_mac_of = [&](const SecretKey& key) {
    return crypto_verify_16(get_bytes(grant.mac()),
                            compute_mac(key, site_id, robot_id, grant).data()) == 0;
  };
  return grant.mac().size() == crypto_verify_16_BYTES &&
         (has_mac_of(key_) || (secondary_key_ && has_mac_of(*secondary_key_)));
}

std::uint32_t GrantAuthority::compute_fingerprint(const Endpoint& brain_endpoint) const {
  std::string content(brain_endpoint.address.begin(), brain_endpoint.address.end());
  append_fields(content, brain_endpoint.port);
  std::uint32_t fingerprint = 0;
  std::memcpy(&fingerprint, derive_key(key_, "lease", content).data(), sizeof(fingerprint));
  return fingerprint;
}

void set_brain_endpoint(const Endpoint& endpoint, proto::Grant& grant) {
  grant.set_brain_address(endpoint.address.data(), endpoint.address.size());
  grant.set_brain_port(endpoint.port);
}

std::optional<Endpoint> get_brain_endpoint(const proto::Grant& grant) {
  Endpoint endpoint{.port = static_cast<std::uint16_t>(grant.brain_port())};
  if (grant.brain_address().size() != endpoint.address.size() || grant.brain_port() == 0 ||
      grant.brain_port() > std::numeric_limits<std::uint16_t>::max()) {
    return std::nullopt;
  }
  std::memcpy(endpoint.address.data(), grant.brain_address().data(), endpoint.address.size());
  return endpoint;
}

}  // namespace fleetbrain
