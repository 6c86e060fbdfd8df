#pragma once

#include <memory>

#include "common/random.h"
#include "config/cluster_config.h"
#include "protocol/keys.h"
#include "replica/ledger_options.h"
#include "replica/ledger_status.h"
#include "replica/outbox.h"
#include "replica/peer_versions.h"

namespace fleetbrain {

// What the parts of one LedgerNode share.
struct NodeContext {
  std::shared_ptr<const ClusterConfig> config;
  BrainId brain_id;
  SecretKey cluster_secret;
  LedgerOptions options;
  Random random;
  LedgerEnvironment& environment;
  Outbox outbox;
  LedgerCounters counters;
  PeerVersions peer_versions;
};

}  // namespace fleetbrain
