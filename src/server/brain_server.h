#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "server/cluster_join.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

struct BrainOptions {
  std::filesystem::path config_path;
  BrainId brain_id;
  std::filesystem::path data_directory;
  std::optional<JoinOptions> join;  // Replaces brain_id and data_directory.
  bool exposes_secrets = false;     // To a policy's processes, and the data too.
  bool freezes_ancestors = false;   // See IsolationSettings.
  // Each replaces the configured address as the one to listen on.
  std::optional<Endpoint> robot_listen_endpoint;
  std::optional<Endpoint> peer_listen_endpoint;
  std::optional<Endpoint> api_listen_endpoint;
};

// Runs one brain, with the calling thread as the ledger thread, until SIGTERM or SIGINT has drained
// it. Returns an Error if it cannot start.
Result<> run_brain_server(const BrainOptions& options);

}  // namespace fleetbrain
