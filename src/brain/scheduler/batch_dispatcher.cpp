#include "brain/scheduler/batch_dispatcher.h"

#include <cmath>

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

constexpr Duration kCalibrationInterval = 300ms;

// Whether `chunk` was in flight, rather than received or lost, at the request's observation_time.
bool was_in_flight(const SentChunk& chunk, const RequestContext& request_context) {
  return chunk.sequence > request_context.received_sequence &&
         chunk.scene_version == request_context.scene_version &&
         get_boot_count(chunk.sequence) == get_boot_count(request_context.sequence) &&
         chunk.send_time + request_context.round_trip > request_context.observation_time;
}

// Reuses the memory of `output`.
void record_sent_chunk(BrainTime now, const RequestContext& request_context,
                       const Trajectory& trajectory, SentChunk& output) {
  output.sequence = request_context.sequence;
  output.scene_version = request_context.scene_version;
  output.start_time = request_context.start_time;
  output.send_time = now;
  output.trajectory = trajectory;
}

bool has_finite_values(const std::vector<float>& values) {
  return std::ranges::count_if(values, [](float value) { return !std::isfinite(value); }) == 0;
}

bool is_valid_chunk(const Trajectory& chunk) {
  return !chunk.positions.empty() && has_finite_values(chunk.positions) &&
         has_finite_values(chunk.velocities);
}

}  // namespace

void BatchDispatcher::reply_to_batch(BrainTime now, const WorkerBatch& batch,
                                     const Result<std::vector<Trajectory>>& chunks,
                                     std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    if (has_valid_chunk_[index] && now <= request_context.deadline) {
      replies_.send_chunk(now, request_context, (*chunks)[index]);
    } else if (replies_.refuse_if_quarantined(now, request_context)) {
      continue;
    } else if (!chunks) {
      replies_.send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
    } else if (has_valid_chunk_[index]) {
      ++state_.counters.late_result_count;
      replies_.send_go_local(now, request_context, proto::GoLocal::REASON_DEADLINE);
    } else {
      ++state_.counters.refused_input_count;
      const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
      replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INPUT_REFUSED,
                             fault != faults.end() ? shorten_cause(fault->message)
                                                   : "the policy's chunk is empty or not finite");
    }
  }
}

void BatchDispatcher::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                              const Result<std::vector<Trajectory>>& chunks,
                                              Duration delivery_delay,
                                              std::span<const InputFault> faults) {
  state_.detect_overdue_batches(now - delivery_delay);
  has_valid_chunk_.assign(state_.workers.get_batch_size(worker_index), false);
  for (std::size_t index = 0; chunks && index < has_valid_chunk_.size(); ++index) {
    has_valid_chunk_[index] = index < chunks->size() && is_valid_chunk((*chunks)[index]);
  }
  BatchOutcome outcome = BatchOutcome::kComputed;
  if (!chunks) {
    outcome = BatchOutcome::kFailed;
    ++state_.counters.policy_failure_count;
  } else if (std::ranges::any_of(faults, &InputFault::has_raised) ||
             std::ranges::count(has_valid_chunk_, true) == 0) {
    outcome = BatchOutcome::kUnrepresentative;
  }
  const WorkerBatch batch =
      state_.workers.finish_batch(now - delivery_delay, worker_index, outcome);
  state_.isolation.handle_finished_batch(now, batch, chunks ? Result<>() : chunks.error(), faults);
  calibration_.handle_finished_batch(now, batch, batch.size > 0 && has_valid_chunk_.front());
  last_batch_time_ = now;
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    state_.planner.record_finish(request_context, now);
    RobotEntry* robot = state_.robots.find_robot(request_context.robot_key);
    // The robot may drop a chunk whose batch overlapped that of an earlier one, so such a chunk is
    // not
    // spliced.
    if (robot != nullptr && robot->sent_chunk.send_time <= batch.start_time &&
        has_valid_chunk_[index] && now <= request_context.deadline &&
        request_context.sequence > robot->sent_chunk.sequence) {
      record_sent_chunk(now, request_context, (*chunks)[index], robot->sent_chunk);
    }
  }
  if (batch.has_changed_speed) {
    state_.update_plan(now);
  }
  // start_batches precedes reply_to_batch, so that the worker does not wait for the sealing.
  start_batches(now);
  reply_to_batch(now, batch, chunks, faults);
  // While an overestimated batch time limits service, calibrate without kCalibrationInterval.
  if (state_.workers.get_cost_model().is_overestimating() &&
      (state_.admission.get_load() > 1 || !state_.can_serve(now))) {
    start_calibration(now);
  }
}

// An aligned request cannot have a smaller batch, or an earlier one than that of the next slot.
BrainTime BatchDispatcher::find_earliest_finish_time(BrainTime now) const {
  const CostModel& cost_model = state_.workers.get_cost_model();
  const BatchPlan& plan = state_.planner.get_batch_plan();
  const BrainTime finish_time = now + predict_required_time(cost_model, 1);
  if (!plan.is_aligned() || state_.queue.is_empty()) {
    return finish_time;
  }
  return std::max(finish_time, find_start_time() + cost_model.predict_time(plan.batch_size - 1));
}

void BatchDispatcher::refuse_expired_requests(BrainTime now) {
  const BrainTime earliest_finish = find_earliest_finish_time(now);
  while (const std::optional<RequestContext> request_context =
             state_.queue.take_expired_request(earliest_finish)) {
    state_.planner.record_finish(*request_context,
                                 now + state_.workers.get_cost_model().predict_time(
                                           state_.planner.get_batch_plan().batch_size));
    // Unlike REASON_DEADLINE, REASON_QUARANTINED does not count toward a failover.
    const WorkerBatch* trial = state_.workers.find_running_trial(request_context->robot_key);
    replies_.send_go_local(now, *request_context,
                           trial != nullptr && trial->is_timed_trial()
                               ? proto::GoLocal::REASON_QUARANTINED
                               : proto::GoLocal::REASON_DEADLINE);
  }
}

BrainTime BatchDispatcher::get_next_deadline() const {
  if (state_.queue.is_empty()) {
    return BrainTime::max();
  }
  if (state_.queue.get_earliest_deadline() < find_earliest_finish_time(last_batch_time_)) {
    return last_batch_time_;
  }
  const BrainTime expiry_time = state_.queue.get_earliest_deadline() + 1ns -
                                predict_required_time(state_.workers.get_cost_model(), 1);
  return state_.workers.find_idle_worker() ? std::min(expiry_time, find_start_time()) : expiry_time;
}

BrainTime BatchDispatcher::find_start_time() const {
  const BatchPlan& plan = state_.planner.get_batch_plan();
  const RequestQueue& queue = state_.queue;
  // Workers that are late by more than a slot do not wait for the next one.
  if (!plan.is_aligned() || queue.is_empty() ||
      (state_.workers.get_worker_count() > 1 && queue.get_size() >= 2 * plan.slot_capacity)) {
    return std::max(last_batch_time_, state_.planner.get_expected_request_time());
  }
  return std::max(state_.planner.get_slots().find_start_time(queue.find_earliest_arrival_time()),
                  state_.planner.get_expected_request_time());
}

void BatchDispatcher::start_batches(BrainTime now) {
  const auto needs_trial = [this](RobotKey key) {
    return state_.isolation.get_trial_count(key) > 0;
  };
  while (const std::optional<std::size_t> worker_index = state_.workers.find_idle_worker()) {
    if (now < find_start_time()) {
      return;
    }
    if (state_.workers.needs_calibration(now, *worker_index) &&
        state_.queue.contains_robot(needs_trial)) {
      start_calibration_batch(now, *worker_index);
      continue;
    }
    auto [request_contexts, inputs] = state_.queue.take_batch(
        now, state_.workers.get_max_batch_size(), state_.workers.get_cost_model(), needs_trial);
    if (request_contexts.empty()) {
      return;
    }
    const bool is_trial = needs_trial(request_contexts.front().robot_key);
    // The request may have waited since before the failure. One trial can fail only one worker.
    if (is_trial &&
        (replies_.refuse_if_quarantined(now, request_contexts.front()) ||
         state_.workers.find_running_trial(request_contexts.front().robot_key) != nullptr)) {
      continue;
    }
    for (std::size_t index = 0; index < request_contexts.size(); ++index) {
      const RequestContext& request_context = request_contexts[index];
      RobotEntry* robot = state_.robots.find_robot(request_context.robot_key);
      if (robot != nullptr && was_in_flight(robot->sent_chunk, request_context)) {
        splice_chunk(robot->sent_chunk, request_context.robot_observation_time, inputs[index]);
      }
    }
    calibration_.handle_batch_start(now, *worker_index, inputs.front());
    if (!is_trial) {
      state_.planner.record_batch_start(now);
      // Aligned requests that remain in the queue wait for a later slot.
      state_.admission.record_backlog(
          state_.planner.get_batch_plan().is_aligned() ? 0 : state_.queue.get_size());
    }
    ++state_.counters.batch_count;
    last_batch_time_ = now;
    state_.workers.start_batch(now, *worker_index, inputs.size(), std::move(request_contexts),
                               is_trial);
    environment_.start_batch(*worker_index, std::move(inputs));
  }
}

void BatchDispatcher::calibrate_if_idle(BrainTime now) {
  // A calibration would delay the batch of the next slot.
  const bool has_slots = state_.planner.get_batch_plan().is_aligned() &&
                         now - last_batch_time_ < 2 * state_.planner.get_batch_plan().slot_interval;
  if (state_.queue.is_empty() && !has_slots && now - last_batch_time_ > kCalibrationInterval) {
    start_calibration(now);
  }
}

// Without requests, calibration batches are the cost model's only samples.
void BatchDispatcher::start_calibration(BrainTime now) {
  const std::optional<std::size_t> worker_index = state_.workers.find_idle_worker();
  if (worker_index &&
      (calibration_.get_input() != nullptr || state_.workers.is_policy_too_slow()) &&
      !state_.is_draining) {
    start_calibration_batch(now, *worker_index);
  }
}

void BatchDispatcher::start_calibration_batch(BrainTime now, std::size_t worker_index) {
  std::vector<PolicyInput> inputs;
  // The calibration input may be what is slow, so every second attempt uses the policy's example.
  should_use_example_ = state_.workers.is_policy_too_slow() && !should_use_example_;
  if (const PolicyInput* input = calibration_.get_input();
      input != nullptr && !should_use_example_) {
    inputs.push_back(*input);
  }
  last_batch_time_ = now;
  state_.workers.start_batch(now, worker_index, inputs.size(), {});
  environment_.start_batch(worker_index, std::move(inputs));
}

}  // namespace fleetbrain
