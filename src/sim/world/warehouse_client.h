#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "sim/world/api_caller.h"
#include "sim/world/ledger_reader.h"
#include "sim/world/pool_controller.h"
#include "sim/world/rollout_client.h"
#include "sim/world/task_feed.h"
#include "sim/world/task_submitter.h"

namespace fleetbrain::sim {

// The warehouse system of one site. It sees the cluster only through the HTTP API, and records
// what it sends and gets back. Times are on the run's timeline. Performs no I/O; not thread-safe.
// Requests are sent from handle_timeout, so read get_next_deadline after every call.
class WarehouseClient {
 public:
  // `scenario`, `transport` and `history` must outlive the client.
  WarehouseClient(const Scenario& scenario, std::uint32_t site, std::string token,
                  HttpTransport& transport, HistoryWriter& history);
  WarehouseClient(const WarehouseClient&) = delete;
  WarehouseClient& operator=(const WarehouseClient&) = delete;

  // Tasks arrive from kWarmup until kDrain. Does not record the PhaseEvent.
  void start_phase(Duration now, Phase phase);
  // Accepts every fault, and acts on this site's bad_tasks, task_burst, robot_join and load_change.
  void start_fault(Duration now, const Fault& fault);
  // Reads from the site's leader the brains that it requests, and passes them to `pool`, which must
  // outlive the request.
  void read_demand(Duration now, PoolController& pool);
  // `response` is std::nullopt if the connection failed. An unknown `request_id` is ignored.
  void handle_response(Duration now, std::uint64_t request_id,
                       const std::optional<HttpResponse>& response);
  void handle_timeout(Duration now);
  // Duration::max() if there is none.
  [[nodiscard]] Duration get_next_deadline() const;

  // True if, in the drain, every task is accepted and none is queued, assigned or started, in a
  // status that was requested at or after `min_time`.
  [[nodiscard]] bool is_drained(Duration min_time = {}) const {
    return is_drained_ && status_request_time_ >= min_time;
  }
  TaskSubmitter& get_submitter() { return submitter_; }
  // True once the final read has ended, or a malformed response has made it impossible.
  [[nodiscard]] bool is_finished() const { return has_failed_ || reader_.is_finished(); }

 private:
  void poll_open_tasks(Duration now);
  void add_task(Duration now, std::optional<TaskDefect> defect = {});
  void schedule_arrival(Duration previous_time);

  std::uint32_t site_;
  HistoryWriter& history_;
  TaskFeed feed_;
  ApiCaller caller_;
  TaskSubmitter submitter_;
  LedgerReader reader_;
  RolloutClient rollouts_;
  Duration late_outcome_timeout_;
  Duration late_outcome_deadline_{};
  Duration next_arrival_time_ = Duration::max();
  std::multiset<Duration> burst_times_;  // One for each task that has yet to arrive.
  Duration next_status_time_ = Duration::max();
  Duration status_request_time_{};
  bool is_drained_ = false;
  bool has_failed_ = false;
  bool has_arrivals_ = false;
  // The final read waits for the submissions in flight, so that each is in the history.
  bool is_final_read_due_ = false;
};

}  // namespace fleetbrain::sim
