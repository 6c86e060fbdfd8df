#include "brain/scheduler/batch_dispatcher.h"

#include <bit>

#include "protocol/attachments.h"
#include "protocol/conversion.h"
#include "protocol/quarantine.h"
#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

constexpr Duration kCalibrationInterval = 300ms;
// A brain that holds its arms waits this many call times between calibrations, up to the maximum.
constexpr int kHeldCalibrationCallCount = 10;
constexpr Duration kMaxCalibrationInterval = 1s;
// Standard deviations of the batch time that a splice time allows for, if the coverage permits.
constexpr double kSpliceDeviationCount = 2;

// A model stacks its inputs, so it would run once for each layout.
bool has_equal_layout(const PolicyInput& first, const PolicyInput& second) {
  return std::ranges::equal(
      first.tensors, second.tensors, [](const Tensor& left, const Tensor& right) {
        return left.name == right.name && left.element_type == right.element_type &&
               left.shape == right.shape;
      });
}

Result<> validate_chunk(std::span<const PolicyChunk> chunks, std::size_t index) {
  if (index >= chunks.size() || chunks[index].positions.empty() ||
      !has_finite_values(chunks[index].positions) || !has_finite_values(chunks[index].velocities)) {
    return Error{"the policy's chunk is empty or not finite"};
  }
  return validate_attachments(chunks[index].outputs, chunks[index].state);
}

}  // namespace

void BatchDispatcher::stamp_chunk(BrainTime now, std::size_t index, const RequestContext& request,
                                  const PolicyChunk& chunk) {
  std::optional<Result<PolicyChunk>>& limited = limited_chunks_[index];
  if (RobotEntry* robot = state_.robots.find_robot(request.robot_key)) {
    limited = robot->plan.limit_chunk(state_.policy.joints, request, chunk);
  }
  if (!limited || *limited) {
    stamps_[index] = replies_.stamp_chunk(now, request, limited ? **limited : chunk);
  }
}

void BatchDispatcher::reply_to_batch(BrainTime now, const WorkerBatch& batch,
                                     const Result<std::vector<PolicyChunk>>& chunks,
                                     std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    const std::optional<Result<PolicyChunk>>& limited = limited_chunks_[index];
    if (limited && !*limited) {
      ++state_.counters.refused_input_count;
      replies_.send_go_local(now, request_context, proto::GoLocal::REASON_INPUT_REFUSED,
                             limited->error().message);
    } else if (has_valid_chunk_[index] &&
               (stamps_[index] || !state_.isolation.find_refusal(now, request_context))) {
      replies_.send_chunk(now, request_context, limited ? **limited : (*chunks)[index],
                          stamps_[index]);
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

void BatchDispatcher::attribute_results(BrainTime now, const WorkerBatch& batch,
                                        BatchOutcome outcome, const Result<>& result,
                                        std::span<const InputFault> faults) {
  // Unloading a version cancels its batch, which says nothing about the inputs unless it was
  // overdue.
  if (result || batch.is_overdue || !state_.models.is_batch_cancelled(batch.worker_index)) {
    state_.isolation.handle_finished_batch(now, batch, result, faults);
  }
  for (std::size_t index = 0; result && index < batch.request_contexts.size(); ++index) {
    const RequestContext& context = batch.request_contexts[index];
    RobotEntry* robot = state_.robots.find_robot(context.robot_key);
    // A stable version's refusal from before a task would excuse all of a canary's during it.
    if (robot != nullptr && (has_valid_chunk_[index] || state_.models.is_canary(context.model) ||
                             context.task_hash == robot->model_state.task_hash)) {
      const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
      state_.models.record_result(context.model, has_valid_chunk_[index],
                                  fault != faults.end() ? &*fault : nullptr, robot->model_state);
    }
  }
  state_.models.finish_batch(now, batch, outcome, result);
  state_.update_workers(now);
}

void BatchDispatcher::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                              const Result<std::vector<PolicyChunk>>& chunks,
                                              Duration delivery_delay,
                                              std::span<const InputFault> faults) {
  state_.detect_overdue_batches(now - delivery_delay);
  has_valid_chunk_.assign(state_.workers.get_batch_size(worker_index), false);
  for (std::size_t index = 0; chunks && index < has_valid_chunk_.size(); ++index) {
    has_valid_chunk_[index] = static_cast<bool>(validate_chunk(*chunks, index));
  }
  BatchOutcome outcome = BatchOutcome::kComputed;
  if (!chunks) {
    outcome = BatchOutcome::kFailed;
    ++state_.counters.policy_failure_count;
  } else if (std::ranges::any_of(faults, &InputFault::has_raised) ||
             std::ranges::count(has_valid_chunk_, true) == 0) {
    outcome = BatchOutcome::kUnrepresentative;
  }
  WorkerBatch batch = state_.workers.finish_batch(now - delivery_delay, worker_index, outcome);
  attribute_results(now, batch, outcome, chunks ? Result<>() : chunks.error(), faults);
  calibration_.handle_finished_batch(now, batch, batch.size > 0 && has_valid_chunk_.front());
  if (batch.size == 0) {
    state_.example_time = chunks && !batch.was_paused ? batch.duration : 0ns;
  }
  last_batch_time_ = now;
  // After a test that passed, the queued request runs its own version. After any other, the request
  // is refused below.
  if (batch.is_input_test &&
      !state_.isolation.needs_first_trial(batch.request_contexts[0].robot_key)) {
    batch.request_contexts.clear();
  }
  std::vector<RequestContext> stale_requests;
  stamps_.assign(batch.request_contexts.size(), std::nullopt);
  limited_chunks_.assign(stamps_.size(), std::nullopt);
  for (std::size_t index = 0; index < stamps_.size(); ++index) {
    if (has_valid_chunk_[index] && !batch.is_input_test) {
      stamp_chunk(now, index, batch.request_contexts[index], (*chunks)[index]);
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
  if (batch.has_changed_speed) {
    state_.update_plan(now);
  }
  // start_batches precedes reply_to_batch, so that the worker does not wait for the sealing.
  start_batches(now);
  if (!batch.is_input_test) {
    reply_to_batch(now, batch, chunks, faults);
  }
  for (const RequestContext& request : stale_requests) {
    if (!replies_.refuse_if_quarantined(now, request)) {
      replies_.send_go_local(now, request, proto::GoLocal::REASON_DEADLINE);
    }
  }
  replies_.send_invitations(now);
  // While an overestimated batch time limits service, calibrate without kCalibrationInterval.
  if (state_.workers.get_cost_model().is_overestimating() &&
      (state_.admission.get_load() > 1 || !state_.can_serve(now))) {
    start_calibration(now);
  }
}

void BatchDispatcher::refuse_expired_requests(BrainTime now) {
  const BrainTime finish_time = now + state_.workers.get_cost_model().predict_likely_time(1);
  const RequestQueue::Entries& entries = state_.queue.get_entries();
  for (auto entry = entries.begin(); entry != entries.end();) {
    if (const RequestContext& context = entry++->second.context;
        context.get_deadline() < finish_time) {
      state_.queue.take_request(context.robot_key).input = {};
      // Unlike REASON_DEADLINE, REASON_QUARANTINED does not count toward a failover.
      replies_.send_go_local(now, context,
                             state_.find_timed_trial(context.robot_key) != nullptr
                                 ? proto::GoLocal::REASON_QUARANTINED
                                 : proto::GoLocal::REASON_DEADLINE);
    }
  }
}

bool BatchDispatcher::select_batch(BrainTime now) {
  const CostModel& cost_model = state_.workers.get_cost_model();
  const std::size_t max_size = state_.workers.get_max_batch_size();
  const PolicyInput* first_input = nullptr;
  ModelIndex batch_model = 0;
  BrainTime deadline = BrainTime::max();
  batch_robots_.clear();
  const BrainTime critical_time = state_.planner.get_critical_order_time(now);
  for (const bool is_critical_pass : {true, false}) {
    for (const auto& [order_time, request] : state_.queue.get_entries()) {
      const BrainTime finish_time = now + cost_model.predict_likely_time(batch_robots_.size() + 1);
      if (batch_robots_.size() == max_size || (is_critical_pass && order_time > critical_time) ||
          (finish_time > deadline && state_.queue.get_entries().size() <= max_size)) {
        break;
      }
      const bool is_critical =
          order_time <= critical_time && state_.planner.is_critical(now, request.context);
      if (is_critical != is_critical_pass || finish_time > request.context.get_deadline() ||
          state_.workers.blocks_request(request.context)) {
        continue;
      }
      const bool is_suspect = state_.isolation.get_trial_count(request.context.robot_key) > 0;
      const bool needs_trial =
          is_suspect || state_.workers.find_batch(request.context.robot_key) != nullptr;
      const ModelIndex model = state_.models.resolve_model(request.context);
      if (needs_trial && !is_suspect && state_.models.is_canary(model)) {
        continue;  // Two failures of a canary would leave no trial for the stable version.
      }
      if (first_input == nullptr ||
          (!needs_trial && model == batch_model && has_equal_layout(*first_input, request.input))) {
        batch_robots_.push_back(request.context.robot_key);
        first_input = &request.input;
        batch_model = model;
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

// A batch that follows an unknown result becomes a trial if that result is a failure. Most are not,
// so its calibration must be short, and must not make the chunk late.
bool BatchDispatcher::may_be_trial(BrainTime now) const {
  const RequestContext& context = *state_.queue.find_request(batch_robots_.front());
  if (state_.isolation.get_trial_count(context.robot_key) > 0) {
    return true;
  }
  if (!context.has_unknown_result || state_.queue.get_entries().size() > 1) {
    return false;
  }
  const Duration call_time = state_.estimate_call_time(kSpliceDeviationCount);
  const BrainTime deadline =
      now < context.get_coverage_deadline() ? context.get_coverage_deadline() : BrainTime::max();
  return call_time > 0ns && call_time <= kMaxRecoveryStep / 4 &&
         now + 2 * call_time < std::min(deadline, context.get_deadline());
}

void BatchDispatcher::start_batches(BrainTime now) {
  state_.dispatch_time = BrainTime::max();
  while (const std::optional<std::size_t> worker_index = state_.workers.find_idle_worker()) {
    if (state_.queue.get_entries().empty()) {
      return;
    }
    if (const BrainTime start_time = state_.planner.get_batch_start_time(); now < start_time) {
      state_.dispatch_time = start_time;
      return;
    }
    const bool is_trial = select_batch(now);
    if (batch_robots_.empty()) {
      refuse_expired_requests(now);
      return;
    }
    if (may_be_trial(now) && state_.workers.needs_calibration(now, *worker_index)) {
      start_calibration_batch(now, *worker_index);
    } else if (batch_robots_.size() > 1 ||
               !start_input_test(now, *worker_index, batch_robots_.front())) {
      start_batch(now, *worker_index, is_trial);
    }
  }
}

bool BatchDispatcher::start_input_test(BrainTime now, std::size_t worker_index,
                                       RobotKey robot_key) {
  const QueuedRequest& queued = state_.queue.get_request(robot_key);
  if (!state_.models.is_canary(state_.models.resolve_model(queued.context))) {
    return false;
  }
  RobotEntry* robot = state_.robots.find_robot(robot_key);
  if (robot == nullptr ||
      !(state_.isolation.needs_first_trial(robot_key) ||
        (queued.context.has_unknown_result && robot->input_test_epoch != queued.context.epoch)) ||
      state_.isolation.is_trial_unauthorized(queued.context) ||
      state_.isolation.find_refusal(now, queued.context)) {
    return false;
  }
  auto [context, input, committed_motion] = queued;
  PlanChain plan = robot->plan;
  if (!plan.adopt_plan(state_.policy.joints, context, committed_motion)) {
    return false;
  }
  const CostModel& cost_model = state_.workers.get_cost_model();
  const BrainTime finish_time = now + cost_model.predict_likely_time(1);
  plan.fill_input(state_.policy.joints, context, context.choose_delay(finish_time, finish_time),
                  input);
  input.state.clear();
  robot->input_test_epoch = context.epoch;
  context.model = state_.models.find_stable_model(get_site_id(robot_key));
  last_batch_time_ = now;
  state_.models.start_batch(worker_index, context.model, cost_model);
  state_.workers.start_batch(now, worker_index, 1, {context}, /*is_trial=*/true).is_input_test =
      true;
  environment_.start_batch(worker_index, {std::move(input)});
  return true;
}

void BatchDispatcher::start_batch(BrainTime now, std::size_t worker_index, bool is_trial) {
  const CostModel& cost_model = state_.workers.get_cost_model();
  const std::size_t size = batch_robots_.size();
  const BrainTime likely_time = now + cost_model.predict_likely_time(size);
  const BrainTime safe_time = now + cost_model.predict_upper_time(size, kSpliceDeviationCount);
  std::vector<RequestContext> contexts;
  std::vector<PolicyInput> inputs;
  contexts.reserve(size);
  inputs.reserve(size);
  for (const RobotKey key : batch_robots_) {
    auto& [context, input, committed_motion] = state_.queue.take_request(key);
    RobotEntry* robot = state_.robots.find_robot(key);
    // The request may have waited since before its robot's quarantine.
    if (robot == nullptr || (is_trial && replies_.refuse_if_quarantined(now, context))) {
      continue;
    }
    context.model = state_.models.resolve_model(context);
    if (state_.isolation.is_trial_unauthorized(context) ||
        !robot->plan.adopt_plan(state_.policy.joints, context, committed_motion) ||
        !robot->attachments.resolve_state(context, robot->plan.get_parent_sequence(),
                                          state_.models.get_fingerprint(context.model), input)) {
      replies_.send_go_local(now, context, proto::GoLocal::REASON_DEADLINE);
      continue;
    }
    robot->plan.fill_input(state_.policy.joints, context,
                           context.choose_delay(likely_time, safe_time), input);
    state_.planner.record_dispatch(now, context, size, robot->service);
    contexts.push_back(context);
    inputs.push_back(std::move(input));
  }
  if (inputs.empty()) {
    return;
  }
  calibration_.handle_batch_start(now, worker_index, inputs.front());
  state_.planner.record_batch_start(now);
  ++state_.counters.batch_count;
  last_batch_time_ = now;
  state_.models.start_batch(worker_index, contexts.front().model, cost_model);
  const bool runs_canary = state_.models.is_canary(contexts.front().model);
  state_.workers.start_batch(now, worker_index, inputs.size(), std::move(contexts), is_trial)
      .runs_canary = runs_canary;
  environment_.start_batch(worker_index, std::move(inputs));
}

void BatchDispatcher::calibrate_if_idle(BrainTime now) {
  const bool is_holding =
      state_.policy.idle_mode == IdleMode::kHold &&
      state_.workers.count_usable_workers(now) == state_.workers.get_worker_count();
  const Duration interval =
      std::clamp(is_holding ? kHeldCalibrationCallCount * state_.estimate_call_time(0) : 0ns,
                 kCalibrationInterval, kMaxCalibrationInterval);
  if (state_.workers.needs_reference(now)
          ? now - last_batch_time_ > state_.workers.get_overrun_limit() / 2
          : state_.queue.get_entries().empty() && now - last_batch_time_ > interval) {
    start_calibration(now);
  }
}

// Without requests, calibration batches are the cost model's only samples, and the only
// test of each worker.
void BatchDispatcher::start_calibration(BrainTime now) {
  const std::optional<std::size_t> worker_index = state_.workers.find_longest_idle_worker();
  // may_be_trial needs the call time. The delay spares the robots that wait for a restarted brain.
  const bool needs_call_time = state_.estimate_call_time(0) == 0ns &&
                               now - state_.workers.get_finish_time() > kMaxCalibrationInterval;
  const bool is_useful = calibration_.get_input() != nullptr ||
                         state_.workers.is_policy_too_slow() ||
                         state_.policy.idle_mode == IdleMode::kHold || needs_call_time;
  if (worker_index && ((is_useful && !state_.is_draining) || state_.workers.needs_reference(now))) {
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
  state_.models.start_batch(worker_index, std::nullopt, state_.workers.get_cost_model());
  state_.workers.start_batch(now, worker_index, inputs.size(), {});
  environment_.start_batch(worker_index, std::move(inputs));
}

}  // namespace fleetbrain
