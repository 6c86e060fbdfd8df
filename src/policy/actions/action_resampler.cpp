#include "policy/actions/action_resampler.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "motion/joint_limits.h"
#include "motion/motion_plan.h"
#include "policy/actions/reference_tracker.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Short enough to resolve a gripper's stroke, which takes about 100 ms to reach its speed.
constexpr Duration kWaypointStep = 25ms;
// A difference between command and measurement counts as servo lag up to this much travel time, and
// beyond it as steady error.
constexpr double kMaxServoLagSeconds = 0.1;
// A velocity action above this multiple of the joint's limit is refused.
constexpr double kMaxVelocityRatio = 10;
// Resolves a delay of 300 ms to about one tick.
constexpr int kSearchStepCount = 64;
// A short distance counts as planned motion, and not as a model's noise, if this many rows have it.
constexpr std::size_t kAgreeingRowCount = 3;
// A gripper's stroke has begun at this fraction of its max_velocity.
constexpr double kStrokeVelocityFraction = 0.25;

std::span<const float> get_last_waypoint(const std::vector<float>& values,
                                         std::size_t joint_count) {
  return std::span(values).last(joint_count);
}

// Extrapolates beyond both ends. Requires two values.
double interpolate_values(std::span<const double> values, double index) {
  const auto lower = std::min(static_cast<std::size_t>(std::max(index, 0.0)), values.size() - 2);
  return std::lerp(values[lower], values[lower + 1], index - static_cast<double>(lower));
}

// Returns one action in the joint's units.
double convert_action(const OpenpiJoint& mapping, const JointSpecification& joint, double value) {
  const double scale = mapping.action_scale.value_or(mapping.scale);
  if (mapping.threshold) {
    return (value > *mapping.threshold) == (scale > 0) ? joint.max_position : joint.min_position;
  }
  value = std::clamp(value, mapping.action_min, mapping.action_max);
  if (const std::vector<double>& table = mapping.action_positions; !table.empty()) {
    const double fraction =
        (value - mapping.action_min) / (mapping.action_max - mapping.action_min);
    return interpolate_values(table, fraction * static_cast<double>(table.size() - 1));
  }
  const double offset = mapping.action_kind == ActionKind::kPosition ? mapping.offset : 0;
  return (value - offset) / scale;
}

// The tracker would turn an action in other units into a valid motion at full speed.
Result<> validate_action(ActionKind kind, const JointSpecification& joint, double value,
                         double position, Duration time) {
  if (kind != ActionKind::kVelocity) {
    return validate_planned_position(joint, value + (kind == ActionKind::kDelta ? position : 0),
                                     position, time);
  }
  if (std::abs(value) > kMaxVelocityRatio * joint.max_velocity) {
    return Error{fmt::format(
        "joint \"{}\" has velocity={:g}, far above max_velocity={:g}; check action_scale",
        joint.name, value, joint.max_velocity)};
  }
  return {};
}

// Converts `actions` to the joints' units, and unwraps the positions of continuous joints.
Result<ActionMatrix> convert_actions(const ActionSettings& settings, const PolicyInput& input,
                                     ActionMatrix actions) {
  for (std::size_t row = 0; row < actions.row_count; ++row) {
    const auto values = std::span(actions.values).subspan(row * actions.column_count);
    for (std::size_t column = 0; column < settings.action_joints.size(); ++column) {
      const OpenpiJoint& mapping = settings.action_joints[column];
      const JointSpecification& joint = settings.joints[mapping.joint_index];
      if (!std::isfinite(values[column])) {
        return Error{fmt::format("actions[{}, {}]={} for joint \"{}\", expected a finite value",
                                 row, column, values[column], joint.name)};
      }
      double value = convert_action(mapping, joint, values[column]);
      if (mapping.action_kind == ActionKind::kPosition && joint.type == JointType::kContinuous) {
        const double previous_position =
            row == 0 ? input.joint_positions[mapping.joint_index]
                     : actions.values[(row - 1) * actions.column_count + column];
        value = unwrap_waypoint(joint, value, previous_position, settings.action_step);
      }
      values[column] = value;
      RETURN_IF_ERROR(validate_action(mapping.action_kind, joint, value,
                                      input.joint_positions[mapping.joint_index],
                                      settings.action_step * static_cast<std::int64_t>(row + 1)));
    }
  }
  return actions;
}

// Element i is the planned position i action steps after the observation. An arm joint's plan ends
// at its range, so that no other joint waits for a motion that never runs.
std::vector<double> compute_positions(const ActionSettings& settings, const PolicyInput& input,
                                      const ActionMatrix& actions, std::size_t column) {
  const OpenpiJoint& mapping = settings.action_joints[column];
  std::vector<double> positions{input.joint_positions[mapping.joint_index]};
  const JointSpecification& joint = settings.joints[mapping.joint_index];
  const PositionRange range = get_position_range(joint);
  for (std::size_t row = 0; row < actions.row_count; ++row) {
    const double value = actions.values[row * actions.column_count + column];
    switch (mapping.action_kind) {
      case ActionKind::kPosition:
        positions.push_back(value);
        break;
      case ActionKind::kDelta:
        positions.push_back(positions.front() + value);
        break;
      case ActionKind::kVelocity:
        positions.push_back(positions.back() + value * to_seconds(settings.action_step));
        break;
    }
    if (joint.type != JointType::kGripper) {
      positions.back() =
          std::clamp(positions.back(), std::min(range.min_position, positions.front()),
                     std::max(range.max_position, positions.front()));
    }
  }
  return positions;
}

// Interpolates linearly. The velocity is the mean over the action step around `time`.
JointWaypoint sample_positions(std::span<const double> positions, Duration action_step,
                               Duration time) {
  const double row = to_seconds(time) / to_seconds(action_step);
  const double distance =
      interpolate_values(positions, row + 0.5) - interpolate_values(positions, row - 0.5);
  return {interpolate_values(positions, row), distance / to_seconds(action_step)};
}

// The command leads the measurement by `lag` of travel, plus `steady_error`.
struct ServoError {
  Duration lag{};
  double steady_error = 0;
};

// Depending on its training data, a model plans commands or measured positions. The second kind
// needs the servo's error added, or each chunk would move the command back to the measurement.
// Returns the part of that error with which the plan starts nearest to the committed motion.
ServoError estimate_servo_error(const PolicyInput& input, std::size_t joint_index,
                                std::span<const double> positions, Duration action_step) {
  const double error = input.committed_motion.positions[joint_index] - positions.front();
  const double velocity = input.joint_velocities[joint_index];
  const double lag_s = velocity == 0 ? 0 : std::clamp(error / velocity, 0.0, kMaxServoLagSeconds);
  const double steady_error = error - lag_s * velocity;
  const double planned = sample_positions(positions, action_step, input.delay).position;
  const double lead =
      steady_error - planned +
      sample_positions(positions, action_step, input.delay + from_seconds(lag_s)).position;
  const double committed = get_last_waypoint(input.committed_motion.positions,
                                             input.joint_positions.size())[joint_index];
  const double fraction = lead == 0 ? 0 : std::clamp((committed - planned) / lead, 0.0, 1.0);
  return {from_seconds(fraction * lag_s), fraction * steady_error};
}

// One column of the actions, as commands.
struct JointPlan {
  std::size_t joint_index = 0;
  std::vector<double> positions;  // See compute_positions.
  // A gripper's position error is its force, and its width does not depend on its observed width.
  bool is_width = false;
  ServoError servo;
};

JointPlan make_joint_plan(const ActionSettings& settings, const PolicyInput& input,
                          const ActionMatrix& actions, std::size_t column) {
  const OpenpiJoint& mapping = settings.action_joints[column];
  JointPlan plan{.joint_index = mapping.joint_index,
                 .positions = compute_positions(settings, input, actions, column),
                 .is_width = settings.joints[mapping.joint_index].type == JointType::kGripper &&
                             mapping.action_kind == ActionKind::kPosition};
  if (!plan.is_width) {
    plan.servo =
        estimate_servo_error(input, plan.joint_index, plan.positions, settings.action_step);
  }
  return plan;
}

JointWaypoint sample_plan(const JointPlan& plan, Duration action_step, Duration time) {
  JointWaypoint waypoint =
      sample_positions(plan.positions, action_step,
                       plan.is_width ? std::max(time, action_step) : time + plan.servo.lag);
  waypoint.position += plan.servo.steady_error;
  return waypoint;
}

// Returns the time from `preferred_time` to `limit_time` at which `plans` are nearest to the end of
// the committed motion. Distances are in seconds at max_velocity. The velocities distinguish the
// two sides of a reversal.
Duration find_nearest_time(const ActionSettings& settings, const PolicyInput& input,
                           std::span<const JointPlan> plans, Duration preferred_time,
                           Duration limit_time) {
  const auto positions =
      get_last_waypoint(input.committed_motion.positions, settings.joints.size());
  const auto velocities =
      get_last_waypoint(input.committed_motion.velocities, settings.joints.size());
  std::pair nearest{std::numeric_limits<double>::infinity(), preferred_time};
  for (int index = 0; index <= kSearchStepCount; ++index) {
    const Duration shift = (limit_time - preferred_time) * index / kSearchStepCount;
    // Noise on a plan at rest does not justify a shift.
    double cost = std::pow(kRestVelocityFraction * to_seconds(shift), 2);
    for (const JointPlan& plan : plans) {
      const std::size_t joint = plan.joint_index;
      const JointWaypoint planned = sample_plan(plan, settings.action_step, preferred_time + shift);
      const double velocity_weight = plan.is_width ? 0 : to_seconds(kWaypointStep);
      cost += (std::pow(planned.position - positions[joint], 2) +
               std::pow(velocity_weight * (planned.velocity - velocities[joint]), 2)) /
              std::pow(settings.joints[joint].max_velocity, 2);
    }
    nearest = std::min(nearest, {cost, preferred_time + shift});
  }
  return nearest.second;
}

// Fills in `reference`, which has its step and its number of waypoints, from `start_time` of
// `plan`.
void compute_reference(const ActionSettings& settings, const PolicyInput& input,
                       const JointPlan& plan, Duration start_time, JointReference& reference) {
  const std::vector<double>& positions = plan.positions;
  Duration time = start_time;
  for (JointWaypoint& waypoint : reference.waypoints) {
    waypoint = sample_plan(plan, settings.action_step, time);
    time += reference.step;
  }
  // A model sees a correction one delay late and then repeats it, so a faster correction
  // oscillates.
  reference.correction_time = reference.step + (plan.is_width ? 0ns : 2 * input.delay);
  for (std::size_t row = 1; row < positions.size(); ++row) {
    reference.max_speed =
        std::max(reference.max_speed,
                 std::abs(positions[row] - positions[row - 1]) / to_seconds(settings.action_step));
  }
}

// Returns the distance that `joint` can cover in `duration_s`, from `velocity` in that direction.
// Its lower bound keeps a model's noise from holding the gripper in every chunk.
double estimate_reach(const JointSpecification& joint, double velocity, double duration_s) {
  const double mean_velocity = velocity + joint.max_acceleration * duration_s / 2;
  return std::clamp(mean_velocity, joint.max_velocity / 5, joint.max_velocity) * duration_s;
}

// Returns whether its limits let each of `plans` get from the end of `committed` to its first row
// within one action step. The distance that the second row adds in the same direction is exempt:
// the first row of a steady motion moves on with each observation, so the arm never reaches it.
// A distance that only max_acceleration prevents can be noise, so it counts only as far as the next
// rows agree, and not if `has_stroke_begun`.
bool can_reach_first_row(const ActionSettings& settings, std::span<const JointPlan> plans,
                         const Trajectory& committed, bool has_stroke_begun) {
  const auto committed_positions = get_last_waypoint(committed.positions, settings.joints.size());
  const auto velocities = get_last_waypoint(committed.velocities, settings.joints.size());
  const double step_s = to_seconds(settings.action_step);
  return std::ranges::all_of(plans, [&](const JointPlan& plan) {
    const JointSpecification& joint = settings.joints[plan.joint_index];
    const std::vector<double>& positions = plan.positions;
    const double direction = std::copysign(1.0, positions[1] - positions[0]);
    const double steady_distance =
        positions.size() > 2 ? std::max(0.0, direction * (positions[2] - positions[1])) : 0;
    const double distance =
        std::min(std::abs(positions[1] - positions[0]),
                 direction * (positions[1] - committed_positions[plan.joint_index])) -
        steady_distance;
    double reversal = 0;
    for (std::size_t row = 2; row < positions.size() && row <= kAgreeingRowCount; ++row) {
      reversal = std::max(reversal, direction * (positions[1] - positions[row]));
    }
    const double reach = estimate_reach(joint, direction * velocities[plan.joint_index], step_s);
    return distance <= joint.max_velocity * step_s &&
           (has_stroke_begun || distance - reversal <= reach);
  });
}

// Keeps a gripper's `reference` at `width` for `duration`.
void hold_width(double width, Duration duration, JointReference& reference) {
  for (JointWaypoint& waypoint : reference.waypoints) {
    // Includes the first waypoint after `duration`, because the tracker interpolates towards it.
    if (duration > -reference.step) {
      waypoint = {width, 0};
    }
    duration -= reference.step;
  }
}

// Returns a reference for each joint that allows no speed, and therefore stops the joint.
std::vector<JointReference> make_empty_references(std::size_t joint_count, Duration span) {
  // The step is stretched so that the last waypoint is at the end of the span.
  const auto step_count = std::clamp<std::int64_t>(span / kWaypointStep, 1, kMaxWaypointCount - 1);
  return std::vector<JointReference>(
      joint_count, {span / step_count, std::vector<JointWaypoint>(step_count + 1)});
}

// Moves each sample to the first waypoint that has reached its time. The references of `motion`
// start at `start_time` of the actions.
std::vector<OutputSeries> delay_outputs(std::span<const OutputSeries> outputs, Duration start_time,
                                        const TrackedMotion& motion) {
  const std::vector<Duration>& times = motion.reference_times;
  std::vector<OutputSeries> delayed_outputs;
  for (const OutputSeries& output : outputs) {
    OutputSeries delayed{output.name, {}};
    for (const OutputSample& sample : output.samples) {
      if (const auto time = std::ranges::lower_bound(times, sample.offset - start_time);
          time != times.end()) {
        delayed.samples.push_back({motion.trajectory.step * (time - times.begin()), sample.value});
      }
    }
    if (!delayed.samples.empty()) {
      delayed_outputs.push_back(std::move(delayed));
    }
  }
  return delayed_outputs;
}

}  // namespace

Result<PolicyChunk> resample_actions(const ActionSettings& settings, const PolicyInput& input,
                                     const ActionMatrix& model_actions,
                                     std::span<const OutputSeries> outputs) {
  const Result<ActionMatrix> actions = convert_actions(settings, input, model_actions);
  RETURN_IF_ERROR(actions);
  const Duration action_span = settings.action_step * static_cast<std::int64_t>(actions->row_count);
  const Duration span = std::min(action_span, input.horizon) - input.delay;
  if (span < settings.action_step) {
    return Error{fmt::format("{} actions do not reach one step beyond the delay of {} ms",
                             actions->row_count, input.delay / 1ms)};
  }
  std::vector<JointReference> references = make_empty_references(settings.joints.size(), span);
  std::vector<JointPlan> arm_plans;
  std::vector<JointPlan> width_plans;
  for (std::size_t column = 0; column < settings.action_joints.size(); ++column) {
    JointPlan plan = make_joint_plan(settings, input, *actions, column);
    (plan.is_width ? width_plans : arm_plans).push_back(std::move(plan));
  }
  const Duration arm_time = find_nearest_time(settings, input, arm_plans, input.delay, 0ns);
  for (const JointPlan& plan : arm_plans) {
    compute_reference(settings, input, plan, arm_time, references[plan.joint_index]);
  }
  // A gripper waits for the arm, but does not undo a part of its stroke.
  for (const JointPlan& plan : width_plans) {
    compute_reference(settings, input, plan,
                      find_nearest_time(settings, input, {&plan, 1}, arm_time, input.delay),
                      references[plan.joint_index]);
    const auto positions =
        get_last_waypoint(input.committed_motion.positions, settings.joints.size());
    const auto velocities =
        get_last_waypoint(input.committed_motion.velocities, settings.joints.size());
    const double direction = std::copysign(1.0, plan.positions[1] - positions[plan.joint_index]);
    const bool has_stroke_begun =
        direction * velocities[plan.joint_index] >
        kStrokeVelocityFraction * settings.joints[plan.joint_index].max_velocity;
    if (!can_reach_first_row(settings, arm_plans, input.committed_motion, has_stroke_begun)) {
      hold_width(positions[plan.joint_index], settings.action_step - arm_time,
                 references[plan.joint_index]);
    }
  }
  TrackedMotion motion = track_references(settings.joints, input.committed_motion, references);
  std::vector<OutputSeries> delayed_outputs = delay_outputs(outputs, arm_time, motion);
  return PolicyChunk{std::move(motion.trajectory), std::move(delayed_outputs)};
}

Trajectory plan_hold(const ActionSettings& settings, const PolicyInput& input) {
  const Duration span = std::max(input.horizon - input.delay, kWaypointStep);
  return track_references(settings.joints, input.committed_motion,
                          make_empty_references(settings.joints.size(), span))
      .trajectory;
}

}  // namespace fleetbrain
