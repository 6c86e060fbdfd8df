#include "api/replica_query.h"

#include <memory>
#include <tuple>

#include "ledger/numbering/generation.h"

namespace fleetbrain {
namespace {

// Allows one resend, and keeps a status request quick while a replica is down.
constexpr Duration kReplicaTimeout = 700ms;

class ReplicaQuery : public std::enable_shared_from_this<ReplicaQuery> {
 public:
  ReplicaQuery(LedgerClient& ledger, SiteId site_id, const proto::AdminRequest& request,
               ReplicaQueryCallback callback)
      : ledger_(ledger), callback_(std::move(callback)) {
    request_.set_site_id(site_id.value);
    *request_.mutable_admin_request() = request;
  }

  void ask_brain(BrainTime now, BrainId brain_id) {
    if (!query_result_.responses.try_emplace(brain_id).second) {
      return;
    }
    ++pending_count_;
    request_.mutable_admin_request()->set_brain_id(brain_id.value);
    ledger_.submit_request(
        now, request_, kReplicaTimeout,
        [self = shared_from_this(), brain_id](BrainTime time, proto::LedgerResponse response) {
          self->record_response(time, brain_id, std::move(response));
        });
  }

  void finish_step(BrainTime now) {
    if (--pending_count_ == 0) {
      callback_(now, query_result_);
    }
  }

 private:
  void record_response(BrainTime now, BrainId brain_id, proto::LedgerResponse response) {
    const proto::ReplicaReport& report = response.admin_reply().report();
    for (const auto* member_ids : {&report.members(), &report.target_members()}) {
      for (const std::uint32_t member_id : *member_ids) {
        ask_brain(now, BrainId{member_id});
      }
    }
    if (report.has_rival_id()) {
      ask_brain(now, BrainId{report.rival_id()});
    }
    query_result_.responses[brain_id] = std::move(response);
    finish_step(now);
  }

  LedgerClient& ledger_;
  ReplicaQueryCallback callback_;
  proto::LedgerRequest request_;
  ReplicaQueryResult query_result_;
  int pending_count_ = 1;  // The requests in progress, and the loop that starts the first ones.
};

}  // namespace

std::vector<const proto::ReplicaReport*> ReplicaQueryResult::get_reports() const {
  std::vector<const proto::ReplicaReport*> reports;
  for (const auto& [brain_id, response] : responses) {
    if (response.status() == proto::LedgerResponse::STATUS_OK && response.has_admin_reply()) {
      reports.push_back(&response.admin_reply().report());
    }
  }
  return reports;
}

const proto::ReplicaReport* ReplicaQueryResult::find_newest_report() const {
  const auto reports = get_reports();
  const auto newest = std::ranges::max_element(reports, {}, [](const proto::ReplicaReport* report) {
    // Any replica that has seen an election is preferred to a backup that has never served.
    const bool has_seen_election =
        report->term() > kTermSeries.get_next_number(0, report->generation());
    // Terms order one history only: a reinstated one serves in lower terms than its rival's.
    const bool is_leader = report->role() == "leader";
    return std::tuple(is_leader && report->is_healthy(), report->last_index() > 0,
                      has_seen_election, report->term(), is_leader, report->last_index());
  });
  return newest == reports.end() ? nullptr : *newest;
}

const proto::ReplicaReport* ReplicaQueryResult::find_leader_report() const {
  const proto::ReplicaReport* report = find_newest_report();
  return report != nullptr && report->role() == "leader" ? report : nullptr;
}

void query_replicas(BrainTime now, LedgerClient& ledger, const SiteConfig& site,
                    const proto::AdminRequest& request, ReplicaQueryCallback callback) {
  const auto run = std::make_shared<ReplicaQuery>(ledger, site.id, request, std::move(callback));
  for (const BrainId brain_id : site.replicas) {
    run->ask_brain(now, brain_id);
  }
  run->finish_step(now);
}

}  // namespace fleetbrain
