#include "brain/scheduler/batch_dispatcher.h"

#include <bit>

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

constexpr Duration kCalibrationInterval = 300ms;
// A brain that holds its arms waits this many call times between calibrations, up to the maximum.
constexpr int kHeldCalibrationCallCount = 10;
constexpr Duration kMaxCalibrationInterval = 1s;
// A splice time allows for two standard deviations of the batch time, if the coverage permits. An
// overrun only trims the chunk, so up to this much of the second one is left out.
constexpr Duration kAcceptedTrimmedTime = 20ms;
// Of the horizon: the longest calibration for a trial that no known failure requires.
constexpr double kMaxCalibrationFraction = 0.05;
// With more robots a plan takes milliseconds, so a change of speed waits for the periodic one.
constexpr std::size_t kMaxReplannedRobotCount = 2000;

// A calibration can copy the first input, or the first with a task.
void fill_calibration_inputs(BatchPlans& plans, std::vector<PolicyInput>& inputs) {
  plans.fill_input(0, inputs.front());
  if (const auto input = std::ranges::find_if(
          inputs, [](const PolicyInput& entry) { return entry.task.has_value(); });
      input != inputs.end()) {
    plans.fill_input(input - inputs.begin(), *input);
  }
}

}  // namespace

void BatchDispatcher::reply_to_batch(BrainTime now, const WorkerBatch& batch,
                                     const Result<std::vector<PolicyChunk>>& chunks,
                                     std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    if (has_valid_chunk_[index] &&
        (stamps_[index] || !state_.isolation.find_refusal(now, request_context))) {
      const auto lock = state_.robots.find_robot(request_context.robot_key)->lock_plan();
      replies_.send_chunk(now, request_context, (*chunks)[index], stamps_[index]);
    } else if (replies_.refuse_if_quarantined(now, request_context)) {
      continue;
    } else if (!chunks) {
      replies_.send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
    } else {
      ++state_.counters.refused_input_count;
      const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
      replies_.send_go_local(
          now, request_context, proto::GoLocal::REASON_INPUT_REFUSED,
          shorten_cause(fault != faults.end() ? fault->message
                                              : validate_chunk(*chunks, index).error().message));
    }
  }
}

void BatchDispatcher::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                              const Result<std::vector<PolicyChunk>>& chunks,
                                              Duration delivery_delay,
                                              std::span<const InputFault> faults) {
  state_.detect_overdue_batches(now - delivery_delay);
  BatchPlans& plans = batch_plans_.at(worker_index);
  if (chunks) {
    plans.stamp_chunks(now, *chunks);
  }
  has_valid_chunk_.assign(state_.workers.get_batch_size(worker_index), false);
  for (std::size_t index = 0; chunks && index < has_valid_chunk_.size(); ++index) {
    has_valid_chunk_[index] = plans.is_valid_chunk(*chunks, index);
  }
  BatchOutcome outcome = BatchOutcome::kComputed;
  if (!chunks) {
    outcome = BatchOutcome::kFailed;
    ++state_.counters.policy_failure_count;
  } else if (std::ranges::any_of(faults, &InputFault::has_raised) ||
             std::ranges::count(has_valid_chunk_, true) == 0) {
    outcome = BatchOutcome::kUnrepresentative;
  }
  FinishedBatch batch = state_.workers.finish_batch(
      now - delivery_delay, worker_index, outcome,
      outcome == BatchOutcome::kComputed
          ? (*chunks)[std::ranges::find(has_valid_chunk_, true) - has_valid_chunk_.begin()]
                .refresh_time
          : 0ns);
  state_.timings.record_batch_end(now, worker_index, batch.request_contexts);
  plans.finish_batch(batch.request_contexts, stamps_);
  defers_suspects_ |=
      batch.is_trial() && (std::ranges::any_of(faults, &InputFault::has_raised) ||
                           state_.isolation.awaits_clearance(batch.request_contexts[0].robot_key));
  state_.isolation.handle_finished_batch(now, batch, chunks ? Result<>() : chunks.error(), faults);
  if (batch.size == 0) {
    state_.example_time = chunks && batch.pause_time == 0ns ? batch.duration : 0ns;
  }
  last_batch_time_ = now;
  std::vector<RequestContext> stale_requests;
  for (std::size_t index = 0; index < stamps_.size(); ++index) {
    if (has_valid_chunk_[index]) {
      replies_.record_stamp(now, batch.request_contexts[index], stamps_[index]);
    }
    // A request that has waited for this one is replaced if a fresh one would start about as soon.
    // A trial always needs a fresh one, because the robot may have moved meanwhile.
    const RobotKey key = batch.request_contexts[index].robot_key;
    if (const RequestContext* waiting = state_.queue.find_request(key);
        waiting != nullptr &&
        (state_.planner.is_stale(now, *waiting) || state_.isolation.get_trial_count(key) > 0)) {
      stale_requests.push_back(*waiting);
      state_.queue.take_request(key).input = {};
    }
  }
  check_outputs(now, batch, chunks, faults);
  if (batch.has_changed_speed) {
    if (state_.admission.get_robots().size() <= kMaxReplannedRobotCount) {
      state_.update_plan(now);
    }
    evict_robots(now, stale_requests);
  }
  // start_batches precedes reply_to_batch, so that the worker does not wait for the sealing.
  start_batches(now);
  reply_to_batch(now, batch, chunks, faults);
  for (const RequestContext& request : stale_requests) {
    refuse_replaced_request(now, request);
  }
  replies_.send_invitations(now);
  // While an overestimated batch time limits service, calibrate without kCalibrationInterval.
  if (state_.workers.get_cost_model().is_overestimating() &&
      (state_.admission.get_load() > 1 || !state_.can_serve(now))) {
    start_calibration(now);
  }
}

void BatchDispatcher::refuse_replaced_request(BrainTime now, const RequestContext& request) {
  // An immediate retry would precede the move, and fill the queue again.
  const RobotEntry* robot = state_.robots.find_robot(request.robot_key);
  const bool is_evicted = robot != nullptr && state_.admission.should_evict(now, robot->service);
  if (!replies_.refuse_if_quarantined(now, request)) {
    replies_.send_go_local(now, request, proto::GoLocal::REASON_DEADLINE, {},
                           is_evicted ? robot->service.demand.get_move_time() : 0ns);
  }
}

// A refusal reaches a robot sooner than its chunk would, and shortens the queue of those that stay.
void BatchDispatcher::evict_robots(BrainTime now, std::vector<RequestContext>& refused_requests) {
  state_.admission.record_speed_change(now);
  const RequestQueue::Entries& entries = state_.queue.get_entries();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const RequestContext& context = entry++->second.context;
    if (const RobotEntry* robot = state_.robots.find_robot(context.robot_key);
        robot != nullptr && state_.admission.should_evict(now, robot->service)) {
      refused_requests.push_back(context);
      state_.queue.take_request(context.robot_key).input = {};
    }
  }
}

void BatchDispatcher::check_outputs(BrainTime now, const FinishedBatch& batch,
                                    const Result<std::vector<PolicyChunk>>& chunks,
                                    std::span<const InputFault> faults) {
  const std::size_t worker_index = batch.worker_index;
  if (batch.kind == BatchKind::kCalibration && batch.size > 0 && has_valid_chunk_.front()) {
    state_.outputs.record_calibration(
        now, worker_index,
        find_chunk_error(state_.policy.joints, replayed_motions_.at(worker_index),
                         chunks->front()));
  }
  std::vector<bool> is_usable = has_valid_chunk_;
  for (std::size_t index = 0; index < stamps_.size(); ++index) {
    if (stamps_[index]) {
      state_.outputs.record_chunk(worker_index, batch.request_contexts[index],
                                  stamps_[index]->error);
      is_usable[index] = stamps_[index]->error.empty();
    }
  }
  state_.canary.record_batch(batch, chunks ? Result<>() : chunks.error(), faults,
                             std::ranges::count(is_usable, true) > 0);
  calibration_.handle_finished_batch(now, batch, is_usable);
  if (batch.has_task) {
    task_calibration_.handle_finished_batch(now, batch, is_usable);
  }
  if (batch.kind == BatchKind::kCalibration || batch.has_failed() ||
      !state_.outputs.is_in_doubt(worker_index)) {
    return;
  }
  if (calibration_.get_input() != nullptr) {
    start_calibration_batch(now, worker_index);
  } else {
    state_.outputs.mark_corrupt(now, worker_index);
  }
}

void BatchDispatcher::refuse_expired_requests(BrainTime now) {
  const BrainTime finish_time = now + state_.workers.get_cost_model().predict_likely_time(1);
  const RequestQueue::Entries& entries = state_.queue.get_entries();
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (const RequestContext& context = entry++->second.context;
        context.get_deadline() < finish_time) {
      state_.queue.take_request(context.robot_key).input = {};
      replies_.refuse_expired_request(now, context);
    }
  }
}

bool BatchDispatcher::can_run_request(const RequestContext& request, BrainTime finish_time) const {
  return finish_time <= request.get_deadline() && !state_.workers.blocks_request(request) &&
         !(defers_suspects_ && state_.isolation.is_suspect(request));
}

// A request that was sent during its predecessor's batch states the coverage without that chunk. It
// would precede the other layouts again, whose cycle select_layouts has counted as one batch each.
std::optional<std::size_t> BatchDispatcher::find_overtaken_layout(BrainTime now) const {
  if (state_.admission.get_layout_count() < 2) {
    return std::nullopt;
  }
  const BrainTime finish_time = now + state_.workers.get_cost_model().predict_likely_time(1);
  const QueuedRequest* first = nullptr;
  const QueuedRequest* oldest = nullptr;  // Of the layouts other than that of `first`.
  for (const auto& [order_time, request] : state_.queue.get_entries()) {
    if (!can_run_request(request.context, finish_time)) {
      continue;
    }
    first = first != nullptr ? first : &request;
    if (request.layout_hash != first->layout_hash &&
        (oldest == nullptr || request.context.arrival_time < oldest->context.arrival_time)) {
      oldest = &request;
    }
  }
  const RobotEntry* robot =
      oldest != nullptr ? state_.robots.find_robot(first->context.robot_key) : nullptr;
  return robot != nullptr && oldest->context.arrival_time < robot->service.timing.finish_time
             ? std::optional(oldest->layout_hash)
             : std::nullopt;
}

bool BatchDispatcher::select_batch(BrainTime now, std::size_t worker_index) {
  const CostModel& cost_model = state_.workers.get_cost_model();
  const std::size_t max_size = state_.planner.get_size_limit();
  const std::optional<std::size_t> overtaken_layout = find_overtaken_layout(now);
  const std::size_t chosen_size = state_.planner.choose_batch_size(now);
  std::size_t layout_hash = 0;
  std::size_t batch_bytes = 0;
  BrainTime deadline = BrainTime::max();
  batch_robots_.clear();
  const BrainTime critical_time = state_.planner.get_critical_order_time(now);
  for (const bool is_critical_pass : {true, false}) {
    for (const auto& [order_time, request] : state_.queue.get_entries()) {
      const BrainTime finish_time = now + cost_model.predict_likely_time(batch_robots_.size() + 1);
      if (batch_robots_.size() >= (is_critical_pass ? max_size : chosen_size) ||
          (is_critical_pass && order_time > critical_time) ||
          batch_bytes + request.decoded_bytes > state_.max_batch_bytes ||
          (finish_time > deadline && state_.queue.get_entries().size() <= max_size)) {
        break;
      }
      const bool is_critical =
          order_time <= critical_time && state_.planner.is_critical(now, request.context);
      if (is_critical != is_critical_pass || !can_run_request(request.context, finish_time) ||
          (overtaken_layout && request.layout_hash != *overtaken_layout) ||
          state_.caches.awaits_other_worker(request.context, worker_index)) {
        continue;
      }
      const bool needs_trial = state_.isolation.get_trial_count(request.context.robot_key) > 0 ||
                               state_.workers.find_batch(request.context.robot_key) != nullptr;
      if (batch_robots_.empty() || (!needs_trial && request.layout_hash == layout_hash)) {
        batch_robots_.push_back(request.context.robot_key);
        layout_hash = request.layout_hash;
        batch_bytes += request.decoded_bytes;
        deadline = std::min(deadline, request.context.get_deadline());
        if (needs_trial) {
          return true;
        }
      }
    }
  }
  // Saturated workers would run only max_size, and never measure the padded size below it.
  const std::size_t size = batch_robots_.size();
  const bool should_explore = size == max_size && cost_model.is_measured(size) &&
                              !cost_model.is_measured(std::bit_floor(size));
  batch_robots_.resize(should_explore ? std::bit_floor(size)
                                      : cost_model.find_efficient_size(size));
  return false;
}

// The batch may be the second that this input fails. A trial for each robot of a failed brain would
// overload the standbys, so P8 allows a third then.
bool BatchDispatcher::require_free_trial(BrainTime now, std::size_t worker_index) {
  RobotEntry* robot =
      batch_robots_.size() == 1 ? state_.robots.find_robot(batch_robots_.front()) : nullptr;
  if (robot == nullptr || !robot->has_unknown_result) {
    return false;
  }
  const RequestContext& request = *state_.queue.find_request(batch_robots_.front());
  const CostModel& cost_model = state_.workers.get_cost_model();
  const bool is_calibration_short =
      cost_model.has_samples() &&
      cost_model.predict_likely_time(1) < scale_duration(request.horizon, kMaxCalibrationFraction);
  return (is_calibration_short ||
          !state_.workers.needs_calibration(now, worker_index, request.task_hash != 0)) &&
         state_.isolation.require_trial(now, request);
}

void BatchDispatcher::start_batches(BrainTime now) {
  state_.dispatch_time = BrainTime::max();
  std::size_t first_index = 0;
  while (const std::optional<std::size_t> worker_index =
             state_.workers.find_idle_worker(first_index)) {
    if (state_.queue.get_entries().empty()) {
      return;
    }
    state_.planner.renew_aged_requests(now);
    if (const BrainTime start_time = state_.planner.get_batch_start_time(); now < start_time) {
      state_.dispatch_time = start_time;
      return;
    }
    const bool is_trial =
        select_batch(now, *worker_index) || require_free_trial(now, *worker_index);
    if (std::exchange(defers_suspects_, false) && batch_robots_.empty()) {
      continue;
    }
    if (batch_robots_.empty()) {
      refuse_expired_requests(now);
      if (!state_.workers.has_affinity()) {
        return;
      }
      first_index = *worker_index + 1;
      continue;
    }
    const bool has_task = state_.queue.find_request(batch_robots_.front())->task_hash != 0;
    if (state_.isolation.get_trial_count(batch_robots_.front()) > 0 &&
        state_.workers.needs_calibration(now, *worker_index, has_task)) {
      start_calibration_batch(now, *worker_index, has_task);
    } else {
      start_batch(now, *worker_index, is_trial);
    }
  }
}

// An unmeasured policy may take half of the horizon. If a missed batch causes fallback, so does a
// chunk that is discarded after an overrun, and the splice time allows for a longer one.
Duration BatchDispatcher::predict_safe_batch_time(std::size_t size) const {
  const CostModel& cost_model = state_.workers.get_cost_model();
  return 2 * state_.planner.get_late_request_timeout() +
         (cost_model.has_samples()
              ? std::max(cost_model.predict_upper_time(size, 1),
                         cost_model.predict_upper_time(size, 2) - kAcceptedTrimmedTime)
              : state_.admission.get_control().horizon / 2);
}

bool BatchDispatcher::confirm_trial(BrainTime now, const RequestContext& request) {
  // The request may have waited since before its robot's quarantine.
  if (replies_.refuse_if_quarantined(now, request)) {
    return false;
  }
  const TrialPermission permission = state_.isolation.announce_trial(now, request);
  if (permission == TrialPermission::kMissing) {
    replies_.send_go_local(now, request, proto::GoLocal::REASON_DEADLINE);
  }
  return permission == TrialPermission::kGranted;
}

void BatchDispatcher::start_batch(BrainTime now, std::size_t worker_index, bool is_trial) {
  const CostModel& cost_model = state_.workers.get_cost_model();
  const std::size_t size = batch_robots_.size();
  std::vector<RequestContext> contexts;
  std::vector<PolicyInput> inputs;
  BatchPlans& plans = batch_plans_.at(worker_index);
  plans.start_batch(state_.shared_joints);
  state_.robots.prefetch_batch(batch_robots_);
  contexts.reserve(size);
  inputs.reserve(size);
  batch_entries_.clear();
  for (const RobotKey key : batch_robots_) {
    auto& [context, queued_input, committed_motion, layout_hash, decoded_bytes] =
        state_.queue.take_request(key);
    PolicyInput input = std::move(queued_input);
    RobotEntry* robot = state_.robots.find_robot(key);
    if (robot == nullptr || (is_trial && !confirm_trial(now, context))) {
      continue;
    }
    if (const auto lock = robot->lock_plan();
        !robot->plan.adopt_plan(state_.policy.joints, context, committed_motion) ||
        !robot->attachments.resolve_state(context, robot->plan.get_parent_sequence(),
                                          state_.timings.get_model_version_hash(), input)) {
      replies_.send_go_local(now, context, proto::GoLocal::REASON_DEADLINE, {}, {},
                             /*needs_policy_state=*/context.state_source == StateSource::kOwner);
      continue;
    }
    robot->has_unknown_result = false;
    batch_entries_.push_back(robot);
    contexts.push_back(context);
    inputs.push_back(std::move(input));
  }
  if (inputs.empty()) {
    return;
  }
  const std::size_t refresh_count =
      state_.caches.is_enabled() ? state_.caches.open_caches(now, worker_index, contexts, inputs)
                                 : 0;
  const BrainTime start_time =
      now + state_.workers.get_refresh_model().predict_extra_time(size, refresh_count);
  const BrainTime likely_time = start_time + cost_model.predict_likely_time(size);
  const BrainTime safe_time = start_time + predict_safe_batch_time(size);
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const RequestContext& context = contexts[index];
    RobotEntry& robot = *batch_entries_[index];
    plans.add_request(robot, context, context.choose_delay(likely_time, safe_time));
    state_.planner.record_dispatch(start_time, context, size, robot.service);
  }
  fill_calibration_inputs(plans, inputs);
  if (!environment_.take_plans(worker_index, plans)) {
    plans.fill_inputs(inputs);
  }
  calibration_.handle_batch_start(now, worker_index, inputs);
  task_calibration_.handle_batch_start(now, worker_index, inputs);
  state_.planner.record_batch_start(now);
  ++state_.counters.batch_count;
  state_.timings.record_batch_start(now, worker_index, inputs.size());
  last_batch_time_ = now;
  state_.workers.start_batch(now, worker_index, inputs.size(), std::move(contexts), is_trial);
  state_.workers.set_refresh_count(worker_index, refresh_count);
  environment_.start_batch(worker_index, std::move(inputs));
}

void BatchDispatcher::calibrate_if_idle(BrainTime now) {
  if (state_.outputs.retry_workers(now)) {
    drop_calibration_inputs();
  }
  const bool is_holding =
      state_.policy.idle_mode == IdleMode::kHold &&
      state_.workers.count_usable_workers(now) == state_.workers.get_worker_count();
  const Duration interval =
      std::clamp(is_holding ? kHeldCalibrationCallCount * state_.estimate_call_time(0) : 0ns,
                 kCalibrationInterval, kMaxCalibrationInterval);
  if (state_.queue.get_entries().empty() && now - last_batch_time_ > interval &&
      !(state_.caches.is_only_slot_in_use() && state_.can_serve(now))) {
    start_calibration(now);
  } else if (const auto index = state_.workers.find_longest_idle_worker();
             index && state_.workers.get_state(*index) == WorkerState::kCorrupt &&
             now >= next_output_check_time_) {
    next_output_check_time_ = now + kMaxCalibrationInterval;
    start_calibration(now);
  }
}

// Without requests, calibration batches are the cost model's only samples, and the only
// test of each worker.
void BatchDispatcher::start_calibration(BrainTime now) {
  const std::optional<std::size_t> worker_index = state_.workers.find_longest_idle_worker();
  if (worker_index &&
      (calibration_.get_input() != nullptr || state_.workers.is_policy_too_slow() ||
       state_.policy.idle_mode == IdleMode::kHold) &&
      !state_.is_draining) {
    start_calibration_batch(now, *worker_index);
  }
}

void BatchDispatcher::start_calibration_batch(BrainTime now, std::size_t worker_index,
                                              bool has_task) {
  has_task |=
      state_.outputs.needs_task_input(worker_index) && task_calibration_.get_input() != nullptr;
  std::vector<PolicyInput> inputs;
  // The calibration input may be what is slow, so every second attempt uses the policy's example.
  should_use_example_ = state_.workers.is_policy_too_slow() && !should_use_example_;
  if (const PolicyInput* input = (has_task ? task_calibration_ : calibration_).get_input();
      input != nullptr && !should_use_example_) {
    inputs.push_back(*input);
    replayed_motions_[worker_index] = input->committed_motion;
  }
  last_batch_time_ = now;
  state_.workers.start_batch(now, worker_index, inputs.size(), {}, /*is_trial=*/false, has_task);
  state_.workers.set_refresh_count(worker_index,
                                   state_.workers.get_refresh_model().is_enabled() ? 1 : 0);
  environment_.start_batch(worker_index, std::move(inputs));
}

}  // namespace fleetbrain
