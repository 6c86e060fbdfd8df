#include "python_runtime.h"

#include <algorithm>

#include "common/numpy_types.h"

namespace fleetbrain {
namespace {

namespace py = pybind11;

constexpr std::size_t kMaxObservationBytes = 1 << 20;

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
    : joint_count_(robot_options.joints.size()), fallback_(std::move(fallback)) {
  runtime_options.fallback = fallback_.is_none() ? nullptr : static_cast<Fallback*>(this);
  runtime_options.capture_observation = [this](std::vector<Tensor>& tensors) {
    const std::lock_guard lock(observation_mutex_);
    if (new_observation_) {
      tensors = *std::exchange(new_observation_, std::nullopt);
    }
  };
  auto runtime = RobotRuntime::start_runtime(std::move(robot_options), std::move(runtime_options));
  if (!runtime) {
    throw py::value_error(runtime.error().message);
  }
  runtime_ = *std::move(runtime);
}

RobotRuntime& PythonRuntime::get_runtime() {
  if (runtime_ == nullptr || is_in_fallback_) {
    throw std::runtime_error(is_in_fallback_ ? "the runtime is running its fallback function"
                                             : "the runtime is closed");
  }
  return *runtime_;
}

void PythonRuntime::close_runtime() {
  if (runtime_ != nullptr) {
    get_runtime();
    std::unique_ptr<RobotRuntime> runtime = std::move(runtime_);
    const py::gil_scoped_release release;  // The destructor waits for the disk.
    runtime.reset();
  }
}

std::span<const double> PythonRuntime::get_values(const NumpyArray& array, const char* name) const {
  if (array.get_shape().size() != 1 || array.get_values().size() != joint_count_) {
    throw py::value_error(std::string(name) + " has shape " + array.format_shape() +
                          ", expected (" + std::to_string(joint_count_) + ",)");
  }
  return array.get_values();
}

PythonTickOutput PythonRuntime::compute_command(py::handle positions, py::handle velocities) {
  const auto position_array = NumpyArray::convert_to_float64(positions);
  const auto velocity_array = NumpyArray::convert_to_float64(velocities);
  const JointState state{get_values(position_array, "positions"),
                         get_values(velocity_array, "velocities")};
  const TickOutput output = get_runtime().compute_command(read_robot_clock(), state);
  return {create_numpy_array(output.command.positions),
          create_numpy_array(output.command.velocities),
          output.source,
          output.epoch.value,
          output.sequence.value,
          output.pick_state,
          output.task != nullptr ? std::optional(*output.task) : std::nullopt};
}

void PythonRuntime::set_observation(const py::dict& values) {
  std::vector<Tensor> tensors;
  std::size_t total_bytes = 0;
  for (const auto& [name, value] : values) {
    total_bytes += tensors.emplace_back(convert_tensor(py::str(name), value)).data.size();
  }
  if (total_bytes > kMaxObservationBytes) {
    throw py::value_error("the observation has " + std::to_string(total_bytes) +
                          " bytes, expected at most " + std::to_string(kMaxObservationBytes));
  }
  const std::lock_guard lock(observation_mutex_);
  new_observation_ = std::move(tensors);
}

void PythonRuntime::call_fallback(const JointState& measured_state, const JointTarget& target) {
  const auto [positions, velocities] = fallback_(create_numpy_array(measured_state.positions),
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
  is_in_fallback_ = true;
  try {
    call_fallback(measured_state, target);
  } catch (py::error_already_set& error) {
    if (error.matches(PyExc_KeyboardInterrupt)) {
      PyErr_SetInterrupt();  // Raises it again in the control loop.
    } else {
      error.discard_as_unraisable(fallback_);
    }
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_ValueError, error.what());
    PyErr_WriteUnraisable(fallback_.ptr());
  }
  is_in_fallback_ = false;
}

}  // namespace fleetbrain
