#pragma once

#include <deque>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "sim/virtual/brain_pool.h"
#include "sim/virtual/fleet.h"
#include "sim/world/warehouse.h"

namespace fleetbrain::sim {

// Called between windows until it returns true.
using ProcedureStep = std::function<bool()>;
// The steps of one documented operator procedure, in order.
using Procedure = std::deque<ProcedureStep>;

// Runs and removes steps until one is incomplete. Returns true once no step is left.
bool advance_procedure(Procedure& procedure);

struct OperatorRequest {
  std::string path;     // Follows /v1/sites/{site}.
  nlohmann::json body;  // Null for a GET.
};

// What the simulated operator can see and do.
struct OperatorContext {
  // Returns true if the step is complete. `response.status` is 0 if no brain answered in time.
  using ResponseHandler = std::function<bool(const HttpResponse& response)>;

  // Returns a step that sends the result of `make_request` to a random brain, and repeats that
  // until `handle_response` returns true.
  ProcedureStep repeat_request(std::uint32_t site, std::function<OperatorRequest()> make_request,
                               ResponseHandler handle_response);
  // Returns a step that posts `action` for event->task_id once, and records `event` with the
  // response.
  ProcedureStep send_task_action(const char* action, const std::shared_ptr<ResolveEvent>& event);
  // Appends steps to `procedure` that wait, list the tasks in `state`, and call `handle_task` for
  // each.
  void plan_task_round(std::uint32_t site, const char* state, Procedure& procedure,
                       std::function<void(const nlohmann::json& task)> handle_task);
  // Returns a step that ends `duration` after its first call.
  [[nodiscard]] ProcedureStep wait_for(Duration duration) const;
  void report_violation(const char* promise, std::string message) const;
  [[nodiscard]] Duration get_time() const { return ledger.get_time(); }

  const Scenario& scenario;
  LedgerShard& ledger;
  BrainPool& brains;
  Fleet& fleet;
  Warehouse& warehouse;
  HistoryWriter& history;
  Random random;
  std::set<std::uint32_t> reenrolled_robots;    // Their last revocation has ended.
  std::map<Duration, Duration> clock_advances;  // Of all wall clocks at once, by time.
  // Of each site's last ledger reset, or Duration::max() while it runs.
  std::map<std::uint32_t, Duration> reset_end_times;
  // Each step that awaits the response to a POST holds a copy, until it is destroyed at the latest.
  std::shared_ptr<bool> pending_write_token = std::make_shared<bool>();
};

}  // namespace fleetbrain::sim
