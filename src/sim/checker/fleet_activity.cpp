#include "sim/checker/fleet_activity.h"

#include <future>

#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

using RobotMap = std::map<std::uint32_t, RobotActivity>;

struct StateChanges {
  std::vector<PowerOnEvent> power_ons;
  std::vector<Duration> power_off_times;
  std::vector<ActivityEvent> activities;
  std::vector<Interval> interruptions;
  std::map<std::uint32_t, Interval> request_times;
  std::map<std::uint64_t, RequestEvent> first_requests;
  Duration last_quarantine_time = -kEndOfTime;
};

RobotActivity index_changes(StateChanges changes) {
  std::ranges::sort(changes.power_ons, {}, &PowerOnEvent::time);
  std::ranges::sort(changes.power_off_times);
  std::ranges::stable_sort(changes.activities, {}, &ActivityEvent::time);
  changes.power_off_times.resize(changes.power_ons.size(), kEndOfTime);
  changes.activities.push_back({.time = kEndOfTime});
  std::ranges::sort(changes.interruptions, {}, &Interval::start);
  RobotActivity robot{.identity = changes.power_ons.front(),
                      .interruptions = std::move(changes.interruptions),
                      .request_times = std::move(changes.request_times),
                      .first_requests = std::move(changes.first_requests),
                      .last_quarantine_time = changes.last_quarantine_time};
  for (std::size_t index = 0; index < changes.power_ons.size(); ++index) {
    robot.powered_times.push_back({changes.power_ons[index].time, changes.power_off_times[index]});
  }
  for (auto event = changes.activities.begin(); event + 1 != changes.activities.end(); ++event) {
    if (!event->task_id.empty()) {
      robot.active_periods.push_back({{event->time, event[1].time}, std::move(event->task_id)});
    }
  }
  return robot;
}

void add_request(const RequestEvent& request, StateChanges& changes) {
  const Duration time = request.time;
  Interval& times =
      changes.request_times.try_emplace(request.brain, Interval{time, time}).first->second;
  times = {std::min(times.start, time), std::max(times.end, time + 1ns)};
  RequestEvent& first =
      changes.first_requests.try_emplace(get_boot_count(request), request).first->second;
  if (time < first.time) {
    first = request;
  }
}

Result<RobotMap> load_shards(const HistorySource& history, std::uint32_t first_shard,
                             std::uint32_t stride) {
  std::map<std::uint32_t, StateChanges> changes;
  for (std::uint32_t shard = first_shard; shard < kRobotShardCount; shard += stride) {
    RETURN_IF_ERROR(read_events(history, shard, [&](Event& event) {
      if (auto* activity = std::get_if<ActivityEvent>(&event)) {
        changes[activity->robot].activities.push_back(std::move(*activity));
      } else if (const auto* power_on = std::get_if<PowerOnEvent>(&event)) {
        changes[power_on->robot].power_ons.push_back(*power_on);
      } else if (const auto* power_off = std::get_if<PowerOffEvent>(&event)) {
        changes[power_off->robot].power_off_times.push_back(power_off->time);
      } else if (const auto* gap = std::get_if<RoamingGapEvent>(&event)) {
        changes[gap->robot].interruptions.push_back({gap->time, gap->time + gap->duration});
      } else if (const auto* change = std::get_if<SceneChangeEvent>(&event)) {
        changes[change->robot].interruptions.push_back({change->time, change->time});
      } else if (const auto* request = std::get_if<RequestEvent>(&event)) {
        add_request(*request, changes[request->robot]);
      } else if (const auto* reply = std::get_if<ReplyEvent>(&event);
                 reply != nullptr && reply->go_local_reason == kQuarantinedReason) {
        Duration& time = changes[reply->robot].last_quarantine_time;
        time = std::max(time, reply->time);
      }
    }));
  }
  RobotMap robots;
  for (auto& [robot, robot_changes] : changes) {
    if (!robot_changes.power_ons.empty()) {
      robots[robot] = index_changes(std::move(robot_changes));
    }
  }
  return robots;
}

}  // namespace

const ActivePeriod* RobotActivity::find_active_period(Duration time) const {
  const auto period = std::ranges::partition_point(
      active_periods, [&](const ActivePeriod& other) { return other.interval.end <= time; });
  return period != active_periods.end() && period->interval.start <= time ? &*period : nullptr;
}

Result<FleetActivity> load_fleet_activity(const HistorySource& history, unsigned thread_count) {
  const std::uint32_t stride = std::max(thread_count, 1U);
  std::vector<std::future<Result<RobotMap>>> workers;
  for (std::uint32_t index = 0; index < stride; ++index) {
    workers.push_back(std::async(index == 0 ? std::launch::deferred : std::launch::async,
                                 load_shards, std::cref(history), index, stride));
  }
  FleetActivity fleet;
  for (auto& worker : workers) {
    Result<RobotMap> robots = worker.get();
    RETURN_IF_ERROR(robots);
    fleet.robots.merge(*robots);
  }
  for (const auto& [index, robot] : fleet.robots) {
    fleet.robot_indices.emplace(std::pair(robot.identity.site, robot.identity.robot_id), index);
    if (const Duration end = robot.powered_times.back().end; end != kEndOfTime) {
      fleet.last_power_off_time = std::max(fleet.last_power_off_time, end);
    }
  }
  return fleet;
}

}  // namespace fleetbrain::sim
