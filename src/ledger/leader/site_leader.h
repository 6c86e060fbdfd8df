#pragma once

#include "ledger/leader/attempt_timers.h"
#include "ledger/leader/feed_reader.h"
#include "ledger/leader/fleet_monitor.h"
#include "ledger/leader/leader_context.h"
#include "ledger/leader/quarantine_list.h"
#include "ledger/leader/robot_call_handler.h"

namespace fleetbrain {

// Serves a site's requests during one leadership term, and holds that term's soft state.
class SiteLeader {
 public:
  SiteLeader(BrainTime now, std::uint64_t term, const std::shared_ptr<const ClusterConfig>& config,
             SiteId site_id, const SiteState& state, SiteHost& host,
             const GrantAuthority& grant_authority, std::uint64_t random_seed,
             const proto::RecoveryRecord& record);

  void handle_request(BrainTime now, const proto::LedgerRequest& request, LedgerCallback callback);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config);
  // Answers every open request with STATUS_UNAVAILABLE.
  void fail_requests(BrainTime now);

 private:
  void handle_load_report(BrainTime now, const proto::LoadReport& report, LedgerCallback callback);
  void handle_client_request(BrainTime now, const proto::LedgerRequest& request,
                             LedgerCallback callback);
  void submit_tasks(const proto::SubmitRequest& request, LedgerCallback callback);
  void cancel_task(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  void change_tasks(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  void resume_site(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  void resolve_task(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  void set_robot_access(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  // For a pause or a takeover.
  void hold_robot(BrainTime now, const proto::LedgerRequest& call, LedgerCallback callback);
  // Commits `operation`, and answers with the robot's status.
  void change_robot(RobotId robot_id, const proto::Operation& operation, LedgerCallback callback);
  void release_robot(BrainTime now, RobotId robot_id, const LedgerCallback& callback);
  void record_action(const proto::LedgerRequest& call, LedgerCallback callback);
  void handle_retention_request(BrainTime now, const proto::LedgerRequest& call,
                                LedgerCallback callback);
  // Returns an operation without a body, which has the audit entry of `call`.
  [[nodiscard]] proto::Operation make_operation(const proto::LedgerRequest& call) const;
  void handle_read(const proto::LedgerRequest& request, LedgerCallback callback);
  [[nodiscard]] proto::LedgerResponse read_state(BrainTime now,
                                                 const proto::LedgerRequest& request) const;

  LeaderContext context_;
  AttemptTimers timers_;
  QuarantineList quarantines_;
  TaskDispatcher dispatcher_{context_, quarantines_};
  FleetMonitor monitor_;
  RolloutController rollouts_{context_};
  RobotCallHandler robots_;
  FeedReader feed_reader_;
  BrainTime sweep_time_;
  proto::Operation submit_operation_;  // Reused, so that a submission allocates no task.
};

}  // namespace fleetbrain
