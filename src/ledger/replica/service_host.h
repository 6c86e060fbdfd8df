#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "ledger/replica/history_monitor.h"
#include "ledger/replica/node_context.h"
#include "ledger/replica/replica_store.h"
#include "ledger/site_service.h"
#include "raft/node.h"

namespace fleetbrain {

// Connects a SiteService to the log: proposes its commands, confirms its reads, applies committed
// entries, and tells it when it leads.
class ServiceHost : public SiteHost {
 public:
  ServiceHost(NodeContext& context, SiteId site_id, ReplicaStore& store, raft::Node& raft);

  StateStore& get_state_store() override { return store_; }
  WallTime get_wall_time() override { return context_.environment.get_wall_time(); }
  [[nodiscard]] BrainTime get_next_send_time() const override { return raft_.get_next_deadline(); }
  [[nodiscard]] std::uint32_t get_common_ledger_version(BrainTime now) const override;
  [[nodiscard]] std::uint64_t get_voter_change_count() const override;
  [[nodiscard]] bool has_outlasted_generation(std::uint32_t generation,
                                              RobotId robot_id) const override;
  void propose_command(std::string command, CommitCallback callback) override;
  void confirm_read(ReadCallback callback) override;
  void send_prompt(BrainId brain_id, const proto::RobotPrompt& prompt) override;
  void request_generation(std::uint32_t used_generation) override;

  SiteService& get_service() { return service_; }
  [[nodiscard]] const SiteState& get_state() const { return service_.get_state(); }
  // True between SiteService::start_leadership and stop_leadership.
  [[nodiscard]] bool is_serving() const { return is_serving_; }

  // Runs the service's timers and passes its commands and reads to Raft. Call it before each drain.
  void submit_work(BrainTime now);
  void apply_output(BrainTime now, const raft::Output& output);
  [[nodiscard]] BrainTime get_next_deadline() const;
  void update_config(BrainTime now);

 private:
  struct Proposal {
    std::string command;  // Until Raft accepts it.
    raft::LogPosition position;
    CommitCallback callback;
  };
  struct ReadGroup {
    raft::ReadId read_id = 0;
    std::vector<ReadCallback> callbacks;
  };

  void begin_term(BrainTime now);
  [[nodiscard]] bool has_new_reinstatement() const;
  [[nodiscard]] bool is_generation_due() const;
  void propose_generation(BrainTime now);
  void start_service(BrainTime now);
  void warn_of_limited_permits();
  void end_lost_term(BrainTime now);
  void apply_entry(BrainTime now, const raft::Entry& entry);
  void save_external_records();
  void complete_reads(BrainTime now, const raft::ReadResult& result);

  NodeContext& context_;
  SiteId site_id_;
  ReplicaStore& store_;
  raft::Node& raft_;
  std::optional<raft::Term> leading_term_;
  bool is_serving_ = false;
  bool has_new_work_ = false;
  std::uint32_t used_generation_ = 0;  // If not 0, the service has requested a higher one.
  std::optional<BrainTime> generation_retry_time_;  // Set while the records are unreadable.
  // Each robot's get_next_permit_number when this replica joined its current quorum. A boot and a
  // permit raise that number.
  std::optional<std::map<RobotId, std::uint64_t>> initial_permit_numbers_;
  bool has_migrated_records_ = false;
  bool has_saved_records_ = false;
  std::uint64_t saved_revocation_change_count_ = 0;
  // Raft refuses commands during a leadership transfer, which can fail. They wait here in order.
  std::deque<Proposal> unsent_proposals_;
  std::deque<Proposal> sent_proposals_;
  std::vector<ReadCallback> unsent_reads_;
  std::deque<ReadGroup> sent_reads_;
  SiteService service_;
  HistoryMonitor history_monitor_;
};

}  // namespace fleetbrain
