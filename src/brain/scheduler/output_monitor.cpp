#include "brain/scheduler/output_monitor.h"

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// Two bad robots or tasks can reach a healthy worker in a row.
constexpr std::size_t kMinInputCount = 3;
// A retry moves robots to the brain and back, which must stay rare.
constexpr Duration kFirstRetryBackoff = 1min;

}  // namespace

void OutputMonitor::record_chunk(std::size_t worker_index, const RequestContext& request,
                                 const std::string& error) {
  const bool has_task = request.task_hash != 0;
  if (error.empty()) {
    if (const auto entry = evidence_.find(worker_index); entry != evidence_.end()) {
      std::erase_if(entry->second.inputs,
                    [&](const auto& input) { return has_task || !input.first; });
    }
    return;
  }
  // A robot without coverage gets no valid chunk from any brain.
  Evidence& evidence = evidence_[worker_index];
  const std::pair input{has_task, has_task ? request.task_hash : request.robot_key};
  if (request.coverage > 0ns && std::ranges::count(evidence.inputs, input) == 0) {
    evidence.inputs.push_back(input);
    evidence.error = error;
  }
}

void OutputMonitor::record_calibration(BrainTime now, std::size_t worker_index,
                                       const std::string& error) {
  if (!error.empty()) {
    evidence_[worker_index].error = error;
    mark_corrupt(now, worker_index);
  } else if (evidence_.erase(worker_index) > 0) {
    workers_.set_state(worker_index, WorkerState::kReady);
  }
}

bool OutputMonitor::is_in_doubt(std::size_t worker_index) const {
  const auto entry = evidence_.find(worker_index);
  return entry != evidence_.end() && entry->second.inputs.size() >= kMinInputCount;
}

bool OutputMonitor::needs_task_input(std::size_t worker_index) const {
  const auto entry = evidence_.find(worker_index);
  return entry != evidence_.end() &&
         std::ranges::any_of(entry->second.inputs, [](const auto& input) { return input.first; });
}

void OutputMonitor::mark_corrupt(BrainTime now, std::size_t worker_index) {
  if (workers_.get_state(worker_index) == WorkerState::kReady) {
    workers_.set_state(worker_index, WorkerState::kCorrupt);
    Evidence& evidence = evidence_[worker_index];
    evidence.backoff = std::clamp(2 * evidence.backoff, kFirstRetryBackoff, kMaxQuarantineDuration);
    evidence.retry_time = now + evidence.backoff;
  }
}

bool OutputMonitor::retry_workers(BrainTime now) {
  bool has_retried = false;
  for (auto& [worker_index, evidence] : evidence_) {
    if (workers_.get_state(worker_index) == WorkerState::kCorrupt && now >= evidence.retry_time) {
      workers_.set_state(worker_index, WorkerState::kReady);
      evidence.inputs.clear();
      has_retried = true;
    }
  }
  return has_retried;
}

std::string OutputMonitor::describe_corruption() const {
  for (const auto& [worker_index, evidence] : evidence_) {
    if (workers_.get_state(worker_index) == WorkerState::kCorrupt) {
      return "no robot can use the chunks of worker " + std::to_string(worker_index) + ": " +
             shorten_cause(evidence.error);
    }
  }
  return {};
}

}  // namespace fleetbrain
