#include "sim/checker/unplaced_item_check.h"

#include <fmt/format.h>

namespace fleetbrain::sim {
namespace {

// A run that ends before the result may have cut the pick short. The way to the bin is about half
// of pick_duration; the margin covers a short pick's minimum travel time.
Duration get_place_deadline(const Scenario& scenario, const RobotActivity& robot,
                            Duration grasp_time) {
  constexpr Duration kMargin = 2s;
  const Duration horizon = scenario.control.horizon;
  Duration deadline = grasp_time + scenario.tasks.pick_duration + 2 * horizon + kMargin;
  for (const Interval& interruption : robot.interruptions) {
    if (interruption.end >= grasp_time && interruption.start < deadline) {
      deadline += interruption.get_length() + horizon;
    }
  }
  return deadline;
}

bool is_touched(const RunContext& context, const AppliedFault& applied, std::uint32_t robot_index,
                const Interval& interval) {
  // A fault of the robot itself can have a lasting effect, such as a fenced boot.
  if (applied.includes_robot(robot_index) && applied.interval.start < interval.end) {
    return true;
  }
  const RobotActivity& robot = context.activity.robots.at(robot_index);
  const Interval overlap = applied.interval.intersect_with(interval);
  if (applied.includes_access_point(robot.identity.site, robot.identity.access_point)) {
    return overlap.get_length() > 0s;
  }
  return std::ranges::any_of(robot.request_times, [&](const auto& entry) {
    return (applied.includes_brain(entry.first) ||
            context.is_on_path(*applied.fault, robot.identity.site, entry.first)) &&
           overlap.intersect_with(entry.second).get_length() > 0s;
  });
}

bool is_excused(const RunContext& context, const Availability& availability,
                std::uint32_t robot_index, Duration grasp_time) {
  const RobotActivity& robot = context.activity.robots.at(robot_index);
  const Interval interval{grasp_time - context.scenario->control.horizon,
                          get_place_deadline(*context.scenario, robot, grasp_time)};
  if (interval.end > std::min(robot.powered_times.back().end, context.get_end_time()) ||
      std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
        return is_touched(context, applied, robot_index, interval);
      })) {
    return true;
  }
  for (Duration time = interval.start; time < interval.end; time += kTickPeriod) {
    if (availability.is_capacity_short(robot.identity, time)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void check_unplaced_items(const RunContext& context, const Availability& availability,
                          const SiteEvents& events, Totals& totals) {
  for (const auto& [task_id, task] : events.tasks) {
    for (const PickEvent& grasp : task.steps) {
      // A drop is a violation of its own.
      const auto is_release = [&](const PickEvent& event) {
        return (event.step == PickStep::kPlace || event.step == PickStep::kDrop) &&
               event.attempt == grasp.attempt;
      };
      if (grasp.step != PickStep::kGrasp ||
          get_robot_pool(*context.scenario, grasp.site, grasp.robot_id) != context.pool ||
          std::ranges::any_of(task.steps, is_release)) {
        continue;
      }
      const auto [first, last] =
          context.activity.robot_indices.equal_range({grasp.site, grasp.robot_id});
      if (first != last && std::none_of(first, last, [&](const auto& entry) {
            return is_excused(context, availability, entry.second, grasp.time);
          })) {
        totals.add_violation(
            {grasp.time, "P3",
             qualify_name(*context.scenario, grasp.site, std::to_string(grasp.robot_id)),
             qualify_name(*context.scenario, grasp.site, task_id),
             fmt::format(
                 "in attempt={} the robot grasped the item and never placed it, without any fault",
                 grasp.attempt)});
      }
    }
  }
}

}  // namespace fleetbrain::sim
