#include <net/if.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "fleetbrain/robot_types.h"
#include "motion/joint_limits.h"
#include "support/common/check.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxAccessPointBytes = 64;
constexpr Duration kMinTickPeriod = 50us;
constexpr Duration kMaxHorizon = 1min;
constexpr Duration kMaxGripSensorLatency = 5s;

std::string format_milliseconds(Duration duration) {
  return std::to_string(to_milliseconds(duration)) + " ms";
}

Result<> validate_grip_sensor(const JointSpecification& joint) {
  const GripSensor& sensor = joint.grip_sensor;
  const std::string prefix = "joint \"" + joint.name + "\": grip_sensor";
  if (sensor == GripSensor{}) {
    return {};
  }
  if (joint.type != JointType::kGripper) {
    return Error{prefix + " is set, but the joint is not a gripper"};
  }
  if (sensor.type != GripSensorType::kWidth && sensor.type != GripSensorType::kHoldingSignal &&
      sensor != GripSensor{sensor.type}) {
    return Error{
        prefix +
        " has a resolution or latency, but its type is neither a width nor a holding signal"};
  }
  if (const double max_resolution = (joint.max_position - joint.min_position) / 2;
      !(sensor.resolution >= 0 && sensor.resolution < max_resolution)) {
    return Error{prefix + ".resolution=" + std::to_string(sensor.resolution) +
                 ", expected metres from 0 to below half the range, " +
                 std::to_string(max_resolution)};
  }
  if (sensor.latency < 0ns || sensor.latency > kMaxGripSensorLatency) {
    return Error{prefix + ".latency=" + format_milliseconds(sensor.latency) +
                 ", expected from 0 to " + format_milliseconds(kMaxGripSensorLatency)};
  }
  return {};
}

Result<> validate_joint(const JointSpecification& joint) {
  const auto make_error = [&](const char* field, double value, const std::string& expected) {
    return Error{"joint \"" + joint.name + "\": " + field + "=" + std::to_string(value) +
                 ", expected a finite value above " + expected};
  };
  const bool is_unbounded =
      joint.type == JointType::kContinuous && get_position_range(joint) == PositionRange{};
  if (!is_unbounded && (!std::isfinite(joint.min_position) || !std::isfinite(joint.max_position) ||
                        joint.max_position <= joint.min_position)) {
    return make_error("max_position", joint.max_position,
                      "a finite min_position=" + std::to_string(joint.min_position));
  }
  if (!std::isfinite(joint.max_velocity) || joint.max_velocity <= 0) {
    return make_error("max_velocity", joint.max_velocity, "0");
  }
  if (!std::isfinite(joint.max_acceleration) || joint.max_acceleration <= 0) {
    return make_error("max_acceleration", joint.max_acceleration, "0");
  }
  if (joint.max_jerk && (!std::isfinite(*joint.max_jerk) || *joint.max_jerk <= 0)) {
    return make_error("max_jerk", *joint.max_jerk, "0");
  }
  if (joint.max_following_error && !(*joint.max_following_error > 0)) {
    return make_error("max_following_error", *joint.max_following_error, "0, or infinity");
  }
  if (joint.type == JointType::kGripper && (joint.max_jerk || joint.max_following_error)) {
    return Error{"joint \"" + joint.name +
                 "\": a gripper takes neither max_jerk nor max_following_error"};
  }
  return validate_grip_sensor(joint);
}

// The rules of Linux, limited to printable ASCII. Digits and dots alone are an address or an index.
bool is_interface_name(std::string_view name) {
  return !name.empty() && name.size() < IFNAMSIZ &&
         name.find_first_not_of("0123456789.") != std::string_view::npos &&
         std::ranges::all_of(name, [](char character) {
           return character > ' ' && character <= '~' && character != '/' && character != ':';
         });
}

Result<> validate_interfaces(const std::vector<NetworkInterface>& interfaces) {
  if (interfaces.size() > kMaxInterfaceCount) {
    return Error{"interfaces has " + std::to_string(interfaces.size()) +
                 " entries, expected at most " + std::to_string(kMaxInterfaceCount)};
  }
  for (const NetworkInterface& interface : interfaces) {
    const std::string prefix = "interface \"" + interface.name + "\"";
    if (!is_interface_name(interface.name)) {
      return Error{prefix + ": expected the name of a network device, such as wlan0: 1 to " +
                   std::to_string(IFNAMSIZ - 1) + " ASCII characters without spaces, '/' and ':'"};
    }
    if (std::ranges::count(interfaces, interface.name, &NetworkInterface::name) > 1) {
      return Error{prefix + " is listed twice"};
    }
    if (interface.budget_bytes_per_day && !interface.is_metered) {
      return Error{prefix + " has budget_bytes_per_day, but is_metered is false"};
    }
    if (interface.budget_bytes_per_day.value_or(kMinBudgetBytesPerDay) < kMinBudgetBytesPerDay) {
      return Error{prefix + ": budget_bytes_per_day=" +
                   std::to_string(*interface.budget_bytes_per_day) + ", expected at least " +
                   std::to_string(kMinBudgetBytesPerDay) + " bytes, or no value for no limit"};
    }
  }
  return {};
}

}  // namespace

Result<> validate_robot_options(const RobotOptions& options) {
  if (options.joints.empty()) {
    return Error{"joints is empty"};
  }
  std::set<std::string_view> names;
  for (const JointSpecification& joint : options.joints) {
    if (joint.name.empty() || !names.insert(joint.name).second) {
      return Error{"joint name \"" + joint.name + "\" is empty or not unique"};
    }
    RETURN_IF_ERROR(validate_joint(joint));
  }
  if (options.tick_period < kMinTickPeriod) {
    return Error{"tick_period=" + format_milliseconds(options.tick_period) +
                 ", expected at least " + format_milliseconds(kMinTickPeriod)};
  }
  if (options.horizon <= options.tick_period || options.horizon > kMaxHorizon) {
    return Error{"horizon=" + format_milliseconds(options.horizon) +
                 ", expected more than tick_period=" + format_milliseconds(options.tick_period) +
                 " and at most " + format_milliseconds(kMaxHorizon)};
  }
  const double period = 1 / options.rate_hz;
  if (!(period >= to_seconds(options.tick_period) && period < to_seconds(options.horizon))) {
    return Error{
        "rate_hz=" + std::to_string(options.rate_hz) +
        ", expected a period from tick_period=" + format_milliseconds(options.tick_period) +
        " to below horizon=" + format_milliseconds(options.horizon)};
  }
  if (!(options.min_approach_opening >= 0 && options.min_approach_opening <= 1)) {
    return Error{"min_approach_opening=" + std::to_string(options.min_approach_opening) +
                 ", expected a fraction from 0 to 1"};
  }
  if (const std::size_t min_bytes = options.min_observation_bytes.value_or(0);
      min_bytes > options.observation_bytes) {
    return Error{
        "min_observation_bytes=" + std::to_string(min_bytes) +
        ", expected at most observation_bytes=" + std::to_string(options.observation_bytes)};
  }
  const Result<std::string> labels = make_label_set(options.labels);
  RETURN_IF_ERROR(labels);
  if (options.access_point.size() > kMaxAccessPointBytes) {
    return Error{"access_point has " + std::to_string(options.access_point.size()) +
                 " bytes, expected at most " + std::to_string(kMaxAccessPointBytes)};
  }
  return validate_interfaces(options.interfaces);
}

}  // namespace fleetbrain
