#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sim/virtual/operator_context.h"

namespace fleetbrain::sim {

// Plans the procedures of docs/operations/retention.md for one site. They refer to this object, and
// must run one at a time.
class RetentionProcedures {
 public:
  RetentionProcedures(OperatorContext& context, std::uint32_t site)
      : context_(context), site_(site) {}
  RetentionProcedures(const RetentionProcedures&) = delete;
  RetentionProcedures& operator=(const RetentionProcedures&) = delete;

  // Advances every wall clock by `offset`, and then makes the requests of `ledger archive`.
  Procedure plan_archive(Duration offset);
  // Submits at most `count` picked tasks again that an archive has purged.
  Procedure plan_id_reuse(std::uint32_t count);

 private:
  [[nodiscard]] bool try_advance_clocks(Duration offset);
  [[nodiscard]] Duration get_expiry_time() const;
  ProcedureStep list_expired_tasks();
  ProcedureStep purge_tasks(std::vector<PurgeEvent> tasks);

  OperatorContext& context_;
  std::uint32_t site_;
  Procedure requests_;                              // The remainder of the running archive.
  std::map<std::string, PurgeEvent> purged_picks_;  // By task id.
};

}  // namespace fleetbrain::sim
