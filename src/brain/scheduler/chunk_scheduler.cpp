#include "brain/scheduler/chunk_scheduler.h"

#include <cmath>

#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"
#include "protocol/quarantine.h"
#include "protocol/refusal.h"

namespace fleetbrain {
namespace {

constexpr Duration kCalibrationInterval = 300ms;
// Errors that only an operator can correct are retried this slowly.
constexpr Duration kErrorRetryTime = 1s;
constexpr Duration kShortReplyLifetime = 100ms;

// Updates the estimate of the robot's clock, and converts the request's times with it.
RequestContext make_request_context(BrainTime arrival_time, const Endpoint& source,
                                    RobotEntry& robot, const proto::ChunkRequest& request) {
  const PlanSequence sequence{request.sequence()};
  if (get_boot_count(sequence) != get_boot_count(robot.last_sequence)) {
    robot.clock = {};
  }
  const Duration observation_time{request.observation_time_ns()};
  const Duration delay{request.delay_ns()};
  robot.clock.record_sample(arrival_time.time_since_epoch() - observation_time);
  const BrainTime local_time{observation_time + robot.clock.get_offset()};
  // The offset includes the uplink delay, so subtracting a round trip leaves the downlink delay.
  const Duration round_trip =
      request.round_trip_ns() > 0 ? Duration{request.round_trip_ns()} : delay / 4;
  return {.robot_key = robot.service.key,
          .source = source,
          .sequence = sequence,
          .epoch = Epoch{request.grant().epoch()},
          .scene_version = request.scene_version(),
          .task_hash = request.has_task() ? std::hash<std::string>{}(request.task().task_id()) : 0,
          .received_sequence = PlanSequence{request.sequence() - request.chunk_gap()},
          .robot_observation_time = RobotTime{observation_time},
          .start_time = RobotTime{observation_time + delay},
          .round_trip = round_trip,
          .arrival_time = arrival_time,
          .observation_time = local_time,
          .deadline = local_time + delay - round_trip};
}

// Whether the chunk was on its way, rather than received or lost, when the request was written.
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

ChunkScheduler::ChunkScheduler(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                               const SecretKey& cluster_secret, RobotTable& robots,
                               FaultIsolation& isolation, BrainEnvironment& environment)
    : brain_id_(brain_id),
      grant_authority_(cluster_secret),
      robots_(robots),
      isolation_(isolation),
      environment_(environment),
      admission_(now, config.control),
      workers_(config.find_brain(brain_id)->worker_count),
      next_plan_time_(now),
      last_batch_time_(now) {
  update_config(config);
}

void ChunkScheduler::update_config(const ClusterConfig& config) {
  admission_.update_config(config.control);
  isolation_.update_config(config.control);
  workers_.update_config(config);
  joint_count_ = config.policy.joints.size();
  joint_fingerprint_ = compute_joint_fingerprint(config.policy.joints);
  joint_descriptions_ = describe_joints(config.policy.joints);
}

void ChunkScheduler::exclude_pause(Duration duration) {
  workers_.exclude_pause(duration);
  admission_.exclude_pause(duration);
}

bool ChunkScheduler::can_serve(BrainTime now) const {
  return !is_draining_ && workers_.count_usable_workers(now) > 0;
}

bool ChunkScheduler::verify_grant(RobotEntry& robot, const proto::ChunkRequest& request) const {
  const proto::Grant& grant = request.grant();
  const Epoch epoch{grant.epoch()};
  const BootCount boot_count = get_boot_count(PlanSequence{request.sequence()});
  if (grant.brain_id() != brain_id_.value || grant.boot_count() != boot_count.value ||
      epoch == Epoch{} || epoch < robot.verified_epoch) {
    return false;
  }
  const bool is_known =
      epoch == robot.verified_epoch && boot_count == get_boot_count(robot.last_sequence);
  if (!is_known &&
      !grant_authority_.verify_grant(robot.identity.site_id, robot.identity.robot_id, grant)) {
    return false;
  }
  robot.verified_epoch = epoch;
  return true;
}

void ChunkScheduler::handle_request(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                    RobotEntry& robot, proto::ChunkRequest& request) {
  // A duplicate, a replay, or a request that a newer one has overtaken.
  if (PlanSequence{request.sequence()} <= robot.last_sequence || !has_valid_times(request)) {
    return;
  }
  ++counters_.request_count;
  detect_overdue_batches(now);
  const RequestContext request_context = make_request_context(arrival_time, source, robot, request);
  const bool is_new_lease = request_context.epoch != robot.verified_epoch;
  if (!verify_grant(robot, request)) {
    send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_GRANT, {}, kErrorRetryTime);
    return;
  }
  robot.last_sequence = request_context.sequence;
  if (request.joint_fingerprint() != joint_fingerprint_) {
    send_go_local(now, request_context, proto::GoLocal::REASON_JOINT_MISMATCH,
                  "the robot's joint names, order, types or limits differ from policy.joints",
                  kErrorRetryTime);
    return;
  }
  if (is_new_lease) {
    isolation_.handle_new_lease(now, request_context.robot_key, request);
  }
  if (!refuse_if_quarantined(now, request_context)) {
    admit_request(now, request_context, robot, request);
  }
}

bool ChunkScheduler::refuse_if_quarantined(BrainTime now, const RequestContext& request_context) {
  const std::optional<FaultIsolation::Refusal> refusal =
      isolation_.find_refusal(now, request_context);
  if (refusal) {
    send_go_local(now, request_context, proto::GoLocal::REASON_QUARANTINED, refusal->cause,
                  refusal->retry_after);
  }
  return refusal.has_value();
}

// Refusals can move a robot before the batch that holds its input is overdue.
std::uint32_t ChunkScheduler::get_handover_trial_count(RobotKey robot_key) const {
  return std::max(isolation_.get_trial_count(robot_key),
                  workers_.is_computing(robot_key) ? 1U : 0U);
}

void ChunkScheduler::detect_overdue_batches(BrainTime now) {
  while (const WorkerBatch* batch = workers_.detect_overdue_batch(now)) {
    isolation_.handle_overdue_batch(now, *batch);
  }
}

void ChunkScheduler::admit_request(BrainTime now, const RequestContext& request_context,
                                   RobotEntry& robot, proto::ChunkRequest& request) {
  PolicyInput input = input_pool_.take_input();
  if (const Result<> result = decode_request(request, joint_count_, input); !result) {
    send_go_local(now, request_context, proto::GoLocal::REASON_INVALID_REQUEST,
                  result.error().message, kErrorRetryTime);
    return;
  }
  input.site_id = robot.identity.site_id;
  input.robot_id = robot.identity.robot_id;
  admission_.record_request(now, request_context.observation_time, request.has_task(),
                            robot.service);
  if (workers_.count_usable_workers(now) == 0) {
    send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
  } else if (robot.service.state == ServiceState::kShed) {
    send_go_local(now, request_context, proto::GoLocal::REASON_SHED, {}, Admission::kShedRetryTime);
  } else if (!prefers_waiting_request(now, request_context, request)) {
    queue_.insert_request(choose_priority(now, robot, request), request_context, std::move(input));
  }
}

// A newer request has a later start time. Replacing the waiting one would then lengthen the
// fallback of a robot whose chunk does not last until that time.
bool ChunkScheduler::prefers_waiting_request(BrainTime now, const RequestContext& request_context,
                                             const proto::ChunkRequest& request) const {
  if (request.coverage_ns() >= request.delay_ns()) {
    return false;
  }
  const RequestContext* waiting = queue_.find_request(request_context.robot_key);
  return waiting != nullptr && waiting->epoch == request_context.epoch &&
         waiting->source == request_context.source &&
         waiting->scene_version == request_context.scene_version &&
         waiting->start_time < request_context.start_time &&
         waiting->deadline >= workers_.predict_next_finish_time(now);
}

RequestPriority ChunkScheduler::choose_priority(BrainTime now, const RobotEntry& robot,
                                                const proto::ChunkRequest& request) const {
  const Duration coverage{request.coverage_ns()};
  const Duration period = admission_.get_phase_plan().get_period();
  // A refusal or a wait also gives standing, so that a new robot cannot starve. A request with a
  // long delay is replaced by the next one, and never refused.
  const bool is_established =
      coverage > 0s || request.is_failover() || now - robot.service.state_time > period * 3 / 2 ||
      (robot.last_reply_time && now - *robot.last_reply_time < 2 * Duration{request.horizon_ns()});
  if (!is_established) {
    return RequestPriority::kNewRobot;
  }
  // A robot that received its previous chunk has a horizon less one period of coverage.
  const bool has_missed_chunk = coverage < Duration{request.horizon_ns()} - period * 3 / 2;
  return has_missed_chunk ? RequestPriority::kExpiring : RequestPriority::kNormal;
}

void ChunkScheduler::handle_probe(BrainTime now, const Endpoint& source, const RobotEntry& robot,
                                  const proto::Probe& probe) {
  ++counters_.probe_count;
  detect_overdue_batches(now);
  proto::DownlinkMessage message;
  proto::ProbeReply& reply = *message.mutable_probe_reply();
  reply.set_probe_id(probe.probe_id());
  reply.set_brain_id(brain_id_.value);
  const bool is_quarantined = isolation_.forbids_handover(now, robot.service.key);
  reply.set_trial_count(get_handover_trial_count(robot.service.key));
  reply.set_can_serve(is_quarantined ? !is_draining_ : can_serve(now));
  reply.set_has_capacity(reply.can_serve() && !is_quarantined &&
                         (probe.has_owner_load() ? admission_.reserve_capacity(
                                                       now, robot.service.key, probe.owner_load())
                                                 : admission_.has_capacity()));
  robots_.send_message(now, robot.service.key, source, message, kShortReplyLifetime);
}

void ChunkScheduler::handle_worker_ready(BrainTime now, std::size_t worker_index,
                                         Duration warm_up_time) {
  workers_.mark_ready(now, worker_index, warm_up_time);
  isolation_.handle_worker_ready(worker_index);
}

void ChunkScheduler::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  workers_.mark_failed(worker_index);
  isolation_.handle_worker_failure(now, worker_index);
}

void ChunkScheduler::reply_to_batch(BrainTime now, const WorkerBatch& batch,
                                    const Result<std::vector<Trajectory>>& chunks,
                                    std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    if (has_valid_chunk_[index] && now <= request_context.deadline) {
      send_chunk(now, request_context, (*chunks)[index]);
    } else if (refuse_if_quarantined(now, request_context)) {
      continue;
    } else if (!chunks) {
      send_go_local(now, request_context, proto::GoLocal::REASON_POLICY_FAILURE);
    } else if (has_valid_chunk_[index]) {
      ++counters_.late_result_count;
      send_go_local(now, request_context, proto::GoLocal::REASON_DEADLINE);
    } else {
      ++counters_.refused_input_count;
      const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
      send_go_local(now, request_context, proto::GoLocal::REASON_INPUT_REFUSED,
                    fault != faults.end() ? shorten_cause(fault->message)
                                          : "the policy's chunk is empty or not finite");
    }
  }
}

void ChunkScheduler::handle_batch_completion(BrainTime now, std::size_t worker_index,
                                             const Result<std::vector<Trajectory>>& chunks,
                                             Duration delivery_delay,
                                             std::span<const InputFault> faults) {
  detect_overdue_batches(now - delivery_delay);
  has_valid_chunk_.assign(workers_.get_batch_size(worker_index), false);
  for (std::size_t index = 0; chunks && index < has_valid_chunk_.size(); ++index) {
    has_valid_chunk_[index] = index < chunks->size() && is_valid_chunk((*chunks)[index]);
  }
  BatchOutcome outcome = BatchOutcome::kComputed;
  if (!chunks) {
    outcome = BatchOutcome::kFailed;
    ++counters_.policy_failure_count;
  } else if (std::ranges::any_of(faults, &InputFault::has_raised) ||
             std::ranges::count(has_valid_chunk_, true) == 0) {
    outcome = BatchOutcome::kUnrepresentative;
  }
  const WorkerBatch batch = workers_.finish_batch(now - delivery_delay, worker_index, outcome);
  isolation_.handle_finished_batch(now, batch, chunks ? Result<>() : chunks.error(), faults);
  calibration_.handle_finished_batch(now, batch, batch.size > 0 && has_valid_chunk_.front());
  last_batch_time_ = now;
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    RobotEntry* robot = robots_.find_robot(request_context.robot_key);
    if (robot != nullptr && has_valid_chunk_[index] && now <= request_context.deadline &&
        request_context.sequence > robot->sent_chunk.sequence) {
      record_sent_chunk(now, request_context, (*chunks)[index], robot->sent_chunk);
    }
  }
  // The worker gets its next batch before the answers are sealed and sent.
  start_batches(now);
  reply_to_batch(now, batch, chunks, faults);
  // A brain that holds back although its policy has become faster measures it without a pause.
  if (workers_.get_cost_model().is_overestimating() &&
      (admission_.get_load() > 1 || !can_serve(now))) {
    start_calibration(now);
  }
}

void ChunkScheduler::handle_timeout(BrainTime now) {
  detect_overdue_batches(now);
  if (now >= next_plan_time_) {
    update_plan(now);
  }
  start_batches(now);
  const BrainTime earliest_finish = now + predict_required_time(workers_.get_cost_model(), 1);
  while (const std::optional<RequestContext> request_context =
             queue_.take_expired_request(earliest_finish)) {
    // A request that has waited for its own robot's trial is no reason to leave this brain.
    const WorkerBatch* trial = workers_.find_running_trial(request_context->robot_key);
    send_go_local(now, *request_context,
                  trial != nullptr && trial->is_timed_trial() ? proto::GoLocal::REASON_QUARANTINED
                                                              : proto::GoLocal::REASON_DEADLINE);
  }
}

BrainTime ChunkScheduler::get_next_deadline() const {
  if (queue_.is_empty()) {
    return next_plan_time_;
  }
  if (workers_.find_idle_worker()) {
    return last_batch_time_;  // In the past: a batch can start now.
  }
  return std::min(next_plan_time_, queue_.get_earliest_deadline() + 1ns -
                                       predict_required_time(workers_.get_cost_model(), 1));
}

void ChunkScheduler::update_plan(BrainTime now) {
  admission_.update_plan(now, workers_.compute_capacity_hz(now));
  next_plan_time_ = now + std::min<Duration>(admission_.get_phase_plan().get_period(), 100ms);
  expected_hold_time_ = workers_.predict_hold_time(
      static_cast<double>(admission_.get_served_count()) * admission_.get_rate_hz());
  if (queue_.is_empty() && now - last_batch_time_ > kCalibrationInterval) {
    start_calibration(now);
  }
}

void ChunkScheduler::start_batches(BrainTime now) {
  const auto needs_trial = [this](RobotKey key) { return isolation_.get_trial_count(key) > 0; };
  while (const std::optional<std::size_t> worker_index = workers_.find_idle_worker()) {
    if (workers_.needs_calibration(now, *worker_index) && queue_.contains_robot(needs_trial)) {
      start_calibration_batch(now, *worker_index);
      continue;
    }
    auto [request_contexts, inputs] = queue_.take_batch(now, workers_.get_max_batch_size(),
                                                        workers_.get_cost_model(), needs_trial);
    if (request_contexts.empty()) {
      return;
    }
    const bool is_trial = needs_trial(request_contexts.front().robot_key);
    // The request may have waited since before the failure. One trial can fail only one worker.
    if (is_trial && (refuse_if_quarantined(now, request_contexts.front()) ||
                     workers_.find_running_trial(request_contexts.front().robot_key) != nullptr)) {
      continue;
    }
    for (std::size_t index = 0; index < request_contexts.size(); ++index) {
      const RequestContext& request_context = request_contexts[index];
      RobotEntry* robot = robots_.find_robot(request_context.robot_key);
      if (robot != nullptr && was_in_flight(robot->sent_chunk, request_context)) {
        splice_chunk(robot->sent_chunk, request_context.robot_observation_time, inputs[index]);
      }
    }
    calibration_.handle_batch_start(now, *worker_index, inputs.front());
    ++counters_.batch_count;
    last_batch_time_ = now;
    workers_.start_batch(now, *worker_index, inputs.size(), std::move(request_contexts), is_trial);
    environment_.start_batch(*worker_index, std::move(inputs));
  }
}

// A brain that has lost its robots by being slow would otherwise never learn that it has recovered.
void ChunkScheduler::start_calibration(BrainTime now) {
  const std::optional<std::size_t> worker_index = workers_.find_idle_worker();
  if (worker_index && (calibration_.get_input() != nullptr || workers_.is_policy_too_slow()) &&
      !is_draining_) {
    start_calibration_batch(now, *worker_index);
  }
}

void ChunkScheduler::start_calibration_batch(BrainTime now, std::size_t worker_index) {
  std::vector<PolicyInput> inputs;
  if (const PolicyInput* input = calibration_.get_input()) {
    inputs.push_back(*input);
  }
  last_batch_time_ = now;
  workers_.start_batch(now, worker_index, inputs.size(), {});
  environment_.start_batch(worker_index, std::move(inputs));
}

void ChunkScheduler::fill_schedule(BrainTime now, const RequestContext& request_context,
                                   proto::RequestSchedule& schedule) {
  const PhasePlan& phase_plan = admission_.get_phase_plan();
  schedule.Clear();
  schedule.set_period_ns(phase_plan.get_period().count());
  schedule.set_hold_time_ns((now - request_context.arrival_time).count());
  schedule.set_expected_hold_time_ns(expected_hold_time_.count());
  schedule.set_trial_count(isolation_.get_trial_count(request_context.robot_key));
  RobotEntry* robot = robots_.find_robot(request_context.robot_key);
  if (robot == nullptr) {
    return;
  }
  robot->last_reply_time = now;
  RobotService& service = robot->service;
  schedule.set_load(static_cast<float>(admission_.get_reported_load(service)));
  if (service.state == ServiceState::kServed) {
    schedule.set_phase_ns(
        phase_plan.compute_time_to_phase(request_context.observation_time, service.phase).count());
  }
  if (!can_serve(now)) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_REQUIRED);
  } else if (std::exchange(service.is_asked_to_move, false) ||
             service.state == ServiceState::kShed) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
}

void ChunkScheduler::send_chunk(BrainTime now, const RequestContext& request_context,
                                const Trajectory& trajectory) {
  hold_times_[counters_.chunk_count++ % hold_times_.size()] = now - request_context.arrival_time;
  proto::Chunk& chunk = *chunk_message_.mutable_chunk();
  chunk.set_sequence(request_context.sequence.value);
  chunk.set_epoch(request_context.epoch.value);
  chunk.set_brain_id(brain_id_.value);
  encode_trajectory(trajectory, *chunk.mutable_trajectory());
  fill_schedule(now, request_context, *chunk.mutable_schedule());
  robots_.send_message(now, request_context.robot_key, request_context.source, chunk_message_,
                       request_context.deadline - now);
}

void ChunkScheduler::send_go_local(BrainTime now, const RequestContext& request_context,
                                   proto::GoLocal::Reason reason, const std::string& detail,
                                   Duration retry_after) {
  ++counters_.go_local_count;
  proto::DownlinkMessage message;
  proto::GoLocal& go_local = *message.mutable_go_local();
  go_local.set_sequence(request_context.sequence.value);
  go_local.set_epoch(request_context.epoch.value);
  go_local.set_brain_id(brain_id_.value);
  go_local.set_reason(reason);
  go_local.set_detail(detail);
  if (reason == proto::GoLocal::REASON_JOINT_MISMATCH) {
    go_local.mutable_policy_joints()->Add(joint_descriptions_.begin(), joint_descriptions_.end());
  }
  go_local.set_retry_after_ns(retry_after.count());
  go_local.set_is_link_fault(reason == proto::GoLocal::REASON_DEADLINE &&
                             request_context.arrival_time > request_context.deadline);
  fill_schedule(now, request_context, *go_local.mutable_schedule());
  go_local.mutable_schedule()->set_trial_count(get_handover_trial_count(request_context.robot_key));
  if (is_input_fault(reason) && !is_draining_) {
    go_local.mutable_schedule()->clear_handover();
  }
  robots_.send_message(now, request_context.robot_key, request_context.source, message,
                       kShortReplyLifetime);
}

BrainStatus ChunkScheduler::get_status(BrainTime now) const {
  auto hold_times = hold_times_;
  const auto quantile = hold_times.begin() + std::ssize(hold_times) * 99 / 100;
  std::ranges::nth_element(hold_times, quantile);
  const std::size_t robot_count = admission_.get_robots().size();
  BrainStatus status{.can_serve = can_serve(now),
                     .is_draining = is_draining_,
                     .robot_count = robot_count,
                     .shed_robot_count = robot_count - admission_.get_served_count(),
                     .quarantined_robot_count = isolation_.count_quarantines(now),
                     .capacity_hz = workers_.compute_capacity_hz(now),
                     .capacity_error = workers_.get_cost_model().compute_relative_error(
                         workers_.get_max_batch_size()),
                     .load = admission_.get_load(),
                     .rate_hz = admission_.get_rate_hz(),
                     .hold_time_p99 = robot_count > 0 ? *quantile : Duration{},
                     .counters = counters_};
  status.counters.rejected_packet_count = robots_.get_rejected_packet_count();
  status.version_mismatches = robots_.get_version_mismatches();
  return status;
}

}  // namespace fleetbrain
