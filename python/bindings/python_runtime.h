#pragma once

#include <pybind11/pybind11.h>

#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "fleetbrain/robot.h"
#include "frame_repetition.h"
#include "numpy_array.h"

namespace fleetbrain {

// A TickOutput that owns its data.
struct PythonTickOutput {
  pybind11::object positions;
  pybind11::object velocities;
  CommandSource source = CommandSource::kFallback;
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
  PickState pick_state = PickState::kIdle;
  std::optional<RobotTask> task;
  StopCause stop_cause = StopCause::kNone;
  pybind11::dict outputs;
};

// Seconds of the robot's clock by tensor name; std::nullopt for a tensor that does not age.
using CaptureTimes = std::map<std::string, std::optional<double>>;

// A RobotRuntime for Python; see python/fleetbrain/robot.pyi. Every function requires the GIL,
// which makes its callers one tick thread. The session thread never takes the GIL.
class PythonRuntime final : private Fallback {
 public:
  PythonRuntime(RobotOptions robot_options, RuntimeOptions runtime_options,
                pybind11::object fallback);
  ~PythonRuntime() override;

  // For Py_AtExit: stops the runtimes that the interpreter has not destroyed, such as those of
  // daemon threads. It needs no GIL, because no other thread can take the GIL any more.
  static void stop_remaining_runtimes();
  // For the garbage collector.
  pybind11::object& get_fallback() { return fallback_; }

  PythonTickOutput compute_command(pybind11::handle positions, pybind11::handle velocities,
                                   std::optional<double> tick_time_s);
  void set_observation(const pybind11::dict& values, const CaptureTimes& capture_times_s);
  // For the functions that any thread may call. Raises RuntimeError after close_runtime, and in a
  // forked child.
  RobotRuntime& get_open_runtime();
  // For the tick thread's functions. Also raises RuntimeError inside the fallback function. Another
  // thread waits until that function has returned.
  RobotRuntime& get_runtime();
  // Raises OSError if an outcome is lost.
  void close_runtime();

 private:
  void compute_target(RobotTime now, const JointState& measured_state,
                      const JointTarget& target) noexcept override;
  void check_process() const;
  void wait_for_fallback();
  std::vector<Tensor> convert_observation(const pybind11::dict& values,
                                          const CaptureTimes& capture_times_s);
  void call_fallback(const JointState& measured_state, const JointTarget& target);
  [[nodiscard]] std::span<const double> get_values(const NumpyArray& array, const char* name) const;

  std::size_t joint_count_;
  JpegOptions image_options_;
  pybind11::object fallback_;
  std::optional<std::thread::id> fallback_thread_id_;  // While the fallback function runs.
  int waiting_thread_count_ = 0;                       // Of those that found it running.
  std::exception_ptr exit_exception_;                  // compute_command raises it after the tick.
  std::map<std::string, FrameRepetition> frames_;      // Of every tensor that has been an image.
  std::map<std::string, FrameRepetition> readings_;    // Of the tensors that are no images.
  std::set<std::string> valid_tensor_names_;           // Of the valid observations.
  std::mutex observation_mutex_;
  std::optional<Result<std::vector<Tensor>>> new_observation_;
  std::unique_ptr<RobotRuntime> runtime_;  // Last, because its thread reads the members above.
};

}  // namespace fleetbrain
