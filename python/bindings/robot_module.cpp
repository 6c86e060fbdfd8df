// The extension module fleetbrain.robot. python/fleetbrain/robot.pyi documents it.
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "interpreter_exit.h"
#include "motion/joint_limits.h"
#include "python_runtime.h"

namespace fleetbrain {
namespace {

namespace py = pybind11;
using namespace py::literals;

Duration convert_seconds(double seconds, const char* name) {
  if (!(seconds > 0 && seconds <= 3600)) {
    throw py::value_error(std::string(name) + "=" + std::to_string(seconds) +
                          ", expected more than 0 and at most 3600");
  }
  return from_seconds(seconds);
}

// Python needs a type of its own, so that each keyword refuses the other's options.
struct PythonVideoOptions : VideoOptions {};

template <typename Options>
void bind_image_options(py::module_& module, const char* name) {
  py::class_<Options>(module, name)
      .def(py::init([](std::vector<std::string> tensor_names, int min_quality, int max_quality) {
             return Options{JpegOptions{std::move(tensor_names), min_quality, max_quality}};
           }),
           "tensor_names"_a, py::kw_only(), "min_quality"_a = Options{}.min_quality,
           "max_quality"_a = Options{}.max_quality);
}

void bind_enumerations(py::module_& module) {
  py::enum_<JointType>(module, "JointType")
      .value("REVOLUTE", JointType::kRevolute)
      .value("PRISMATIC", JointType::kPrismatic)
      .value("GRIPPER", JointType::kGripper)
      .value("CONTINUOUS", JointType::kContinuous);
  py::enum_<GripSensorType>(module, "GripSensorType")
      .value("UNDECLARED", GripSensorType::kUndeclared)
      .value("NONE", GripSensorType::kNone)
      .value("WIDTH", GripSensorType::kWidth)
      .value("HOLDING_SIGNAL", GripSensorType::kHoldingSignal);
  py::enum_<StopCause>(module, "StopCause")
      .value("NONE", StopCause::kNone)
      .value("INVALID_MEASUREMENT", StopCause::kInvalidMeasurement)
      .value("FOLLOWING_ERROR", StopCause::kFollowingError)
      .value("LOOP_STALL", StopCause::kLoopStall);
  py::enum_<CommandSource>(module, "CommandSource")
      .value("CHUNK", CommandSource::kChunk)
      .value("FALLBACK", CommandSource::kFallback);
  py::enum_<PickState>(module, "PickState")
      .value("IDLE", PickState::kIdle)
      .value("ASSIGNED", PickState::kAssigned)
      .value("PERMIT_REQUESTED", PickState::kPermitRequested)
      .value("PERMITTED", PickState::kPermitted)
      .value("GRASPING", PickState::kGrasping)
      .value("PERMIT_SPENT", PickState::kPermitSpent)
      .value("INTERRUPTED", PickState::kInterrupted);
  py::enum_<PickOutcome>(module, "PickOutcome")
      .value("PICKED", PickOutcome::kPicked)
      .value("FAILED", PickOutcome::kFailed)
      .value("UNKNOWN", PickOutcome::kUnknown);
  py::enum_<Activity>(module, "Activity")
      .value("IDLE", Activity::kIdle)
      .value("ACTIVE", Activity::kActive);
  py::enum_<ActivityMode>(module, "ActivityMode")
      .value("AUTOMATIC", ActivityMode::kAutomatic)
      .value("FORCE_IDLE", ActivityMode::kForceIdle)
      .value("FORCE_ACTIVE", ActivityMode::kForceActive);
  py::enum_<ImageEncoding>(module, "ImageEncoding")
      .value("RAW", ImageEncoding::kRaw)
      .value("JPEG", ImageEncoding::kJpeg)
      .value("KEY_FRAME", ImageEncoding::kKeyFrame)
      .value("INTER_FRAME", ImageEncoding::kInterFrame);
  py::enum_<SessionState>(module, "SessionState")
      .value("BOOTING", SessionState::kBooting)
      .value("STARTING", SessionState::kStarting)
      .value("CLOUD", SessionState::kCloud)
      .value("NO_REPLY", SessionState::kNoReply)
      .value("REFUSED", SessionState::kRefused)
      .value("FENCED", SessionState::kFenced)
      .value("TAKEN_OVER", SessionState::kTakenOver);
}

GripSensor create_grip_sensor(GripSensorType type, double resolution, double latency_s) {
  return {type, resolution, latency_s == 0 ? 0ns : convert_seconds(latency_s, "latency_s")};
}

JointSpecification create_joint(std::string name, JointType type,
                                std::optional<double> min_position,
                                std::optional<double> max_position, double max_velocity,
                                double max_acceleration, std::optional<double> max_jerk,
                                std::optional<double> max_following_error,
                                std::optional<GripSensor> grip_sensor) {
  const PositionRange unbounded;
  return {std::move(name),
          type,
          min_position.value_or(unbounded.min_position),
          max_position.value_or(unbounded.max_position),
          max_velocity,
          max_acceleration,
          max_jerk,
          max_following_error,
          grip_sensor.value_or(GripSensor{})};
}

void bind_values(py::module_& module) {
  py::class_<GripSensor>(module, "GripSensor")
      .def(py::init(&create_grip_sensor), "type"_a, py::kw_only(), "resolution"_a = 0.0,
           "latency_s"_a = 0.0)
      .def_readonly("type", &GripSensor::type)
      .def_readonly("resolution", &GripSensor::resolution)
      .def_property_readonly("latency_s",
                             [](const GripSensor& sensor) { return to_seconds(sensor.latency); });
  py::class_<JointSpecification>(module, "Joint")
      .def(py::init(&create_joint), "name"_a, "type"_a, "min_position"_a = py::none(),
           "max_position"_a = py::none(), "max_velocity"_a, "max_acceleration"_a, py::kw_only(),
           "max_jerk"_a = py::none(), "max_following_error"_a = py::none(),
           "grip_sensor"_a = py::none())
      .def_readonly("name", &JointSpecification::name)
      .def_readonly("type", &JointSpecification::type)
      .def_readonly("min_position", &JointSpecification::min_position)
      .def_readonly("max_position", &JointSpecification::max_position)
      .def_readonly("max_velocity", &JointSpecification::max_velocity)
      .def_readonly("max_acceleration", &JointSpecification::max_acceleration)
      .def_readonly("max_jerk", &JointSpecification::max_jerk)
      .def_readonly("max_following_error", &JointSpecification::max_following_error)
      .def_readonly("grip_sensor", &JointSpecification::grip_sensor);
  bind_image_options<JpegOptions>(module, "JpegOptions");
  bind_image_options<PythonVideoOptions>(module, "VideoOptions");
  py::class_<RobotTask>(module, "Task")
      .def_readonly("id", &RobotTask::id)
      .def_readonly("attempt", &RobotTask::attempt)
      .def_readonly("payload", &RobotTask::payload);
  py::class_<PythonTickOutput>(module, "TickOutput")
      .def_readonly("positions", &PythonTickOutput::positions)
      .def_readonly("velocities", &PythonTickOutput::velocities)
      .def_readonly("source", &PythonTickOutput::source)
      .def_readonly("epoch", &PythonTickOutput::epoch)
      .def_readonly("sequence", &PythonTickOutput::sequence)
      .def_readonly("pick_state", &PythonTickOutput::pick_state)
      .def_readonly("task", &PythonTickOutput::task)
      .def_readonly("stop_cause", &PythonTickOutput::stop_cause)
      .def_readonly("outputs", &PythonTickOutput::outputs);
}

NetworkInterface create_interface(std::string name, bool is_metered,
                                  std::optional<std::int64_t> budget_bytes_per_day) {
  if (budget_bytes_per_day.value_or(0) < 0) {
    throw py::value_error("budget_bytes_per_day=" + std::to_string(*budget_bytes_per_day) +
                          ", expected at least " + std::to_string(kMinBudgetBytesPerDay));
  }
  return {std::move(name), is_metered, budget_bytes_per_day};
}

void bind_interfaces(py::module_& module) {
  py::class_<NetworkInterface>(module, "NetworkInterface")
      .def(py::init(&create_interface), "name"_a, py::kw_only(), "is_metered"_a = false,
           "budget_bytes_per_day"_a = py::none())
      .def_readonly("name", &NetworkInterface::name)
      .def_readonly("is_metered", &NetworkInterface::is_metered)
      .def_readonly("budget_bytes_per_day", &NetworkInterface::budget_bytes_per_day);
  py::implicitly_convertible<py::str, NetworkInterface>();
  py::enum_<InterfaceState>(module, "InterfaceState")
      .value("ACTIVE", InterfaceState::kActive)
      .value("READY", InterfaceState::kReady)
      .value("SILENT", InterfaceState::kSilent)
      .value("EXHAUSTED", InterfaceState::kExhausted);
  py::class_<InterfaceStatus>(module, "InterfaceStatus")
      .def_readonly("name", &InterfaceStatus::name)
      .def_readonly("state", &InterfaceStatus::state)
      .def_property_readonly(
          "round_trip_s",
          [](const InterfaceStatus& status) { return to_seconds(status.round_trip); })
      .def_readonly("byte_count", &InterfaceStatus::byte_count)
      .def_readonly("remaining_budget_bytes", &InterfaceStatus::remaining_budget_bytes)
      .def_readonly("error", &InterfaceStatus::error);
}

void bind_status(py::module_& module) {
  py::class_<RobotCounters>(module, "Counters")
      .def_readonly("request_count", &RobotCounters::request_count)
      .def_readonly("accepted_chunk_count", &RobotCounters::accepted_chunk_count)
      .def_readonly("late_chunk_count", &RobotCounters::late_chunk_count)
      .def_readonly("fenced_chunk_count", &RobotCounters::fenced_chunk_count)
      .def_readonly("dropped_chunk_count", &RobotCounters::dropped_chunk_count)
      .def_readonly("invalid_chunk_count", &RobotCounters::invalid_chunk_count)
      .def_readonly("go_local_count", &RobotCounters::go_local_count)
      .def_readonly("owner_change_count", &RobotCounters::owner_change_count)
      .def_readonly("interface_change_count", &RobotCounters::interface_change_count)
      .def_readonly("rejected_packet_count", &RobotCounters::rejected_packet_count)
      .def_readonly("saved_outcome_count", &RobotCounters::saved_outcome_count)
      .def_readonly("invalid_measurement_count", &RobotCounters::invalid_measurement_count)
      .def_readonly("following_error_count", &RobotCounters::following_error_count)
      .def_readonly("loop_stall_count", &RobotCounters::loop_stall_count);
  using Status = const RobotStatus&;
  py::class_<RobotStatus>(module, "Status")
      .def_readonly("state", &RobotStatus::state)
      // The text can be cut inside a character.
      .def_property_readonly("refusal",
                             [](Status status) {
                               return py::bytes(status.refusal).attr("decode")("utf-8", "replace");
                             })
      .def_property_readonly("boot_count", [](Status status) { return status.boot_count.value; })
      .def_property_readonly("epoch", [](Status status) { return status.epoch.value; })
      .def_property_readonly("owner_id", [](Status status) { return status.owner_id.value; })
      .def_property_readonly("standby_epoch",
                             [](Status status) { return status.standby_epoch.value; })
      .def_property_readonly("standby_id", [](Status status) { return status.standby_id.value; })
      .def_property_readonly("delay_s", [](Status status) { return to_seconds(status.delay); })
      .def_property_readonly("period_s", [](Status status) { return to_seconds(status.period); })
      .def_readonly("activity", &RobotStatus::activity)
      .def_readonly("observation_budget_bytes", &RobotStatus::observation_budget_bytes)
      .def_readonly("observation_bytes", &RobotStatus::observation_bytes)
      .def_readonly("jpeg_quality", &RobotStatus::jpeg_quality)
      .def_readonly("image_encoding", &RobotStatus::image_encoding)
      .def_readonly("tick_count", &RobotStatus::tick_count)
      .def_readonly("fallback_tick_count", &RobotStatus::fallback_tick_count)
      .def_readonly("unsaved_outcome_count", &RobotStatus::unsaved_outcome_count)
      .def_readonly("has_journal_failed", &RobotStatus::has_journal_failed)
      .def_readonly("recording", &RobotStatus::recording)
      .def_readonly("interfaces", &RobotStatus::interfaces)
      .def_readonly("counters", &RobotStatus::counters);
}

std::unique_ptr<PythonRuntime> create_runtime(
    std::vector<JointSpecification> joints, std::filesystem::path credentials_path,
    std::filesystem::path journal_path, double tick_period_s, double rate_hz, double horizon_s,
    std::string access_point, py::object fallback, double min_approach_opening, int dscp,
    std::size_t observation_bytes, std::optional<std::size_t> min_observation_bytes,
    std::optional<JpegOptions> jpeg, std::optional<PythonVideoOptions> video,
    std::optional<RecordingOptions> recording, std::vector<std::string> labels,
    bool grippers_share_item, std::vector<NetworkInterface> interfaces) {
  return std::make_unique<PythonRuntime>(
      RobotOptions{std::move(joints), convert_seconds(tick_period_s, "tick_period_s"), rate_hz,
                   convert_seconds(horizon_s, "horizon_s"), std::move(access_point),
                   min_approach_opening, /*is_simulated=*/false, observation_bytes,
                   min_observation_bytes, std::move(labels), grippers_share_item,
                   std::move(interfaces)},
      RuntimeOptions{.credentials_path = std::move(credentials_path),
                     .journal_path = std::move(journal_path),
                     .dscp = dscp,
                     .jpeg = std::move(jpeg).value_or(JpegOptions{}),
                     .video = std::move(video).value_or(PythonVideoOptions{}),
                     .recording = std::move(recording).value_or(RecordingOptions{})},
      std::move(fallback));
}

// Makes a function of RobotRuntime a method of PythonRuntime.
template <typename Value, typename... Arguments>
auto forward_method(Value (RobotRuntime::*method)(Arguments...) noexcept,
                    RobotRuntime& (PythonRuntime::*get_runtime)() = &PythonRuntime::get_runtime) {
  return [method, get_runtime](PythonRuntime& self, Arguments... arguments) {
    return ((self.*get_runtime)().*method)(arguments...);
  };
}

// Makes report_outcome or settle_attempt a method of PythonRuntime.
auto forward_outcome(bool (RobotRuntime::*method)(PickOutcome, const OutcomeDetails&) noexcept) {
  // The import would take milliseconds in a tick.
  return [method, encode_json = py::object(py::module_::import("json").attr("dumps"))](
             PythonRuntime& self, PickOutcome outcome, const std::string& reason,
             const py::object& result) {
    const std::string json =
        result.is_none() ? ""
                         : encode_json(result, "allow_nan"_a = false, "ensure_ascii"_a = false,
                                       "separators"_a = py::make_tuple(",", ":"))
                               .cast<std::string>();
    const OutcomeDetails details{reason, json};
    if (!details.is_valid()) {
      throw py::value_error("reason has " + std::to_string(reason.size()) + " bytes and result " +
                            std::to_string(json.size()) + ", expected at most " +
                            std::to_string(kMaxOutcomeReasonBytes) + " and " +
                            std::to_string(kMaxOutcomeResultBytes));
    }
    return (self.get_runtime().*method)(outcome, details);
  };
}

void set_holding_signal(PythonRuntime& runtime, std::size_t joint_index, bool is_holding) {
  if (!runtime.get_runtime().set_holding_signal(joint_index, is_holding)) {
    throw py::value_error("joint_index=" + std::to_string(joint_index) +
                          ", expected a gripper whose grip_sensor has the type HOLDING_SIGNAL");
  }
}

// Returns nullptr until __init__ has succeeded.
PythonRuntime* find_runtime(PyObject* self) {
  auto* instance = reinterpret_cast<py::detail::instance*>(self);
  if (!instance->simple_layout && instance->nonsimple.status == nullptr) {
    return nullptr;
  }
  const auto value =
      instance->get_value_and_holder(py::detail::get_type_info(typeid(PythonRuntime)));
  return value.holder_constructed() ? value.value_ptr<PythonRuntime>() : nullptr;
}

// A fallback that is a method of the runtime's owner forms a reference cycle.
void enable_garbage_collection(PyHeapTypeObject* heap_type) {
  PyTypeObject& type = heap_type->ht_type;
  type.tp_flags |= Py_TPFLAGS_HAVE_GC;
  type.tp_traverse = [](PyObject* self, visitproc visit, void* arg) {
    Py_VISIT(Py_TYPE(self));
    if (PythonRuntime* runtime = find_runtime(self)) {
      Py_VISIT(runtime->get_fallback().ptr());
    }
    return 0;
  };
  type.tp_clear = [](PyObject* self) {
    if (PythonRuntime* runtime = find_runtime(self)) {
      runtime->get_fallback() = py::none();
    }
    return 0;
  };
  // pybind11 2.10 leaves the object tracked while its destructor runs Python code.
  type.tp_dealloc = [](PyObject* self) {
    PyObject_GC_UnTrack(self);
    py::detail::pybind11_object_dealloc(self);
  };
}

void bind_recording(py::module_& module) {
  const RecordingOptions defaults;
  py::class_<RecordingOptions>(module, "RecordingOptions")
      .def(py::init([](std::filesystem::path directory, double duration_s, bool records_picks,
                       std::size_t max_buffer_bytes, std::uint64_t max_directory_bytes,
                       std::uint64_t min_free_bytes) {
             return RecordingOptions{
                 std::move(directory), convert_seconds(duration_s, "duration_s"),
                 records_picks,        max_buffer_bytes,
                 max_directory_bytes,  min_free_bytes};
           }),
           "directory"_a, py::kw_only(), "duration_s"_a = to_seconds(defaults.duration),
           "records_picks"_a = false, "max_buffer_bytes"_a = defaults.max_buffer_bytes,
           "max_directory_bytes"_a = defaults.max_directory_bytes,
           "min_free_bytes"_a = defaults.min_free_bytes);
  py::class_<RecordingStatus>(module, "RecordingStatus")
      .def_readonly("written_file_count", &RecordingStatus::written_file_count)
      .def_readonly("failed_file_count", &RecordingStatus::failed_file_count)
      .def_readonly("deleted_file_count", &RecordingStatus::deleted_file_count)
      .def_readonly("dropped_message_count", &RecordingStatus::dropped_message_count)
      .def_property_readonly(
          "newest_path",
          [](const RecordingStatus& status) {
            return status.newest_path.empty() ? std::nullopt : std::optional(status.newest_path);
          })
      .def_property_readonly("error", [](const RecordingStatus& status) {
        return py::bytes(status.error).attr("decode")("utf-8", "replace");
      });
}

void bind_runtime(py::module_& module) {
  constexpr auto kAnyThread = &PythonRuntime::get_open_runtime;
  const RobotOptions defaults;
  if (Py_AtExit(&PythonRuntime::stop_remaining_runtimes) != 0) {
    throw py::import_error("Py_AtExit failed: the interpreter has too many exit functions");
  }
  py::class_<PythonRuntime>(module, "RobotRuntime",
                            py::custom_type_setup(enable_garbage_collection))
      .def(py::init(&create_runtime), "joints"_a, "credentials_path"_a, "journal_path"_a,
           py::kw_only(), "tick_period_s"_a = to_seconds(defaults.tick_period),
           "rate_hz"_a = defaults.rate_hz, "horizon_s"_a = to_seconds(defaults.horizon),
           "access_point"_a = "", "fallback"_a = py::none(),
           "min_approach_opening"_a = defaults.min_approach_opening, "dscp"_a = 0,
           "observation_bytes"_a = 0, "min_observation_bytes"_a = py::none(), "jpeg"_a = py::none(),
           "video"_a = py::none(), "recording"_a = py::none(),
           "labels"_a = std::vector<std::string>(), "grippers_share_item"_a = false,
           "interfaces"_a = py::tuple())
      .def("compute_command", &PythonRuntime::compute_command, "positions"_a, "velocities"_a,
           "tick_time_s"_a = py::none())
      .def("set_observation", &PythonRuntime::set_observation, "tensors"_a,
           "capture_times_s"_a = CaptureTimes{})
      .def_static("read_clock", [] { return to_seconds(read_boot_clock()); })
      .def("reset_motion", forward_method(&RobotRuntime::reset_motion))
      .def("set_holding_signal", &set_holding_signal, "joint_index"_a, "is_holding"_a)
      .def("request_permit", forward_method(&RobotRuntime::request_permit))
      .def("use_permit",
           [](PythonRuntime& self) { return self.get_runtime().use_permit(read_robot_clock()); })
      .def("report_outcome", forward_outcome(&RobotRuntime::report_outcome), "outcome"_a,
           py::kw_only(), "reason"_a = "", "result"_a = py::none())
      .def("settle_attempt", forward_outcome(&RobotRuntime::settle_attempt), "outcome"_a,
           py::kw_only(), "reason"_a = "", "result"_a = py::none())
      .def("notify_scene_change", forward_method(&RobotRuntime::notify_scene_change, kAnyThread))
      .def("set_accepting_tasks", forward_method(&RobotRuntime::set_accepting_tasks, kAnyThread),
           "is_accepting"_a)
      .def("set_activity_mode", forward_method(&RobotRuntime::set_activity_mode, kAnyThread),
           "mode"_a)
      .def("save_recording", forward_method(&RobotRuntime::save_recording, kAnyThread))
      .def("get_status", [](PythonRuntime& self) { return self.get_open_runtime().get_status(); })
      .def("close", &PythonRuntime::close_runtime)
      .def("__enter__", [](py::object self) { return self; })
      .def("__exit__", [](PythonRuntime& self, const py::args&) { self.close_runtime(); });
  py::class_<TickTimer>(module, "TickTimer")
      .def(py::init([](double period_s) {
             return TickTimer(std::max<Duration>(convert_seconds(period_s, "period_s"), 1ns));
           }),
           "period_s"_a)
      .def("wait_for_next_tick",
           [](TickTimer& self) { call_without_gil([&] { self.wait_for_next_tick(); }); })
      .def_property_readonly("skipped_tick_count", &TickTimer::get_skipped_tick_count);
}

}  // namespace
}  // namespace fleetbrain

PYBIND11_MODULE(robot, module) {
  module.doc() = "Connects a Python control loop to a fleetbrain cluster.";
  fleetbrain::bind_enumerations(module);
  fleetbrain::bind_values(module);
  fleetbrain::bind_interfaces(module);
  fleetbrain::bind_status(module);
  fleetbrain::bind_recording(module);
  fleetbrain::bind_runtime(module);
}
