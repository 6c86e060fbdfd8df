#pragma once

#include <map>
#include <optional>
#include <vector>

#include "proto/storage.pb.h"
#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Plans the procedures of docs/operations/ledger_operations.md for one site. They refer to this
// object, and must run one at a time.
class LedgerProcedures {
 public:
  LedgerProcedures(OperatorContext& context, std::uint32_t site) : context_(context), site_(site) {}
  LedgerProcedures(const LedgerProcedures&) = delete;
  LedgerProcedures& operator=(const LedgerProcedures&) = delete;

  // Returns the brains that `fault` stops, in ascending order. Fails if the fault is infeasible.
  Result<std::vector<std::uint32_t>> choose_stopped_brains(const Fault& fault);

  Procedure plan_member_change(std::size_t member_count);
  Procedure plan_backup();
  Procedure plan_restore(const std::vector<std::uint32_t>& brains, Duration outage);
  Procedure plan_member_loss(std::size_t lost_count, Duration outage);
  Procedure plan_forced_recovery(const std::vector<std::uint32_t>& lost_brains, Duration outage);
  // `brains` is the result of choose_stopped_brains.
  Procedure plan_reinstatement(const std::vector<std::uint32_t>& brains, Duration outage);

 private:
  // The stores that a restore, a forced recovery or a reinstatement has moved aside.
  struct DiscardedHistory {
    std::vector<std::uint32_t> members;
    std::map<std::uint32_t, DiskImage::Table> stores;  // By brain.
    std::uint32_t generation = 0;
    Duration retained_time{};  // Each store holds all that was committed before this.
  };
  struct Backup {
    Duration start_time{};
    std::vector<proto::SnapshotChunk> chunks;
  };
  struct Download {
    Backup backup;
    std::uint64_t transfer_id = 0;
    std::uint32_t source_brain = 0;
    raft::LogPosition committed_position;  // At backup.start_time.
  };

  // In ascending order.
  [[nodiscard]] std::vector<std::uint32_t> get_members() const;
  std::vector<std::uint32_t> draw_brains(std::vector<std::uint32_t> candidates, std::size_t count);
  ProcedureStep request_members(const std::vector<std::uint32_t>& members);
  // Returns a step that repeats the request, from `delay` after its first call, until
  // `is_complete`.
  ProcedureStep force_recovery(std::uint32_t generation, Duration delay,
                               std::function<bool()> is_complete);
  // Requires that `brains` are stopped.
  void save_discarded_history(const std::vector<std::uint32_t>& brains);
  // Returns false while the disk refuses writes.
  bool reinstate_store(std::uint32_t brain, const DiskImage::Table& store);
  void configure_replicas(const std::vector<std::uint32_t>& members);
  OperatorRequest make_chunk_request();
  // Returns true once the backup is complete.
  bool handle_chunk_response(const HttpResponse& response);
  // Returns false while the disk refuses writes.
  bool restore_disk(std::uint32_t brain);
  // Returns a step that waits for a leader with no membership change in progress, and then writes
  // its members to the configuration of every brain.
  ProcedureStep publish_members();

  OperatorContext& context_;
  std::uint32_t site_;
  nlohmann::json accepted_change_ = nlohmann::json::object();
  Download download_;
  std::optional<Backup> backup_;               // The newest complete one.
  std::optional<DiscardedHistory> discarded_;  // The newest one.
};

}  // namespace fleetbrain::sim
