#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Plans the procedures of docs/retention.md for one site. They refer to this object, and must run
// one at a time.
class RetentionProcedures {
 public:
  RetentionProcedures(OperatorContext& context, std::uint32_t site)
      : context_(context), site_(site) {}
  RetentionProcedures(const RetentionProcedures&) = delete;
  RetentionProcedures& operator=(const RetentionProcedures&) = delete;

  // Advances every wall clock by `offset`, and then makes the requests of `ledger archive`.
  Procedure plan_archive(Duration offset);
  // Reuses at most `count` ids of picked tasks that an archive has released.
  Procedure plan_id_reuse(std::uint32_t count);
  // Call it at each ledger reset, after which a submission of such an id can be a resubmission.
  void forget_erased_ids();

 private:
  struct ReleasedId {
    Duration time{};
    std::uint64_t max_attempt = 0;
    bool is_erased = false;  // A reset has removed the task, not a purge.
  };

  [[nodiscard]] bool try_advance_clocks(Duration offset);
  [[nodiscard]] Duration get_expiry_time() const;
  ProcedureStep list_expired_tasks();
  ProcedureStep purge_tasks(std::vector<PurgeEvent> tasks);
  void release_ids(const std::vector<PurgeEvent>& purged_tasks);

  OperatorContext& context_;
  std::uint32_t site_;
  Procedure requests_;  // The remainder of the running archive.
  std::map<std::string, ReleasedId> released_ids_;
  std::map<std::string, std::uint64_t>
      reused_attempts_;  // The max_attempt of each id's last reuse.
};

}  // namespace fleetbrain::sim
