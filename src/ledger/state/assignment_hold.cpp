#include "ledger/state/assignment_hold.h"

#include <fmt/format.h>

#include <set>

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_operator_actions.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxListedRobotCount = 5000;

// Returns text such as "1,4-9" for ascending `robot_ids`.
std::string format_robot_ranges(const std::vector<std::uint32_t>& robot_ids) {
  constexpr std::size_t kMaxRangeCount = 1000;
  std::vector<std::string> ranges;
  for (auto first = robot_ids.begin(); first != robot_ids.end();) {
    if (ranges.size() == kMaxRangeCount) {
      ranges.emplace_back("...");
      break;
    }
    const auto is_gap = [](std::uint32_t left, std::uint32_t right) { return left + 1 != right; };
    const auto last =
        std::min(std::adjacent_find(first, robot_ids.end(), is_gap), robot_ids.end() - 1);
    ranges.push_back(first == last ? std::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

std::vector<proto::UnreportedRobot> list_unreported_robots(const SiteHistory& history,
                                                           const RobotRegistry& robots) {
  std::vector<proto::UnreportedRobot> unreported_robots;
  if (!history.has_hold()) {
    return unreported_robots;
  }
  for (const auto& [robot_id, robot] : robots.get_robots()) {
    if (has_complete_report(robot, history.get_generation())) {
      continue;
    }
    proto::UnreportedRobot& entry = unreported_robots.emplace_back();
    entry.set_robot_id(robot_id.value);
    entry.set_sdk_version(robot.sdk_version());
    if (robot.report().generation() == history.get_generation()) {
      entry.set_reason(robot.report().defect());
    } else if (robot.is_disabled()) {
      entry.set_reason(proto::UnreportedRobot::REASON_DISABLED);
    }
  }
  return unreported_robots;
}

void begin_hold(TaskTransaction& transaction, const proto::GenerationStart& start) {
  proto::SiteRecord& site = transaction.history.modify_record();
  transaction.robots.require_reports(site, start.generation());
  if (!site.has_hold()) {
    site.mutable_hold()->set_served_generation(site.generation());
    site.clear_erased_permit_duration_ns();
  }
  if (start.is_reinstated()) {
    site.mutable_hold()->set_is_reinstated(true);
    site.set_reinstatement_term(transaction.has_version_5() ? start.term() : 0);
  }
  if (site.max_permit_duration_ns() == 0) {
    site.set_erased_permit_duration_ns(kMaxLegacyPermitDuration.count());
    site.set_max_permit_duration_ns(start.record().max_permit_duration_ns());
  }
  site.set_erased_permit_duration_ns(
      std::max({site.erased_permit_duration_ns(), site.max_permit_duration_ns(),
                start.record().max_permit_duration_ns()}));
  if (!site.has_confirmed_pick_count()) {
    // An older leader did not record it. It had at most one call of each robot in progress.
    site.set_confirmed_pick_count(
        site.pick_count() -
        std::min<std::uint64_t>(site.pick_count(), transaction.robots.get_robots().size()));
  }
  if (transaction.has_version_4()) {
    merge_purge_record(start.record(), transaction.history);
  }
  site.set_term_generation(start.term_generation());
  transaction.history.raise_generation(start.generation());
}

}  // namespace

bool start_generation(TaskTransaction& transaction, const proto::GenerationStart& start) {
  if (start.generation() <= transaction.history.get_generation()) {
    return false;
  }
  const std::uint32_t previous_generation = transaction.history.get_generation();
  begin_hold(transaction, start);
  transaction.events.start_generation(previous_generation, transaction.command.time_ms());
  for (const std::uint32_t robot_id : start.record().robot_ids()) {
    transaction.robots.add_robot(RobotId{robot_id});
  }
  repeat_resolutions(transaction, start.record());
  for (const auto& entry : transaction.robots.get_robots()) {
    withdraw_assignment(transaction, entry.first, proto::FAILURE_REASON_NONE);
  }
  doubt_open_tasks(transaction, proto::TASK_STATE_STARTED);
  return true;
}

void record_reported_positions(TaskTransaction& transaction, const proto::Outcome& outcome) {
  SiteHistory& history = transaction.history;
  if (!transaction.has_version_4() || !history.has_hold()) {
    return;
  }
  for (const proto::LedgerPosition& position : outcome.feed_positions()) {
    if (const proto::AssignmentHold& hold = history.get_record().hold();
        position.generation() >= hold.served_generation() &&
        position.pick_count() > hold.reported_pick_count()) {
      history.modify_record().mutable_hold()->set_reported_pick_count(position.pick_count());
    }
  }
}

proto::LedgerResponse resume_site(TaskTransaction& transaction,
                                  const proto::ResumeRequest& request) {
  SiteHistory& history = transaction.history;
  if (request.generation() != history.get_generation()) {
    return make_error_response(proto::LedgerResponse::STATUS_CONFLICT,
                               fmt::format("generation={} is not the site's generation, {}",
                                           request.generation(), history.get_generation()));
  }
  if (!history.has_hold()) {
    return {};
  }
  for (const std::uint32_t robot_id : request.enrolled_robot_ids()) {
    transaction.robots.add_robot(RobotId{robot_id});
  }
  const std::set<std::uint32_t> accepted_ids(request.accepted_robot_ids().begin(),
                                             request.accepted_robot_ids().end());
  std::vector<std::uint32_t> missing_ids;
  const auto unreported_robots = list_unreported_robots(history, transaction.robots);
  for (const proto::UnreportedRobot& robot : unreported_robots) {
    if (!accepted_ids.contains(robot.robot_id())) {
      missing_ids.push_back(robot.robot_id());
    }
  }
  if (!missing_ids.empty()) {
    return make_error_response(
        proto::LedgerResponse::STATUS_CONFLICT,
        fmt::format("{} robots have no complete report and are not accepted as unreported, so "
                    "their picks could run again: {}",
                    missing_ids.size(), format_robot_ranges(missing_ids)));
  }
  // An operator can have resolved a task as picked that is in doubt again.
  const std::uint64_t known_count = history.get_record().pick_count() +
                                    transaction.tasks.get_task_count(proto::TASK_STATE_IN_DOUBT);
  if (const std::uint64_t reported_count = history.get_record().hold().reported_pick_count();
      reported_count > known_count && accepted_ids.empty()) {
    return make_error_response(
        proto::LedgerResponse::STATUS_CONFLICT,
        fmt::format(
            "the lost ledger had at least {} picks, and no robot has reported {} of them, so "
            "they could run again; start or accept as unreported each robot whose journal "
            "is an old copy, that was cloned, or that this ledger does not know",
            reported_count, reported_count - known_count));
  }
  if (const proto::SiteRecord& site = history.get_record();
      transaction.has_version_4() && (site.ledger_id() == 0 || site.ledger_id_generation() != 0)) {
    for (const proto::UnreportedRobot& robot : unreported_robots) {
      transaction.robots.allow_erased_ledger_id(RobotId{robot.robot_id()});
    }
  }
  history.modify_record().clear_hold();
  return {};
}

void describe_hold(const SiteHistory& history, const RobotRegistry& robots,
                   proto::SiteStatus& status) {
  std::vector<proto::UnreportedRobot> unreported_robots = list_unreported_robots(history, robots);
  status.set_is_awaiting_resume(history.has_hold());
  status.set_max_permit_duration_ns(history.get_record().max_permit_duration_ns());
  status.set_unreported_robot_count(static_cast<std::uint32_t>(unreported_robots.size()));
  unreported_robots.resize(std::min(unreported_robots.size(), kMaxListedRobotCount));
  status.mutable_unreported_robots()->Add(unreported_robots.begin(), unreported_robots.end());
}

}  // namespace fleetbrain
