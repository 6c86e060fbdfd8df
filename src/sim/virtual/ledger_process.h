#pragma once

#include <cstdint>
#include <string_view>

#include "api/api_handler.h"
#include "ledger/replica/ledger_node.h"
#include "sim/virtual/virtual_context.h"

namespace fleetbrain::sim {

class LedgerShard;

inline constexpr std::string_view kVirtualApiToken = "virtual";

// The ledger thread of one brain process, from its start to its end: a LedgerNode and its API.
class LedgerProcess final : private LedgerEnvironment {
 public:
  LedgerProcess(LedgerShard& shard, std::uint32_t machine, std::uint32_t start_count,
                const BrainClock& clock);

  // The response goes to the BrainShard of this process.
  void submit_brain_request(std::uint64_t request_id, proto::LedgerRequest request);
  void reload_config();
  // Required after each call into the node or the API.
  void schedule_timeout();

  [[nodiscard]] BrainTime get_time() const;
  [[nodiscard]] std::uint32_t get_start_count() const { return start_count_; }
  LedgerNode& get_node() { return node_; }
  ApiHandler& get_api() { return api_; }

 private:
  void send_peer_message(BrainId receiver_id, proto::PeerMessage message) override;
  void deliver_prompt(const proto::LedgerResponse& response) override;
  void post_response(std::uint64_t request_id, proto::LedgerResponse response);
  WallTime get_wall_time() override;
  void save_recovery_record(SiteId site_id, const proto::RecoveryRecord& record) override;
  Result<proto::RecoveryRecord> load_recovery_record(SiteId site_id) override;
  void log_event(Severity severity, SiteId site_id, std::string_view message) override;
  void save_revocations(SiteId site_id, const std::vector<KeyRevocation>& revocations) override;
  Result<std::vector<KeyRevocation>> load_revocations(SiteId site_id) override;
  void save_membership(SiteId site_id, MembershipRecord record) override;
  void save_generation(SiteId site_id, GenerationRecord record) override;
  Result<HistoryRecords> load_history_records(SiteId site_id) override;
  void observe_commit(const CommitEvent& event) override;
  void handle_timeout(Duration timeout_time);

  LedgerShard& shard_;
  std::uint32_t machine_;
  std::uint32_t start_count_;
  BrainClock clock_;
  Duration timeout_time_ = Duration::max();  // Of the one timeout event that counts.
  LedgerNode node_;
  ApiHandler api_;
};

}  // namespace fleetbrain::sim
