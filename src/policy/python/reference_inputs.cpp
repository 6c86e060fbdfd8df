#include "policy/python/reference_inputs.h"

#include <algorithm>

namespace fleetbrain {
namespace {

constexpr std::size_t kReferenceCount = 2;
// Bounds the cost of copying tensors.
constexpr Duration kReferenceUpdateInterval = 1s;
// Bounds the extra calls that a run of bad tasks causes.
constexpr Duration kReferenceCheckInterval = 1s;
// Bounds the restarts of a policy that raises on the inputs of finished tasks.
constexpr Duration kSuspensionDuration = std::chrono::hours(1);
constexpr int kMaxOtherExceptionCount = 2;
// A short outage of a service that the policy calls must not restart every brain's workers.
constexpr Duration kMinFailureDuration = 2s;

bool has_same_robot(const PolicyInput& left, const PolicyInput& right) {
  return left.site_id == right.site_id && left.robot_id == right.robot_id;
}

bool has_same_task(const PolicyInput& left, const PolicyInput& right) {
  return left.site_id == right.site_id && left.task && right.task &&
         left.task->id == right.task->id;
}

}  // namespace

const PolicyInput* ReferenceInputs::handle_batch(BrainTime now, std::span<const PolicyInput> inputs,
                                                 std::span<const InputFault> faults) {
  bool has_task_chunk = false;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (inputs[index].task && std::ranges::count(faults, index, &InputFault::input_index) == 0) {
      has_task_chunk = true;
      evidence_.reset();
      update_inputs(now, inputs[index]);
    }
  }
  // A chunk of a batch with an exception comes from a rerun, and so shows that the model works.
  if (has_task_chunk || now < next_check_time_) {
    return nullptr;
  }
  for (const InputFault& fault : faults) {
    const PolicyInput& input = inputs[fault.input_index];
    if (!fault.has_raised || !input.task) {
      continue;
    }
    pending_failure_ = {input.site_id, input.task->id, fault.message};
    if (const PolicyInput* reference = select_input(input);
        reference != nullptr && pending_failure_ != checked_failure_) {
      return reference;
    }
  }
  return nullptr;
}

bool ReferenceInputs::record_check(BrainTime now, const std::optional<InputFault>& fault) {
  next_check_time_ = now + kReferenceCheckInterval;
  if (!fault) {
    checked_failure_ = pending_failure_;
    evidence_.reset();
    return true;
  }
  evidence_ = evidence_.value_or(FailureEvidence{now});
  // A broken process tends to repeat one message. Another can mean that the data of the
  // reference's task has been deleted, so it counts only if it recurs for further failures.
  if (fault->message != pending_failure_.message &&
      ++evidence_->other_exception_count <= kMaxOtherExceptionCount) {
    checked_failure_ = pending_failure_;
    return true;
  }
  if (now < evidence_->start_time + kMinFailureDuration) {
    return true;
  }
  evidence_.reset();
  return false;
}

void ReferenceInputs::suspend_checks(BrainTime now) {
  next_check_time_ = now + kSuspensionDuration;
}

PolicyInput ReferenceInputs::take_input() {
  PolicyInput input = std::move(inputs_.at(selected_index_));
  inputs_.erase(inputs_.begin() + static_cast<std::ptrdiff_t>(selected_index_));
  return input;
}

void ReferenceInputs::add_input(PolicyInput input) {
  if (inputs_.size() == kReferenceCount) {
    // Keeps the inputs of two robots if possible.
    if (has_same_robot(inputs_.back(), input) && !has_same_robot(inputs_.front(), input)) {
      inputs_.pop_back();
    } else {
      inputs_.pop_front();
    }
  }
  input.is_calibration = true;
  inputs_.push_back(std::move(input));
}

void ReferenceInputs::update_inputs(BrainTime now, const PolicyInput& input) {
  const auto is_same_task = [&](const PolicyInput& entry) { return has_same_task(entry, input); };
  if ((inputs_.size() < kReferenceCount || now >= next_update_time_) &&
      std::ranges::none_of(inputs_, is_same_task)) {
    add_input(input);
    next_update_time_ = now + kReferenceUpdateInterval;
  }
}

// Returns an input of another task, and of another robot if there is one.
const PolicyInput* ReferenceInputs::select_input(const PolicyInput& failed_input) {
  const PolicyInput* selected = nullptr;
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    const PolicyInput& input = inputs_[index];
    if (!has_same_task(input, failed_input) &&
        (selected == nullptr || !has_same_robot(input, failed_input))) {
      selected = &input;
      selected_index_ = index;
    }
  }
  return selected;
}

}  // namespace fleetbrain
