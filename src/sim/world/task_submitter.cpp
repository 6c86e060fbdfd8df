#include "sim/world/task_submitter.h"

#include <nlohmann/json.hpp>

#include "sim/scenario/task_zones.h"
#include "support/common/text.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxRequestsInFlight = 32;
constexpr std::size_t kMaxBatchTasks = 1000;
constexpr Duration kUnknownRetryDelay = 100ms;
constexpr Duration kRefusedRetryDelay = 1s;

SubmitResult classify_status(int status) {
  switch (status) {
    case 201:
      return SubmitResult::kCreated;
    case 200:
      return SubmitResult::kDuplicate;
    case 429:
      return SubmitResult::kRefused;
    default:
      return status / 100 == 4 ? SubmitResult::kRejected : SubmitResult::kUnknown;
  }
}

int get_task_status(const ApiReply& reply, std::size_t batch_size, std::size_t index) {
  if (batch_size == 1 || reply.status != 200) {
    return reply.status;
  }
  return reply.body.at("results").at(index).at("status").get<int>();
}

}  // namespace

std::string format_task_id(const std::string& id_prefix, std::size_t task_index) {
  return id_prefix + std::to_string(task_index);
}

void TaskSubmitter::add_task(Duration now, const FeedTask& task) {
  due_tasks_.emplace(now, tasks_.size());
  unaccepted_tasks_.insert(tasks_.size());
  tasks_.push_back(task);
}

void TaskSubmitter::reuse_task_id(Duration now, const std::string& task_id) {
  if (const auto task_index = parse_integer<std::size_t>(task_id.substr(id_prefix_.size()))) {
    due_tasks_.emplace(now, *task_index);
    unaccepted_tasks_.insert(*task_index);
  }
}

void TaskSubmitter::stop_submitting() {
  is_stopped_ = true;
  due_tasks_.clear();
}

void TaskSubmitter::handle_timeout(Duration now) {
  while (get_next_deadline() <= now) {
    std::vector<std::size_t> batch;
    while (get_next_deadline() <= now && batch.size() < kMaxBatchTasks) {
      batch.push_back(due_tasks_.extract(due_tasks_.begin()).mapped());
    }
    send_batch(now, batch);
  }
}

Duration TaskSubmitter::get_next_deadline() const {
  return due_tasks_.empty() || in_flight_count_ >= kMaxRequestsInFlight ? Duration::max()
                                                                        : due_tasks_.begin()->first;
}

void TaskSubmitter::send_batch(Duration now, const std::vector<std::size_t>& batch) {
  nlohmann::json tasks = nlohmann::json::array();
  for (const std::size_t task_index : batch) {
    nlohmann::json& task = tasks.emplace_back();
    const std::string task_id = format_task_id(id_prefix_, task_index);
    task["id"] = task_id;
    if (const auto robot_id = tasks_[task_index].pinned_robot_id) {
      task["robot"] = *robot_id;
    } else if (const auto zone = find_task_zone(scenario_, site_, task_id)) {
      task["labels"] = {*zone};
    }
    if (const auto defect = tasks_[task_index].defect) {
      task["payload"] = kDefectNames[static_cast<std::size_t>(*defect)];
    }
  }
  std::string body = batch.size() == 1 ? tasks[0].dump() : "{\"tasks\":" + tasks.dump() + "}";
  ++in_flight_count_;
  caller_.call_api(now, "/tasks", std::move(body), [this, batch](const ApiReply& reply) {
    --in_flight_count_;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      handle_result(reply, batch[index], get_task_status(reply, batch.size(), index));
    }
  });
}

void TaskSubmitter::handle_result(const ApiReply& reply, std::size_t task_index, int status) {
  FeedTask& task = tasks_[task_index];
  const SubmitResult result = classify_status(status);
  const std::int64_t robot_id = task.pinned_robot_id ? std::int64_t{*task.pinned_robot_id} : -1;
  history_.record_event(SubmitEvent{reply.request_time, site_, reply.latency,
                                    format_task_id(id_prefix_, task_index), robot_id, result});
  std::optional<Duration> delay;
  if (result == SubmitResult::kUnknown) {
    delay = kUnknownRetryDelay;
    settle_time_ = reply.get_time() + kHttpTimeout;
  } else if (result == SubmitResult::kRefused) {
    delay = kRefusedRetryDelay;
  } else {
    unaccepted_tasks_.erase(task_index);
    delay = std::exchange(task.resubmit_delay, std::nullopt);
  }
  if (delay && !is_stopped_) {
    due_tasks_.emplace(reply.get_time() + *delay, task_index);
  }
}

}  // namespace fleetbrain::sim
