#include "sim/checker/grant_model.h"

#include "sim/scenario/scenario_keys.h"

namespace fleetbrain::sim {
namespace {

// A ledger of a new generation makes a robot drop its grants and boot again. The next request then
// has another boot count.
bool has_dropped_grants(const RobotHistory& robot, const Boot& boot, const RequestEvent& request,
                        const RequestEvent& next_request) {
  using enum FaultKind;
  return boot.interval.contains_time(next_request.time) &&
         get_boot_count(request) != get_boot_count(next_request) &&
         std::ranges::any_of(robot.context.faults, [&](const AppliedFault& applied) {
           return is_kind(*applied.fault, kLedgerRestore, kReplicaRestore, kForcedRecovery,
                          kLedgerReinstate) &&
                  applied.fault->site == robot.identity.site &&
                  applied.interval.start < next_request.time;
         });
}

// That of the latest request, and the highest one.
std::vector<GrantEvent> list_held_grants(const RobotHistory& robot, const Boot& boot,
                                         Duration time) {
  const std::vector<RequestEvent>& requests = robot.events.requests;
  const auto next_request = std::ranges::upper_bound(requests, time, {}, &RequestEvent::time);
  // Before its first request, a boot has seen only replayed grants of earlier boots.
  if (next_request == requests.begin() || next_request[-1].time < boot.interval.start) {
    return {};
  }
  const RequestEvent& request = next_request[-1];
  if (next_request != requests.end() && has_dropped_grants(robot, boot, request, *next_request)) {
    return {};
  }
  std::vector<GrantEvent> grants = {{request.time, robot.robot, request.epoch, request.brain}};
  for (const GrantEvent& grant : robot.events.grants) {
    if (Interval{boot.interval.start, time}.contains_time(grant.time) &&
        grant.epoch > grants.back().epoch) {
      grants.resize(2);
      grants.back() = grant;
    }
  }
  return grants;
}

// Whether the newest answered request of `epoch` was refused because the brain sheds the robot.
bool is_shed(const RobotHistory& robot, std::uint64_t epoch, Duration time) {
  const ReplyEvent* newest = nullptr;
  for (const ReplyEvent& reply : robot.events.replies) {
    if (reply.time <= time && reply.epoch == epoch &&
        (newest == nullptr || reply.sequence > newest->sequence)) {
      newest = &reply;
    }
  }
  return newest != nullptr && newest->go_local_reason == kShedReason;
}

// The first request of the highest boot count within `interval`, or nullptr.
const RequestEvent* find_newest_boot(const RobotActivity& copy, const Interval& interval) {
  const RequestEvent* newest = nullptr;
  for (const auto& [boot_count, request] : copy.first_requests) {
    newest = interval.contains_time(request.time) ? &request : newest;
  }
  return newest;
}

}  // namespace

bool has_usable_grant(const RobotHistory& robot, const Availability& availability, const Boot& boot,
                      Duration time) {
  return std::ranges::any_of(list_held_grants(robot, boot, time), [&](const GrantEvent& grant) {
    return availability.is_brain_usable(robot.identity.site, grant.brain, time) &&
           !is_shed(robot, grant.epoch, time);
  });
}

void collect_failed_epochs(const RobotHistory& robot, const Availability& availability,
                           const Boot& boot, Duration time, std::set<std::uint64_t>& epochs) {
  const std::vector<GrantEvent> grants = list_held_grants(robot, boot, time);
  if (grants.empty()) {
    epochs.insert(0);
  }
  for (const GrantEvent& grant : grants) {
    if (!availability.is_brain_usable(robot.identity.site, grant.brain, time)) {
      epochs.insert(grant.epoch);
    }
  }
}

Duration find_fence_time(const RobotHistory& robot, const Boot& boot) {
  const FleetActivity& fleet = robot.context.activity;
  const RequestEvent* own_request = find_newest_boot(fleet.robots.at(robot.robot), boot.interval);
  // The higher boot count fences the lower one. That of a boot without a request is unknown.
  const auto may_be_newer = [&](const RobotActivity& copy, const Interval& interval) {
    const RequestEvent* request = find_newest_boot(copy, interval);
    if (own_request != nullptr) {
      return request == nullptr || request->sequence > own_request->sequence;
    }
    return (request != nullptr ? request->time : interval.start) > boot.interval.start;
  };
  Duration fence_time = kEndOfTime;
  auto [entry, end] =
      fleet.robot_indices.equal_range({robot.identity.site, robot.identity.robot_id});
  for (; entry != end; ++entry) {
    const RobotActivity& copy = fleet.robots.at(entry->second);
    for (const Interval& interval : copy.powered_times) {
      const Interval overlap = interval.intersect_with(boot.interval);
      if (entry->second != robot.robot && overlap.get_length() > 0s &&
          may_be_newer(copy, interval)) {
        fence_time = std::min(fence_time, overlap.start);
      }
    }
  }
  return fence_time;
}

}  // namespace fleetbrain::sim
