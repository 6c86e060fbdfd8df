#include "python_runtime.h"

#include <algorithm>
#include <cmath>

#include "interpreter_exit.h"
#include "protocol/numpy_types.h"
#include "robot/observation/image_compressor.h"
#include "robot/session/frame_tracker.h"

namespace fleetbrain {
namespace {

namespace py = pybind11;

constexpr double kMaxSeconds = 4e9;  // Any difference of two such times fits a Duration.
// Ends a deadlock in which the fallback function needs a lock of the thread that waits for it.
constexpr Duration kFallbackTimeout = 1s;
constexpr Duration kFallbackPollInterval = 100us;

// Guarded by the GIL. It is never destroyed, because a static object can finalize the interpreter.
std::set<PythonRuntime*>& get_instances() {
  static auto* instances = new std::set<PythonRuntime*>;
  return *instances;
}

Duration convert_time(double seconds, const std::string& name) {
  if (!(std::abs(seconds) <= kMaxSeconds)) {
    throw py::value_error(name + "=" + std::to_string(seconds) + ", expected a time in seconds");
  }
  return from_seconds(seconds);
}

// The session refuses a time that is stale or in the future. NaN becomes a stale time.
RobotTime convert_capture_time(std::optional<double> seconds) {
  return seconds ? RobotTime{from_seconds(std::fmin(std::fmax(*seconds, 0), kMaxSeconds))}
                 : RobotTime::max();
}

Tensor convert_tensor(const std::string& name, py::handle value) {
  if (py::isinstance<py::bytes>(value)) {
    return {name, ElementType::kOpaque, {}, value.cast<std::string>()};
  }
  const NumpyArray array(value, py::none());
  const std::string type_string = array.get_type_string();
  const auto* type = std::ranges::find(kNumpyTypes, type_string, &NumpyType::type_string);
  if (type == kNumpyTypes.end()) {
    throw py::type_error("observation \"" + name + "\" has dtype " + type_string +
                         ", expected bytes or an array of uint8, uint16, int32, int64, float32, "
                         "float64 or bool");
  }
  return {name,
          static_cast<ElementType>(type - kNumpyTypes.begin()),
          {array.get_shape().begin(), array.get_shape().end()},
          std::string(array.get_bytes())};
}

}  // namespace

PythonRuntime::PythonRuntime(RobotOptions robot_options, RuntimeOptions runtime_options,
                             py::object fallback)
    : joint_count_(robot_options.joints.size()),
      image_options_(get_image_options(runtime_options)),
      fallback_(std::move(fallback)) {
  runtime_options.fallback = fallback_.is_none() ? nullptr : static_cast<Fallback*>(this);
  runtime_options.capture_observation = [this](std::vector<Tensor>& tensors) {
    const std::lock_guard lock(observation_mutex_);
    if (new_observation_ && !*new_observation_) {
      throw std::runtime_error(new_observation_->error().message);
    }
    if (new_observation_) {
      tensors = **std::exchange(new_observation_, std::nullopt);
    }
  };
  auto runtime = RobotRuntime::start_runtime(std::move(robot_options), std::move(runtime_options));
  if (!runtime) {
    throw py::value_error(runtime.error().message);
  }
  runtime_ = *std::move(runtime);
  get_instances().insert(this);
}

PythonRuntime::~PythonRuntime() { get_instances().erase(this); }

void PythonRuntime::stop_remaining_runtimes() {
  for (PythonRuntime* instance : get_instances()) {
    instance->runtime_.reset();
  }
}

void PythonRuntime::check_process() const {
  if (runtime_ != nullptr && runtime_->is_inherited()) {
    throw std::runtime_error(runtime_->get_status().refusal);
  }
}

void PythonRuntime::wait_for_fallback() {
  if (!fallback_thread_id_ && waiting_thread_count_ == 0) {
    return;
  }
  // The waiting threads go first, so that a loop that never sleeps cannot starve them.
  const int count_increment = fallback_thread_id_ ? 1 : 0;
  const RobotTime deadline = read_robot_clock() + kFallbackTimeout;
  waiting_thread_count_ += count_increment;
  while ((fallback_thread_id_ || (count_increment == 0 && waiting_thread_count_ > 0)) &&
         fallback_thread_id_ != std::this_thread::get_id() && read_robot_clock() < deadline) {
    call_without_gil([] { std::this_thread::sleep_for(kFallbackPollInterval); });
  }
  waiting_thread_count_ -= count_increment;
  if (fallback_thread_id_) {
    throw std::runtime_error("the runtime is running its fallback function");
  }
}

RobotRuntime& PythonRuntime::get_open_runtime() {
  check_process();
  if (runtime_ == nullptr) {
    throw std::runtime_error("the runtime is closed");
  }
  return *runtime_;
}

RobotRuntime& PythonRuntime::get_runtime() {
  check_process();
  wait_for_fallback();
  return get_open_runtime();
}

void PythonRuntime::close_runtime() {
  // No other thread exists in a forked child.
  if (runtime_ != nullptr &&
      (!runtime_->is_inherited() || fallback_thread_id_ == std::this_thread::get_id())) {
    wait_for_fallback();
  }
  std::unique_ptr<RobotRuntime> runtime = std::move(runtime_);
  Result<> result;
  call_without_gil([&] { result = RobotRuntime::stop_runtime(std::move(runtime)); });
  if (!result) {
    PyErr_Format(PyExc_OSError, "%s", result.error().message.c_str());
    throw py::error_already_set();
  }
}

std::span<const double> PythonRuntime::get_values(const NumpyArray& array, const char* name) const {
  if (array.get_shape().size() != 1 || array.get_values().size() != joint_count_) {
    throw py::value_error(std::string(name) + " has shape " + array.format_shape() +
                          ", expected (" + std::to_string(joint_count_) + ",)");
  }
  return array.get_values();
}

PythonTickOutput PythonRuntime::compute_command(py::handle positions, py::handle velocities,
                                                std::optional<double> tick_time_s) {
  const auto position_array = NumpyArray::convert_to_float64(positions);
  const auto velocity_array = NumpyArray::convert_to_float64(velocities);
  const JointState state{get_values(position_array, "positions"),
                         get_values(velocity_array, "velocities")};
  RobotRuntime& runtime = get_runtime();
  const RobotTime now = read_robot_clock();
  const TickOutput output = runtime.compute_command(
      now, state, tick_time_s ? convert_time(*tick_time_s, "tick_time_s") : now.time_since_epoch());
  if (exit_exception_) {
    std::rethrow_exception(std::exchange(exit_exception_, nullptr));
  }
  if (output.command.positions.empty()) {
    throw py::value_error(runtime.get_status().refusal +
                          ", and there is no earlier position to hold");
  }
  py::dict outputs;
  for (const auto& [name, value] : output.outputs) {
    outputs[py::str(name)] = value;
  }
  return {create_numpy_array(output.command.positions),
          create_numpy_array(output.command.velocities),
          output.source,
          output.epoch.value,
          output.sequence.value,
          output.pick_state,
          output.task != nullptr ? std::optional(*output.task) : std::nullopt,
          output.stop_cause,
          std::move(outputs)};
}

std::vector<Tensor> PythonRuntime::convert_observation(const py::dict& values,
                                                       const CaptureTimes& capture_times_s) {
  const RobotTime now = read_robot_clock();
  std::vector<Tensor> tensors;
  std::size_t total_bytes = 0;
  std::size_t image_bytes = 0;
  for (const auto& [name, value] : values) {
    Tensor& tensor = tensors.emplace_back(convert_tensor(py::str(name), value));
    const auto time = capture_times_s.find(tensor.name);
    const bool is_constant = time != capture_times_s.end() && !time->second;
    if (is_image(tensor)) {
      frames_.try_emplace(tensor.name);
    }
    if (!is_constant && frames_.contains(tensor.name) && is_empty_frame(tensor)) {
      throw py::value_error("observation \"" + tensor.name + "\" is empty, expected an image");
    }
    if (time != capture_times_s.end()) {
      tensor.capture_time = convert_capture_time(time->second);
    } else if (is_image(tensor)) {
      tensor.capture_time = frames_[tensor.name].add_frame(now, value, tensor);
    } else {
      // More than for an image, because a goal can change a few times in a row.
      constexpr int kMinStreamReadingCount = 10;
      FrameRepetition& readings =
          readings_.try_emplace(tensor.name, kMinStreamReadingCount).first->second;
      readings.add_frame(now, value, tensor);
      tensor.capture_time = readings.is_stream() ? now : RobotTime::max();
      tensor.is_capture_time_estimated = true;
    }
    if (!is_compressible(image_options_, tensor)) {
      total_bytes += tensor.data.size();
    } else if (const Result<> result =
                   add_decoded_bytes(tensor, kMaxDecodedImageBytes, image_bytes);
               !result) {
      throw py::value_error(result.error().message);
    }
  }
  for (auto* records : {&frames_, &readings_}) {
    if (records->size() > kMaxTrackedNameCount) {
      std::erase_if(*records, [&](const auto& entry) { return !values.contains(entry.first); });
    }
  }
  if (total_bytes > kMaxObservationBytes) {
    throw py::value_error("the observation has " + std::to_string(total_bytes) +
                          " bytes, expected at most " + std::to_string(kMaxObservationBytes));
  }
  return tensors;
}

void PythonRuntime::set_observation(const py::dict& values, const CaptureTimes& capture_times_s) {
  check_process();
  std::set<std::string> names;
  for (const auto& [name, value] : values) {
    names.insert(py::str(name));
  }
  for (const auto& [name, seconds] : capture_times_s) {
    if (!names.contains(name)) {
      throw py::value_error("capture_times_s[\"" + name + "\"] names no tensor of the observation");
    }
  }
  std::optional<Result<std::vector<Tensor>>> observation;
  try {
    observation = convert_observation(values, capture_times_s);
    if (valid_tensor_names_.size() > kMaxTrackedNameCount) {
      valid_tensor_names_.clear();
    }
    valid_tensor_names_.merge(names);
  } catch (const py::builtin_exception& error) {
    // Tensors that were valid before show a sensor's fault, which must not end the control loop.
    if (!std::ranges::includes(valid_tensor_names_, names)) {
      throw;
    }
    observation = Error{error.what()};
  } catch (const py::error_already_set& error) {
    if (!std::ranges::includes(valid_tensor_names_, names) || !error.matches(PyExc_Exception)) {
      throw;
    }
    observation = Error{error.what()};
  }
  const std::lock_guard lock(observation_mutex_);
  new_observation_ = std::move(observation);
}

void PythonRuntime::call_fallback(const JointState& measured_state, const JointTarget& target) {
  const auto [positions, velocities] =
      call_python_function(fallback_, create_numpy_array(measured_state.positions),
                           create_numpy_array(measured_state.velocities))
          .cast<std::pair<py::object, py::object>>();
  const auto position_array = NumpyArray::convert_to_float64(positions);
  const auto velocity_array = NumpyArray::convert_to_float64(velocities);
  const JointState result{get_values(position_array, "the fallback's positions"),
                          get_values(velocity_array, "the fallback's velocities")};
  std::ranges::copy(result.positions, target.positions.begin());
  std::ranges::copy(result.velocities, target.velocities.begin());
}

// After an exception, `target` still holds the braking motion.
void PythonRuntime::compute_target(RobotTime /*now*/, const JointState& measured_state,
                                   const JointTarget& target) noexcept {
  fallback_thread_id_ = std::this_thread::get_id();
  try {
    call_fallback(measured_state, target);
  } catch (py::error_already_set& error) {
    if (!error.matches(PyExc_Exception)) {
      exit_exception_ = std::current_exception();  // Such as SystemExit from a signal handler.
    } else {
      error.discard_as_unraisable(fallback_);
    }
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_ValueError, error.what());
    PyErr_WriteUnraisable(fallback_.ptr());
  }
  fallback_thread_id_.reset();
}

}  // namespace fleetbrain
