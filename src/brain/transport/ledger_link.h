#pragma once

#include <map>

#include "brain/brain_environment.h"
#include "brain/brain_status.h"
#include "brain/model_switch.h"
#include "brain/robot_table.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/transport/call_window.h"
#include "brain/transport/shard_link.h"
#include "config/cluster_config.h"
#include "ledger/placement/site_selector.h"

namespace fleetbrain {

// A brain's traffic with the site ledgers: its robots' calls, and its own load reports.
class LedgerLink {
 public:
  LedgerLink(BrainId brain_id, ShardLink& channels, RobotTable& robots, FaultIsolation& isolation,
             ModelSwitch& models, BrainEnvironment& environment)
      : brain_id_(brain_id),
        channels_(channels),
        robots_(robots),
        isolation_(isolation),
        models_(models),
        environment_(environment) {}

  void update_config(const ClusterConfig& config);
  // Takes the boot or sync request out of `message`. A periodic sync waits for the next other
  // request to its site, or for kMaxSyncForwardingDelay.
  void forward_call(BrainTime now, const RobotIdentity& identity, const Endpoint& source,
                    proto::UplinkMessage& message);
  // Reports to each site that uses this brain or has a robot in `robots`.
  void send_load_reports(BrainTime now, const BrainStatus& status,
                         const std::vector<RobotService*>& robots);
  void handle_response(BrainTime now, std::uint64_t request_id,
                       const proto::LedgerResponse& response);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const { return forwarding_deadline_; }

 private:
  struct RobotTotals {
    std::uint32_t robot_count = 0;
    double demand_hz = 0;
  };
  // Where a robot's prompts go.
  struct CallSource {
    Endpoint endpoint;
    std::uint64_t sync_id = 0;            // 0 for a boot.
    BrainTime expiry = BrainTime::min();  // Until then only a later sync replaces it.
  };
  struct Site {
    std::uint64_t revocation_version = 0;
    RobotTotals present;  // The robots that send requests to this brain.
    RobotTotals placed;   // According to the site's leader.
    BrainTime placed_expiry = BrainTime::min();
    std::uint64_t last_replied_report_id = 0;
    boost::unordered_flat_map<std::uint32_t, CallSource> call_sources;  // By robot id.
    CallWindow calls;
    std::vector<CallWindow::Call> delayed_calls;

    [[nodiscard]] const RobotTotals& get_totals(BrainTime now) const {
      return now < placed_expiry ? placed : present;
    }
  };
  struct PendingRequest {
    BrainTime expiry;
    SiteId site_id;
    std::optional<RobotId> robot_id;  // Absent for a load report or an offer.
    Endpoint source;
    bool allows_deferred_reply = false;
    bool has_attempt = false;  // The sync reports an open attempt.
    bool is_offer = false;
  };

  // Sets Site::present, and returns the fields that the reports to all sites share.
  proto::LoadReport count_robots(BrainTime now, const BrainStatus& status,
                                 const std::vector<RobotService*>& robots);
  void expire_requests(BrainTime now);
  void forward_delayed_calls(BrainTime now);
  void forward_site_calls(BrainTime now, SiteId site_id, Site& site);
  void start_calls(BrainTime now, SiteId site_id, Site& site);
  void end_call(BrainTime now, const PendingRequest& pending);
  void submit_request(BrainTime now, PendingRequest pending, proto::LedgerRequest request);
  void relay_prompt(BrainTime now, const proto::RobotPrompt& prompt);
  void handle_report_reply(BrainTime now, std::uint64_t request_id, SiteId site_id,
                           const proto::LoadReportReply& reply);

  BrainId brain_id_;
  std::uint64_t joint_fingerprint_ = 0;
  std::string pool_;
  double nominal_rate_hz_ = 0;
  ShardLink& channels_;
  RobotTable& robots_;
  FaultIsolation& isolation_;
  ModelSwitch& models_;
  BrainEnvironment& environment_;
  SiteSelector site_selector_;
  std::map<SiteId, Site> sites_;
  std::map<std::uint64_t, PendingRequest> pending_requests_;  // By id, and so by expiry.
  std::uint64_t last_request_id_ = 0;
  BrainTime forwarding_deadline_ = BrainTime::max();  // Of the delayed calls of all sites.
};

}  // namespace fleetbrain
