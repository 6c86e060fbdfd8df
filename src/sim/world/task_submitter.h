#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/history/history.h"
#include "sim/world/api_caller.h"
#include "sim/world/task_feed.h"

namespace fleetbrain::sim {

// A site's tasks are numbered from 0 in the order of their arrival.
std::string format_task_id(const std::string& id_prefix, std::size_t task_index);

// Submits one site's tasks until each is accepted, and records each SubmitEvent. It sends one task
// a request, or many if more than one is due.
class TaskSubmitter {
 public:
  TaskSubmitter(const Scenario& scenario, std::uint32_t site, ApiCaller& caller,
                HistoryWriter& history)
      : scenario_(scenario),
        site_(site),
        id_prefix_(get_task_id_prefix(scenario.tasks)),
        caller_(caller),
        history_(history) {}

  void add_task(Duration now, const FeedTask& task);
  // Submits an earlier task again.
  void reuse_task_id(Duration now, const std::string& task_id);
  // Whether every submission has had a definite answer, and no earlier copy can still arrive.
  [[nodiscard]] bool is_settled(Duration now) const {
    return !has_unaccepted_tasks() && !has_requests_in_flight() && now >= settle_time_;
  }
  // Abandons the tasks that are not yet accepted. Requests in flight still complete.
  void stop_submitting();
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;

  [[nodiscard]] std::size_t get_task_count() const { return tasks_.size(); }
  [[nodiscard]] bool has_unaccepted_tasks() const { return !unaccepted_tasks_.empty(); }
  [[nodiscard]] bool has_requests_in_flight() const { return in_flight_count_ > 0; }

 private:
  void send_batch(Duration now, const std::vector<std::size_t>& batch);
  void handle_result(const ApiReply& reply, std::size_t task_index, int status);

  const Scenario& scenario_;
  std::uint32_t site_;
  std::string id_prefix_;
  ApiCaller& caller_;
  HistoryWriter& history_;
  std::vector<FeedTask> tasks_;
  std::multimap<Duration, std::size_t> due_tasks_;
  std::set<std::size_t> unaccepted_tasks_;
  std::size_t in_flight_count_ = 0;
  Duration settle_time_{};
  bool is_stopped_ = false;
};

}  // namespace fleetbrain::sim
