#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "robot/robot_core.h"
#include "sim/arm/motion_monitor.h"
#include "sim/arm/robot_clock.h"
#include "sim/arm/state_monitor.h"
#include "sim/arm/video_model.h"
#include "sim/arm/work_cell.h"
#include "sim/history/tick_recorder.h"
#include "sim/scenario/radio.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// The network and the disk of one arm. No function may call back into the arm.
class ArmEnvironment {
 public:
  virtual ~ArmEnvironment() = default;
  // As DatagramSink::send_datagram.
  virtual void send_datagram(Radio radio, const Endpoint& destination, std::string_view packet) = 0;
  // As RobotEnvironment::write_journal. Answer with SimulatedArm::handle_journal_completion, unless
  // the arm has lost power since.
  virtual void write_journal(JournalWriteMode mode, std::string_view bytes) = 0;
  // The ledger has assigned a task. The arm acts on it no sooner than its next tick.
  virtual void observe_assignment(const std::string& /*task_id*/) {}
  // The gripper has moved the item of `task`.
  virtual void observe_grasp(const RobotTask& /*task*/) {}
};

// What the arms on one thread share. It and its referents outlive them.
struct ArmContext {
  const Scenario& scenario;
  HistoryWriter& history;
  SecureRandom& secure_random;
};

// Without tasks.zones, the arms of one access point may share the result.
std::shared_ptr<const RobotOptions> make_robot_options(const Scenario& scenario,
                                                       const RobotLocation& location);

// A toy arm in its work cell, run by the production RobotCore. It records every event of one robot
// but the roaming gaps, and its PickEvents. Performs no I/O; not thread-safe. Every time is on the
// run's timeline and never decreases. While the arm is off, the handlers do nothing.
class SimulatedArm final : private RobotEnvironment {
 public:
  // `robot` is the arm's index in the history, which also selects its random stream.
  SimulatedArm(const ArmContext& context, std::uint32_t robot, const RobotLocation& location,
               std::shared_ptr<const RobotOptions> options, RobotCredentials credentials,
               ArmEnvironment& environment);

  // Requires !is_powered_on(). `journal` is the content of the arm's disk.
  void power_on(Duration now, std::string_view journal, const RobotClock& clock = {});
  // An item stays in the gripper. Also required at the end of the run.
  void power_off(Duration now);
  [[nodiscard]] bool is_powered_on() const { return core_.has_value(); }

  // Within a boot, values of `scheduled_time` are multiples of kTickPeriod apart; the caller skips
  // the ticks that it misses. Returns true if the tick may have changed get_next_deadline().
  // A task with TaskDefect::kCrash powers the arm off, and the caller must restart it.
  bool run_tick(Duration scheduled_time, Duration now);
  // Replaces run_tick while the program is paused. The fingers still complete a commanded grasp.
  void skip_tick(Duration now);

  // No tick before this time is expected to leave work for the session. A driver in virtual time
  // may postpone those ticks, provided that it runs them before any other call.
  [[nodiscard]] Duration get_next_event_tick_time() const;

  // See RobotCore::prefetch_state.
  void prefetch_core() const {
    if (core_) {
      core_->prefetch_state();
    }
  }

  // Each of these can change get_next_deadline().
  void handle_datagram(Duration now, const Endpoint& source, std::string_view packet,
                       Radio radio = Radio::kWifi, bool is_injected = false);
  void handle_timeout(Duration now);
  void handle_journal_completion(Duration now, bool is_synced);
  // Duration::max() if there is none.
  [[nodiscard]] Duration get_next_deadline() const;

  // `fault` satisfies is_arm_fault; nullptr ends it.
  void set_fault(const Fault* fault) { fault_ = fault; }

  // Call it for each packet that a brain sends to this arm, whether or not the link delivers it.
  void count_downlink_bytes(Radio radio, std::size_t size) {
    traffic_.downlink_bytes += size;
    cellular_bytes_ += radio == Radio::kCellular ? size : 0;
  }

  [[nodiscard]] bool is_under_cloud_control() const { return sequence_.value != 0; }
  [[nodiscard]] PickState get_pick_state() const { return pick_state_; }
  [[nodiscard]] std::uint64_t get_placed_item_count() const { return placed_item_count_; }
  // The task of the item in the cell, or of the last one.
  [[nodiscard]] const RobotTask& get_item_task() const { return cell_.get_item_task(); }
  // Takes effect at the next power_on.
  void set_credentials(RobotCredentials credentials) { credentials_ = std::move(credentials); }
  // Requires is_powered_on().
  [[nodiscard]] RobotStatus get_status(Duration now) const;
  [[nodiscard]] const WorkCell& get_cell() const { return cell_; }

 private:
  void select_interface(std::size_t interface_index) override {
    radio_ = static_cast<Radio>(interface_index);
  }
  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void write_journal(JournalWriteMode mode, std::string_view bytes) override;
  bool prepare_observation(RobotTime /*now*/, const UpcomingRequest& request) override {
    video_.set_request(request);
    return true;
  }
  EncodedFrame take_frame() override { return video_.take_frame(); }
  Result<> capture_observation(RobotTime now, std::size_t byte_budget,
                               google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) override;
  void observe_uplink(RobotTime now, const Endpoint& destination,
                      const proto::UplinkMessage& message) override;
  void observe_downlink(RobotTime now, const Endpoint& source,
                        const proto::DownlinkMessage& message) override;
  void observe_chunk_timing(RobotTime now, PlanSequence sequence,
                            const ChunkTiming& timing) override;

  void change_scene(Duration now);
  void schedule_scene_change(Duration now);
  void measure_motion(Duration now, const TickOutput& output);
  void resume_pick(const TickOutput& output);
  [[nodiscard]] std::optional<InputEffect> get_input_effect() const;
  void advance_pick(Duration now, const TickOutput& output);
  bool handle_cell_event(Duration now, WorkCell::Event event);
  void record_pick_step(Duration now, PickStep step);
  // `task` is nullptr for idle.
  void record_activity(Duration now, const RobotTask* task);
  void flush_traffic(Duration now);

  // Read by every tick.
  std::optional<RobotCore> core_;
  RobotClock clock_;
  Duration grip_record_deadline_{};
  Duration last_tick_time_{};
  Duration next_scene_change_time_{};
  Epoch epoch_;  // Of the last tick; 0 for the fallback.
  PlanSequence sequence_;
  PickState pick_state_ = PickState::kIdle;
  bool is_first_tick_ = false;       // Of this boot.
  bool has_session_update_ = false;  // The next tick can act on a boot or a sync reply.
  bool is_datagram_injected_ = false;
  Epoch unadopted_epoch_;       // Of a chunk that has arrived and may yet start; 0 for none.
  std::string active_task_id_;  // Of the newest ActivityEvent.
  TickRecorder tick_recorder_;
  TrafficEvent traffic_;
  std::uint64_t cellular_bytes_ = 0;  // Of traffic_.
  Radio radio_ = Radio::kWifi;
  MotionMonitor motion_monitor_;
  std::unique_ptr<StateMonitor> state_monitor_;  // Only with policy.state_bytes.
  Random random_;
  WorkCell cell_;

  const ArmContext& context_;
  ArmEnvironment& environment_;
  std::uint32_t robot_;
  RobotLocation location_;
  std::shared_ptr<const RobotOptions> options_;
  RobotCredentials credentials_;
  Duration permit_lead_time_;
  VideoModel video_;
  const Fault* fault_ = nullptr;
  std::optional<TaskDefect> task_defect_;  // Of the newest attempt.
  Duration next_motion_flush_time_{};
  std::uint64_t placed_item_count_ = 0;
};

}  // namespace fleetbrain::sim
