#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "ledger/replica/ledger_options.h"
#include "ledger/replica/ledger_status.h"
#include "ledger/replica/outbox.h"
#include "ledger/replica/peer_versions.h"
#include "protocol/keys.h"
#include "support/common/random.h"

namespace fleetbrain {

// What the parts of one LedgerNode share.
struct NodeContext {
  std::shared_ptr<const ClusterConfig> config;
  BrainId brain_id;
  SecretKey cluster_secret;
  LedgerOptions options;
  std::uint64_t start_id;  // See proto::ReplicaReport.
  Random random;
  LedgerEnvironment& environment;
  Outbox outbox;
  LedgerCounters counters;
  PeerVersions peer_versions;
};

}  // namespace fleetbrain
