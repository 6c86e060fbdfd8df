#include "robot/control/measurement_monitor.h"

#include <algorithm>
#include <cmath>

#include "motion/joint_limits.h"
#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

// Larger values are a driver's error codes, such as DBL_MAX, and overflow a request's floats.
constexpr double kMaxMagnitude = 1e9;
// The default following-error limit is the sum of two distances: that by which a servo with this
// lag trails the command, and that of this time at max_velocity, for load, backlash and noise.
constexpr double kServoLagSeconds = 0.05;
constexpr double kSteadyErrorSeconds = 0.05;
// Replaces kSteadyErrorSeconds for a blocked joint. After kProbeDuration one retry has the full
// limit, which a joint with backlash or stiction can need in order to start.
constexpr double kProbeErrorSeconds = 0.005;
constexpr Duration kProbeDuration = 5s;
// A joint is blocked once it has run below this fraction of its commanded velocity for longer than
// kServoLagSeconds. For the same time after that, a speed above the plan's is a following error.
constexpr double kBlockedVelocityFraction = 0.25;
// Fractions of max_velocity: of a command at rest, and of a measured velocity's noise.
constexpr double kMinCommandedVelocityFraction = 0.02;
constexpr double kVelocityNoiseFraction = 0.05;
// Two following errors that differ by less than this fraction count as the same offset.
constexpr double kOffsetTolerance = 0.5;
// An offset or a sag returns within this time of a restart.
constexpr double kOffsetReturnSeconds = 2;
// In radians. A joint that rests at a limit can be measured this far beyond it.
constexpr double kRangeTolerance = 0.01;
// Replaces it in a range of a turn or more. Every angle has an equivalent in such a range, so only
// a distance that exceeds any overtravel shows that the encoder has wrapped.
constexpr double kMaxOvertravel = kFullTurn / 8;

bool is_valid(double value) { return std::abs(value) < kMaxMagnitude; }

// False for NaN.
bool is_outside_range(const PositionRange& range, double angle) {
  const double tolerance =
      range.max_position - range.min_position < kFullTurn ? kRangeTolerance : kMaxOvertravel;
  return angle < range.min_position - tolerance || angle > range.max_position + tolerance;
}

// Returns the position of a continuous joint that can have moved any distance since
// `previous_angle`, which is NaN before the first measurement.
double find_start_angle(const PositionRange& range, double angle, double previous_angle) {
  // An angle beyond one turn is from an encoder that has counted the turns itself.
  if (std::abs(angle) > kFullTurn) {
    return angle;
  }
  angle = is_valid(previous_angle) ? unwrap_angle(angle, previous_angle) : angle;
  if (!is_outside_range(range, angle) || is_outside_range(range, previous_angle)) {
    return angle;
  }
  // The fewest turns that reach the range, or else come nearest to it.
  const double margin = std::min(range.max_position - range.min_position, kFullTurn) / 2;
  return unwrap_angle(angle, angle > range.max_position ? range.max_position - margin
                                                        : range.min_position + margin);
}

}  // namespace

MeasurementMonitor::MeasurementMonitor(std::span<const JointSpecification> joints)
    : joints_(joints),
      values_(3 * joints.size()),
      blocked_positions_(joints.size()),
      probe_offsets_(joints.size()),
      blockages_(joints.size()),
      restarts_(joints.size()) {
  std::fill_n(values_.begin(), joints.size(), std::numeric_limits<double>::quiet_NaN());
}

TICK_CODE std::optional<std::size_t> MeasurementMonitor::add_measurement(const JointState& state,
                                                                         bool is_restart) noexcept {
  const std::size_t joint_count = joints_.size();
  std::size_t invalid_index = joint_count;
  for (std::size_t index = 0; index < joint_count; ++index) {
    const double position = state.positions[index];
    double& stored_position = values_[index];
    if (is_valid(position)) {
      if (joints_[index].type != JointType::kContinuous) {
        stored_position = position;
      } else if (is_restart) {
        stored_position =
            find_start_angle(get_position_range(joints_[index]), position, stored_position);
      } else {
        stored_position = unwrap_angle(position, stored_position);
      }
    }
    const bool is_joint_valid = is_valid(position) && is_valid(state.velocities[index]);
    values_[joint_count + index] = is_joint_valid ? state.velocities[index] : 0;
    invalid_index = is_joint_valid ? invalid_index : index;
  }
  return invalid_index < joint_count ? std::optional(invalid_index) : std::nullopt;
}

bool MeasurementMonitor::has_positions() const noexcept {
  return std::ranges::all_of(get_state().positions, is_valid);
}

void MeasurementMonitor::start_probing() noexcept {
  std::ranges::copy(get_state().positions, blocked_positions_.begin());
  if (remaining_probe_time_ == 0ns) {
    remaining_probe_time_ = kProbeDuration;
  }
  for (BlockageRecord& record : blockages_) {
    record = {.is_retry = record.blocked_seconds > 0 || record.is_retry};
  }
}

double MeasurementMonitor::choose_restart_position(std::size_t index,
                                                   double commanded_position) noexcept {
  RestartRecord& record = restarts_[index];
  const double measured_position = values_[index];
  const auto has_same_error = [&](double position) {
    return std::abs(measured_position - position - record.error) <
           kOffsetTolerance * std::abs(record.error);
  };
  // A sensor's offset and a load's sag move with the command, so each restart would add them again.
  const bool is_offset = has_same_error(record.position) && has_same_error(commanded_position);
  const PositionRange range = get_position_range(joints_[index]);
  if (is_offset) {
    record.position = commanded_position;
  } else {
    record = {std::clamp(measured_position, std::min(range.min_position, commanded_position),
                         std::max(range.max_position, commanded_position)),
              measured_position - commanded_position};
  }
  probe_offsets_[index] = std::abs(measured_position - record.position);
  return record.position;
}

// The error was no offset if the joint follows its command to another position, or for some time.
TICK_INLINE void MeasurementMonitor::expire_restart_record(std::size_t index,
                                                           double commanded_position,
                                                           double step) noexcept {
  RestartRecord& record = restarts_[index];
  const double position = values_[index];
  if (record.error == 0 || (position - commanded_position) / record.error >= kOffsetTolerance) {
    return;
  }
  record.following_seconds += step;
  if (record.following_seconds > kOffsetReturnSeconds ||
      std::abs(position - record.position) > kOffsetTolerance * std::abs(record.error)) {
    record = {};
  }
}

TICK_INLINE bool MeasurementMonitor::detect_release(std::size_t index, double commanded_velocity,
                                                    double excess_error, double step) noexcept {
  const double max_velocity = joints_[index].max_velocity;
  const double commanded_speed = std::abs(commanded_velocity);
  BlockageRecord& record = blockages_[index];
  if (commanded_speed < kMinCommandedVelocityFraction * max_velocity) {
    record = {.is_retry = record.is_retry};
    return false;
  }
  const std::int8_t direction = commanded_velocity > 0 ? 1 : -1;
  const double speed = direction * values_[joints_.size() + index];
  if (speed < kBlockedVelocityFraction * commanded_speed) {
    // A joint with stiction starts late and with a jump, which is no blockage.
    if (record.direction == direction || record.is_retry) {
      record.blocked_seconds += static_cast<float>(step);
    }
    return false;
  }
  const double remaining_seconds = record.blocked_seconds > kServoLagSeconds
                                       ? kServoLagSeconds
                                       : std::max(record.remaining_release_seconds - step, 0.0);
  record = {.direction = direction,
            .remaining_release_seconds = static_cast<float>(remaining_seconds)};
  const double lagging_speed = values_[2 * joints_.size() + index] * (1 / kServoLagSeconds);
  return remaining_seconds > 0 && excess_error > 0 &&
         speed > std::max(commanded_speed, lagging_speed) + kVelocityNoiseFraction * max_velocity;
}

TICK_CODE std::optional<std::size_t> MeasurementMonitor::find_following_error(
    const JointState& command, Duration step_duration) noexcept {
  const double step = to_seconds(step_duration);
  const double decay = kServoLagSeconds / (kServoLagSeconds + step);
  const std::size_t joint_count = joints_.size();
  remaining_probe_time_ = std::max(remaining_probe_time_ - step_duration, 0ns);
  std::size_t error_index = joint_count;
  for (std::size_t index = 0; index < joint_count; ++index) {
    const JointSpecification& joint = joints_[index];
    if (joint.type == JointType::kGripper) {  // It applies its force through this very error.
      continue;
    }
    expire_restart_record(index, command.positions[index], step);
    double& lag_distance = values_[2 * joint_count + index];
    // The lower bound keeps the decay out of the subnormal numbers, which are slow.
    lag_distance =
        std::max(lag_distance * decay + std::abs(command.velocities[index]) * step, 1e-12);
    double steady_error = kSteadyErrorSeconds * joint.max_velocity;
    if (remaining_probe_time_ > 0ns) [[unlikely]] {
      const double probe_error = kProbeErrorSeconds * joint.max_velocity;
      if (std::abs(values_[index] - blocked_positions_[index]) <= probe_error) {
        steady_error = std::min(steady_error, probe_error + probe_offsets_[index]);
      } else {
        blocked_positions_[index] = std::numeric_limits<double>::quiet_NaN();
      }
    }
    const double limit = joint.max_following_error.value_or(steady_error + lag_distance);
    const double error = std::abs(command.positions[index] - values_[index]);
    if ((!joint.max_following_error &&
         detect_release(index, command.velocities[index], error - lag_distance, step)) ||
        error > limit) {
      error_index = index;
    }
  }
  return error_index < joint_count ? std::optional(error_index) : std::nullopt;
}

}  // namespace fleetbrain
