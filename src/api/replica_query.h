#pragma once

#include <functional>
#include <map>
#include <vector>

#include "config/cluster_config.h"
#include "ledger/ledger_client.h"

namespace fleetbrain {

// The replies of a site's replicas to one AdminRequest.
struct ReplicaQueryResult {
  std::map<BrainId, proto::LedgerResponse> responses;

  // The reports of the replicas that answered, by brain id.
  [[nodiscard]] std::vector<const proto::ReplicaReport*> get_reports() const;
  // The leader's report, or else the most advanced one; nullptr if no replica answered.
  [[nodiscard]] const proto::ReplicaReport* find_newest_report() const;
  [[nodiscard]] const proto::ReplicaReport* find_leader_report() const;
};

using ReplicaQueryCallback =
    std::function<void(BrainTime now, const ReplicaQueryResult& query_result)>;

// Sends `request` to each configured replica of `site`, and to each member that a reply names.
// `callback` runs once, within a few seconds, whether or not the site has a quorum.
void query_replicas(BrainTime now, LedgerClient& ledger, const SiteConfig& site,
                    const proto::AdminRequest& request, ReplicaQueryCallback callback);

}  // namespace fleetbrain
