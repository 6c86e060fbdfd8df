#include "sim/arm/simulated_arm.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "policy/simulated/simulated_state.h"
#include "protocol/conversion.h"
#include "protocol/refusal.h"
#include "sim/arm/message_recorder.h"
#include "sim/scenario/task_zones.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kTrafficInterval = 1s;
constexpr Duration kMotionInterval = 4s;
constexpr Duration kFingerSettlingTime = 30 * kTickPeriod;
// A tick can write the journal for this long after the gripper's command has moved.
constexpr Duration kMaxGripRecordDelay = 30ms;
// The same after an attempt that has placed no item, whose outcome waits for the fingers to stop.
constexpr Duration kMaxOutcomeDelay = 500ms;
constexpr double kMinGripperSpeed = 1e-4;  // Metres per second.
// Added to the robot's index, which keeps the arms' random streams apart from all others.
constexpr std::uint64_t kFirstRandomStream = 0x41524d00'00000000;

// The permit's round trip, the next request and that chunk's delay all precede the grasp.
Duration get_permit_lead_time(const ControlSettings& control) {
  return from_seconds(2 / control.rate_hz) + control.horizon / 4;
}

std::vector<NetworkInterface> list_interfaces(const Scenario& scenario) {
  if (!scenario.cellular) {
    return {};
  }
  NetworkInterface cellular{.name = "cellular", .is_metered = true};
  if (const double budget_mb = scenario.cellular->budget_mb_per_day; budget_mb > 0) {
    cellular.budget_bytes_per_day =
        std::max<std::uint64_t>(std::llround(1e6 * budget_mb), kMinBudgetBytesPerDay);
  }
  return {{.name = "wifi"}, cellular};
}

}  // namespace

std::shared_ptr<const RobotOptions> make_robot_options(const Scenario& scenario,
                                                       const RobotLocation& location) {
  const ControlSettings& control = get_pool_control(scenario, location.pool);
  // The ledger adds the label of a pool.
  const std::optional<std::string> zone =
      scenario.tasks.zone_count > 0 ? find_zone(scenario, location.site, location.robot_id)
                                    : std::nullopt;
  std::vector<JointSpecification> joints =
      rename_joints(scenario, location.pool, toy_arm::get_joints());
  joints[toy_arm::kGripper].grip_sensor = {GripSensorType::kWidth};
  return std::make_shared<const RobotOptions>(
      RobotOptions{.joints = std::move(joints),
                   .tick_period = kTickPeriod,
                   .rate_hz = control.rate_hz,
                   .horizon = control.horizon,
                   .access_point = "ap" + std::to_string(location.access_point),
                   .is_simulated = true,
                   .observation_bytes = control.observation_bytes,
                   .min_observation_bytes = control.min_observation_bytes,
                   .labels = zone ? std::vector{*zone} : std::vector<std::string>(),
                   .interfaces = list_interfaces(scenario)});
}

SimulatedArm::SimulatedArm(const ArmContext& context, std::uint32_t robot,
                           const RobotLocation& location,
                           std::shared_ptr<const RobotOptions> options,
                           RobotCredentials credentials, ArmEnvironment& environment)
    : tick_recorder_(context.history, robot),
      random_(context.scenario.seed, kFirstRandomStream + robot),
      cell_(context.scenario.tasks.pick_duration, context.scenario.tasks.failure_fraction,
            Random(random_())),
      context_(context),
      environment_(environment),
      robot_(robot),
      location_(location),
      options_(std::move(options)),
      credentials_(std::move(credentials)),
      permit_lead_time_(get_permit_lead_time(get_pool_control(context.scenario, location.pool))),
      video_(context.scenario, robot) {}

void SimulatedArm::power_on(Duration now, std::string_view journal, const RobotClock& clock) {
  CHECK(!core_);
  clock_ = clock;
  radio_ = Radio::kWifi;
  cellular_bytes_ = 0;
  if (const PolicySettings& policy = get_pool_policy(context_.scenario, location_.pool);
      policy.state_bytes > 0) {
    state_monitor_ = std::make_unique<StateMonitor>(policy.cache);
  }
  core_.emplace(options_, credentials_, journal, context_.secure_random,
                static_cast<RobotEnvironment&>(*this));
  last_tick_time_ = now;
  is_first_tick_ = has_session_update_ = true;
  traffic_ = {.time = now, .robot = robot_};
  schedule_scene_change(now);
  context_.history.record_event(
      PowerOnEvent{now, robot_, location_.site, location_.robot_id, location_.access_point});
}

void SimulatedArm::power_off(Duration now) {
  if (!core_) {
    return;
  }
  core_.reset();
  tick_recorder_.flush_run();
  next_motion_flush_time_ = now;
  flush_traffic(now);
  record_activity(now, nullptr);
  context_.history.record_event(PowerOffEvent{now, robot_});
  cell_.stop_joints();
  epoch_ = unadopted_epoch_ = {};
  sequence_ = {};
  pick_state_ = PickState::kIdle;
}

bool SimulatedArm::run_tick(Duration scheduled_time, Duration now) {
  if (!core_) {
    return false;
  }
  if (now >= next_scene_change_time_) {
    change_scene(now);
  }
  const RobotTime robot_time = clock_.to_robot_time(now);
  const WorkCell::Event event = cell_.advance_time(now - last_tick_time_);
  // The fingers follow their last command while the program is paused, not once it resumes.
  const Duration event_time = std::min(now, last_tick_time_ + kFingerSettlingTime);
  const TickOutput output = core_->compute_command(robot_time, cell_.get_joint_state());
  tick_recorder_.record_tick(scheduled_time, now, output.epoch.value, output.sequence.value);
  if (is_first_tick_ &&
      (cell_.get_scene().is_holding || output.pick_state == PickState::kInterrupted)) {
    // The first command restores the journaled one, and is not planned motion.
    cell_.set_gripper_command(output.command.positions[toy_arm::kGripper]);
  }
  measure_motion(now, output);
  if (const auto problem =
          state_monitor_ ? state_monitor_->check_tick(robot_time, output) : std::nullopt) {
    context_.history.record_event(ViolationEvent{
        now, "P2",
        fmt::format("site={} robot={}: {}", location_.site, location_.robot_id, *problem)});
  }
  pick_state_ = output.pick_state;
  has_session_update_ = false;
  unadopted_epoch_ = output.epoch < unadopted_epoch_ ? unadopted_epoch_ : Epoch{};
  if (std::abs(output.command.velocities[toy_arm::kGripper]) > kMinGripperSpeed) {
    grip_record_deadline_ = std::max(grip_record_deadline_, now + kMaxGripRecordDelay);
  }
  cell_.set_command(output.command);
  const bool has_attempt_ended = handle_cell_event(event_time, event);
  record_activity(now, has_attempt_ended ? nullptr : output.task);
  if (std::exchange(is_first_tick_, false)) {
    resume_pick(output);
  } else if (event == WorkCell::Event::kNone && output.task != nullptr) {
    advance_pick(now, output);
    if (task_defect_ == TaskDefect::kCrash) {
      power_off(now + 1ns);  // The history assigns a tick to the boot that ends after it.
      return true;
    }
  }
  if (now - traffic_.time >= kTrafficInterval) {
    flush_traffic(now);
  }
  if (!core_->has_pending_events()) {
    return false;
  }
  core_->handle_timeout(robot_time);
  return true;
}

void SimulatedArm::skip_tick(Duration now) {
  if (!core_ || now != last_tick_time_ + kFingerSettlingTime) {
    return;
  }
  // Every other event makes the program report an outcome, so it waits for the next tick.
  if (WorkCell cell = cell_; cell.advance_time(kFingerSettlingTime) == WorkCell::Event::kGrasp) {
    cell_ = std::move(cell);
    handle_cell_event(now, WorkCell::Event::kGrasp);
  }
}

Duration SimulatedArm::get_next_event_tick_time() const {
  if (!core_) {
    return Duration::max();
  }
  if (has_session_update_ || unadopted_epoch_ != Epoch{} ||
      last_tick_time_ < grip_record_deadline_) {
    return last_tick_time_;
  }
  // count_downlink_bytes runs no tick, so each TrafficEvent must end on time.
  const Duration event_time = std::min(next_scene_change_time_, traffic_.time + kTrafficInterval);
  if (pick_state_ == PickState::kIdle) {
    return event_time;
  }
  if (pick_state_ != PickState::kAssigned && !cell_.get_scene().is_holding) {
    return last_tick_time_;
  }
  // Half of the estimate, because the arm exceeds the planned speed when it corrects its path.
  const Duration quiet_time = (cell_.estimate_travel_time() - permit_lead_time_) / 2;
  return std::min(event_time, last_tick_time_ + quiet_time);
}

void SimulatedArm::handle_datagram(Duration now, const Endpoint& source, std::string_view packet,
                                   Radio radio, bool is_injected) {
  is_datagram_injected_ = is_injected;
  if (core_) {
    core_->handle_datagram(clock_.to_robot_time(now), source, packet,
                           static_cast<std::size_t>(radio));
  }
}

void SimulatedArm::handle_timeout(Duration now) {
  if (core_) {
    core_->handle_timeout(clock_.to_robot_time(now));
  }
}

void SimulatedArm::handle_journal_completion(Duration now, bool is_synced) {
  if (core_) {
    core_->handle_journal_completion(clock_.to_robot_time(now), is_synced);
  }
}

Duration SimulatedArm::get_next_deadline() const {
  return core_ ? clock_.to_run_time(core_->get_next_deadline()) : Duration::max();
}

RobotStatus SimulatedArm::get_status(Duration now) const {
  return core_->get_status(clock_.to_robot_time(now));
}

void SimulatedArm::send_datagram(const Endpoint& destination, std::string_view packet) {
  traffic_.uplink_bytes += packet.size();
  cellular_bytes_ += radio_ == Radio::kCellular ? packet.size() : 0;
  environment_.send_datagram(radio_, destination, packet);
}

void SimulatedArm::write_journal(JournalWriteMode mode, std::string_view bytes) {
  environment_.write_journal(mode, bytes);
}

Result<> SimulatedArm::capture_observation(
    RobotTime now, std::size_t byte_budget,
    google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) {
  thread_local Tensor scene_tensor;
  toy_arm::encode_scene(cell_.get_scene(), scene_tensor);
  encode_tensor(scene_tensor, *tensors.Add());
  if (state_monitor_) {
    proto::Tensor& state_bytes = *tensors.Add();
    state_bytes.mutable_name()->assign(kStateBytesTensorName);
    state_bytes.set_data(
        std::to_string(get_pool_policy(context_.scenario, location_.pool).state_bytes));
  }
  if (const std::optional<InputEffect> input_effect = get_input_effect()) {
    proto::Tensor& effect = *tensors.Add();
    effect.mutable_name()->assign(kInputEffectTensorName);
    effect.mutable_data()->assign(1, static_cast<char>(*input_effect));
  }
  if (byte_budget <= scene_tensor.data.size()) {
    return {};
  }
  if (video_.is_active()) {
    video_.encode_frame(now, byte_budget, scene_tensor.data.size(), *tensors.Add());
  } else {
    proto::Tensor& image = *tensors.Add();
    image.mutable_name()->assign("image");
    image.mutable_data()->resize(byte_budget - scene_tensor.data.size());
  }
  return {};
}

void SimulatedArm::observe_uplink(RobotTime /*now*/, const Endpoint& /*destination*/,
                                  const proto::UplinkMessage& message) {
  record_uplink(message, clock_, robot_, video_, context_.history);
}

void SimulatedArm::observe_chunk_timing(RobotTime now, PlanSequence sequence,
                                        const ChunkTiming& timing) {
  if (timing[ChunkPart::kModel]) {
    ChunkTimingEvent event{clock_.to_run_time(now), robot_, sequence.value};
    for (std::size_t index = 0; index < event.parts_us.size(); ++index) {
      event.parts_us[index] = static_cast<std::uint32_t>(timing.values[index].value() / 1us);
    }
    context_.history.record_event(event);
  }
}

void SimulatedArm::observe_downlink(RobotTime now, const Endpoint& /*source*/,
                                    const proto::DownlinkMessage& message) {
  has_session_update_ |= message.has_sync_reply();
  if (const proto::Chunk& chunk = message.chunk(); state_monitor_ && chunk.has_policy_state()) {
    state_monitor_->record_model_version(PlanSequence{chunk.sequence()},
                                         chunk.policy_state().model_version_hash());
  }
  if (state_monitor_ && (is_input_fault(message.go_local().reason()) ||
                         message.sync_reply().has_operator_command())) {
    state_monitor_->handle_state_loss();
  }
  if (message.sync_reply().has_assignment()) {
    environment_.observe_assignment(message.sync_reply().assignment().key().task_id());
  }
  if (const Epoch epoch{message.chunk().epoch()}; epoch > epoch_) {
    unadopted_epoch_ = std::max(unadopted_epoch_, epoch);
  }
  record_downlink(message, now, clock_, robot_, location_, context_.history);
  if (is_datagram_injected_ && message.has_chunk()) {
    context_.history.record_event(
        ChunkReplayEvent{clock_.to_run_time(now), robot_, message.chunk().sequence()});
  }
}

void SimulatedArm::change_scene(Duration now) {
  // Later in a pick the change concerns something other than the item.
  if (pick_state_ == PickState::kAssigned) {
    cell_.displace_item();
  }
  context_.history.record_event(SceneChangeEvent{now, robot_, core_->notify_scene_change()});
  schedule_scene_change(now);
}

void SimulatedArm::schedule_scene_change(Duration now) {
  constexpr double kMaxHours = 1e5;  // Within the range of Duration.
  const double rate = context_.scenario.tasks.scene_changes_per_robot_hour;
  next_scene_change_time_ =
      rate > 0 ? now + scale_duration(1h, std::min(random_.draw_exponential(1 / rate), kMaxHours))
               : Duration::max();
}

void SimulatedArm::measure_motion(Duration now, const TickOutput& output) {
  Transition transition = Transition::kNone;
  if (output.sequence != sequence_) {
    if (output.source == CommandSource::kFallback) {
      transition = Transition::kFallbackEntry;
    } else if (sequence_.value == 0) {
      transition = Transition::kFallbackExit;
    } else {
      transition = output.epoch == epoch_ ? Transition::kChunk : Transition::kHandover;
    }
    sequence_ = output.sequence;
    epoch_ = output.epoch;
  }
  // A drive applies each command for a whole period, however soon the next one is computed.
  motion_monitor_.add_tick(transition, cell_.get_command(), output.command,
                           std::max(now - last_tick_time_, kTickPeriod));
  motion_monitor_.compare_with_plan(output);
  last_tick_time_ = now;
}

// The arm completes a pick whose attempt and grip the journal has restored. After a loss of the
// journal, or a restart at the moment of contact, an operator takes the item out.
void SimulatedArm::resume_pick(const TickOutput& output) {
  const RobotTask& item_task = cell_.get_item_task();
  if (output.pick_state != PickState::kInterrupted || !cell_.get_scene().is_holding ||
      !cell_.has_gripping_force() || output.task->id != item_task.id ||
      output.task->attempt != item_task.attempt) {
    cell_.remove_item();
    if (core_->settle_attempt(PickOutcome::kUnknown)) {
      grip_record_deadline_ = last_tick_time_ + kMaxOutcomeDelay;
    }
  }
}

std::optional<InputEffect> SimulatedArm::get_input_effect() const {
  if (fault_ != nullptr && fault_->kind == FaultKind::kBadInput) {
    return fault_->effect;
  }
  const bool is_refused = pick_state_ != PickState::kIdle && task_defect_ == TaskDefect::kRefused;
  return is_refused ? std::optional(InputEffect::kRefuse) : std::nullopt;
}

void SimulatedArm::advance_pick(Duration now, const TickOutput& output) {
  if (cell_.get_scene().is_holding) {
    return;
  }
  if (cell_.present_task_item(*output.task)) {
    task_defect_ = parse_task_defect(output.task->payload);
    record_pick_step(now, PickStep::kAssigned);
  }
  const bool fails_grasp = task_defect_ == TaskDefect::kUngraspable ||
                           (fault_ != nullptr && fault_->kind == FaultKind::kGripperFailure);
  cell_.set_failure_fraction(fails_grasp ? 1 : context_.scenario.tasks.failure_fraction);
  if (task_defect_ == TaskDefect::kGivenBack) {
    record_pick_step(now, PickStep::kGiveBack);
    record_activity(now + 1ns, nullptr);  // An empty interval would hide the attempt.
    core_->report_outcome(PickOutcome::kFailed);
  } else if (output.pick_state == PickState::kAssigned && task_defect_ != TaskDefect::kRefused &&
             cell_.is_near_item(permit_lead_time_)) {
    core_->request_permit();
  } else if (output.pick_state == PickState::kPermitSpent) {
    record_pick_step(now, PickStep::kSpent);
    core_->report_outcome(PickOutcome::kFailed);
  }
}

// Returns whether the attempt has ended. The runtime refuses the outcome of an earlier attempt's
// item, and the current attempt then continues.
bool SimulatedArm::handle_cell_event(Duration now, WorkCell::Event event) {
  switch (event) {
    case WorkCell::Event::kGrasp:
      record_pick_step(now, PickStep::kGrasp);
      environment_.observe_grasp(cell_.get_item_task());
      break;
    case WorkCell::Event::kFailedGrasp:
      record_pick_step(now, PickStep::kFailedGrasp);
      grip_record_deadline_ = last_tick_time_ + kMaxOutcomeDelay;
      return core_->report_outcome(PickOutcome::kFailed);
    case WorkCell::Event::kPlace:
      ++placed_item_count_;
      record_pick_step(now, PickStep::kPlace);
      return core_->report_outcome(PickOutcome::kPicked);
    case WorkCell::Event::kDrop:
      record_pick_step(now, PickStep::kDrop);
      grip_record_deadline_ = last_tick_time_ + kMaxOutcomeDelay;
      return core_->report_outcome(PickOutcome::kUnknown);
    case WorkCell::Event::kNone:
      break;
  }
  return false;
}

void SimulatedArm::record_pick_step(Duration now, PickStep step) {
  const RobotTask& task = cell_.get_item_task();
  context_.history.record_event(
      PickEvent{now, location_.site, location_.robot_id, task.id, task.attempt, step});
}

void SimulatedArm::record_activity(Duration now, const RobotTask* task) {
  const std::string_view task_id = task != nullptr ? task->id : std::string_view();
  if (task_id != active_task_id_) {
    active_task_id_ = task_id;
    context_.history.record_event(ActivityEvent{now, robot_, active_task_id_});
  }
}

void SimulatedArm::flush_traffic(Duration now) {
  traffic_.duration = now - traffic_.time;
  context_.history.record_event(traffic_);
  if (cellular_bytes_ > 0) {
    context_.history.record_event(CellularTrafficEvent{traffic_.time, robot_, traffic_.duration,
                                                       std::exchange(cellular_bytes_, 0)});
  }
  motion_monitor_.flush_tracking(traffic_.time, now, robot_, context_.history);
  traffic_ = {.time = now, .robot = robot_};
  if (now >= next_motion_flush_time_) {
    motion_monitor_.flush_events(now, robot_, context_.history);
    next_motion_flush_time_ = now + kMotionInterval;
  }
}

}  // namespace fleetbrain::sim
