#pragma once

#include <filesystem>
#include <string>

#include "fleetbrain/result.h"
#include "protocol/cluster_secrets.h"

// cluster.key in the secrets directory. Version 1 is the hexadecimal digits of secret 0. Version 2,
// which a rotation writes, is TOML with the tables [active] and, optionally, [secondary].
namespace fleetbrain {

Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory);
Result<> save_cluster_secrets(const std::filesystem::path& directory,
                              const ClusterSecrets& secrets);
// An entry of FileDigests.
std::string compute_secrets_digest(const ClusterSecrets& secrets);

}  // namespace fleetbrain
