#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "fleetbrain/tensor.h"

namespace fleetbrain {

struct RuntimeOptions {
  // The file that `fleetbrain robot enroll` wrote.
  std::filesystem::path credentials_path;
  // Keeps pick outcomes and grips across restarts. Created if absent, in an existing
  // directory. May be a symbolic link, but not a mount point. Only one runtime can use it at a
  // time.
  std::filesystem::path journal_path;
  // Optional. Called on the session thread for each request, to store the newest sensor data in
  // `tensors`, which keeps its content between calls. It should copy, not wait for a sensor. An
  // exception or an invalid tensor skips the request, and appears in RobotStatus::refusal.
  std::function<void(std::vector<Tensor>& tensors)> capture_observation;
  // Optional. Must outlive the runtime.
  Fallback* fallback = nullptr;
  // Optional, in place of capture_observation. The tensors' data should total at most
  // `byte_budget`, which is between RobotOptions::min_observation_bytes and
  // RobotOptions::observation_bytes.
  std::function<void(std::vector<Tensor>& tensors, std::size_t byte_budget)>
      capture_sized_observation;
  // The Differentiated Services code point of the packets to brains, from 0 to 63.
  int dscp = 0;
  // By default no image is compressed. At most one of the two may name tensors.
  JpegOptions jpeg;
  VideoOptions video{};
  RecordingOptions recording{};
};

// Connects one arm's control loop to a fleetbrain cluster. The network and the disk are served by
// other threads, and the control loop never waits for them.
class RobotRuntime {
 public:
  // Reads the files and starts the threads. Does not wait for the cluster.
  static Result<std::unique_ptr<RobotRuntime>> start_runtime(RobotOptions robot_options,
                                                             RuntimeOptions runtime_options);
  // Returns an unused permit, and waits until every reported outcome is written to the journal.
  // If that write fails, the Error names the tasks whose outcomes the ledger has not confirmed.
  static Result<> stop_runtime(std::unique_ptr<RobotRuntime> runtime);
  // The same, without the result.
  ~RobotRuntime();

  // The tick thread: one thread at a time. None of these locks, allocates or blocks.

  // Returns the command for the tick at `now`, which comes from read_robot_clock() after the loop's
  // last blocking call. Makes no system call. Aborts unless `measured_state` has one value per
  // joint. The first call starts from `measured_state`, and later calls from the previous command.
  TickOutput compute_command(RobotTime now, const JointState& measured_state) noexcept;
  // The same for a loop that knows when its cycle was due, such as from the drive's clock. The
  // intervals of `tick_time`, which has any origin, pace the motion; `now` still decides expiry.
  TickOutput compute_command(RobotTime now, const JointState& measured_state,
                             Duration tick_time) noexcept;
  // Voids every chunk and restarts from the next measured state. Call it after something else has
  // moved or stopped the arm. A gripper that can hold an item keeps its command.
  void reset_motion() noexcept;
  // Passes the driver's "holding an item" signal, which applies until the next call. Returns false
  // unless the joint at `joint_index` declares GripSensorType::kHoldingSignal.
  bool set_holding_signal(std::size_t joint_index, bool is_holding) noexcept;
  // Asks the ledger to start the task. Returns false unless the state is PickState::kAssigned.
  bool request_permit() noexcept;
  // For a tool that is not a gripper joint, such as a suction cup: activate it only if this returns
  // true, which it does once per permit.
  bool use_permit(RobotTime now) noexcept;
  // Ends the attempt. Without a permit only kFailed is accepted, and gives the task back. Returns
  // false if the outcome is not accepted, or `details` exceeds its limits. During a closing,
  // kFailed and kUnknown wait for later ticks to show the contact; see docs/guides/picks.md.
  bool report_outcome(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;
  // Ends an attempt in PickState::kInterrupted, where report_outcome refuses kFailed, and lets the
  // robot take tasks again. Returns false in any other state.
  bool settle_attempt(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;

  // Any thread. Neither locks, allocates or blocks.

  // Voids the running chunk and those in flight, and requests a new one. Call it once
  // capture_observation can see the new scene.
  void notify_scene_change() noexcept;
  // True by default. It does not affect a task that is already assigned.
  void set_accepting_tasks(bool is_accepting) noexcept;
  // Overrides the activity that the robot reports, until a call with ActivityMode::kAutomatic.
  void set_activity_mode(ActivityMode mode) noexcept;
  // Writes the last RecordingOptions::duration and the next second to a file, which then appears in
  // RobotStatus::recording. Returns false if recording is off.
  bool save_recording() noexcept;

  // Any thread but the tick thread, because it locks and allocates.
  [[nodiscard]] RobotStatus get_status() const;
  // True in a forked child. There the runtime has no thread and no descriptor, and is only good for
  // destruction, which does not affect the parent.
  [[nodiscard]] bool is_inherited() const noexcept;

 private:
  class Implementation;
  explicit RobotRuntime(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

// Paces a control loop by absolute deadlines, and skips the ticks that it misses.
class TickTimer {
 public:
  explicit TickTimer(Duration period) : period_(period), deadline_(read_robot_clock()) {}

  void wait_for_next_tick() noexcept;
  [[nodiscard]] std::uint64_t get_skipped_tick_count() const { return skipped_tick_count_; }

 private:
  Duration period_;
  RobotTime deadline_;
  std::uint64_t skipped_tick_count_ = 0;
};

}  // namespace fleetbrain
