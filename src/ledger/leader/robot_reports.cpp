#include "ledger/leader/robot_reports.h"

#include "ledger/released_ids/released_outcomes.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

// Whether the journal has recorded every permit that the ledger may lack.
bool covers_erased_permits(const proto::SiteRecord& site, const proto::RobotRecord& robot,
                           const proto::JournalCoverage& coverage) {
  const std::uint32_t boot_count = coverage.first_boot_count();
  if (boot_count == 0) {
    return false;
  }
  // A boot that the ledger does not know has no unknown predecessor only if it is a generation's
  // first. Its count alone orders nothing, because an earlier generation can have continued.
  const auto is_first_boot = [&](std::uint32_t generation) {
    return generation <= site.hold().served_generation() &&
           boot_count == get_boot_count_base(generation) + 1;
  };
  return boot_count <= robot.restored_boot_count() || is_first_boot(0) ||
         std::ranges::any_of(site.generation_starts(), is_first_boot,
                             &proto::FeedCursor::generation);
}

// Whether the journal began in a discarded generation, after the robot had reported to a later one.
bool contradicts_report(const proto::SiteRecord& site, const proto::RobotReport& report,
                        const proto::JournalCoverage& coverage) {
  const std::uint32_t generation = std::min(report.generation(), site.hold().served_generation());
  const bool is_accepted_defect = report.has_defect() && report.generation() == generation;
  return report.first_boot_count() != 0 && !is_accepted_defect &&
         coverage.first_boot_count() != report.first_boot_count() &&
         coverage.first_boot_count() <= get_boot_count_base(generation);
}

// The pick count up to which the ledger holds the history of an earlier generation; 0 if the backup
// predates it.
std::uint64_t get_restored_pick_count(const proto::SiteRecord& site, std::uint32_t generation) {
  std::uint64_t pick_count = 0;
  std::uint32_t previous_generation = 0;
  for (const proto::FeedCursor& start : site.generation_starts()) {
    if (std::exchange(previous_generation, start.generation()) == generation) {
      pick_count = get_confirmed_sequence(start);
    }
  }
  return pick_count;
}

// The ledger ignores such an outcome, which a journal of an SDK before 0.4.0 holds after a change
// of the credentials.
bool is_open_attempt_of_another_robot(const proto::Task& task, const proto::AttemptKey& key,
                                      RobotId robot_id) {
  return is_open(task.state()) && task.attempt() == key.attempt() && task.has_robot_id() &&
         task.robot_id() != robot_id.value;
}

std::optional<std::uint64_t> find_pick_sequence(const SiteState& state,
                                                const std::optional<proto::Task>& task,
                                                const proto::Outcome& outcome) {
  if (outcome.kind() == proto::Outcome::KIND_PICKED &&
      is_outcome_of_purged_task(state.get_tasks(), state.get_history(), task, outcome)) {
    return find_purged_pick_sequence(state.get_tasks(), outcome.key());
  }
  return task ? std::optional(task->pick_sequence()) : std::nullopt;
}

}  // namespace

void add_ledger_id(const SiteState& state, const proto::RobotRecord& robot,
                   proto::BootReply& reply) {
  const proto::SiteRecord& site = state.get_history().get_record();
  reply.set_ledger_id(site.ledger_id());
  // A robot that joins after the resume has not worked for the erased history.
  reply.set_replaces_ledger_id(
      robot.report().generation() < site.ledger_id_generation() &&
      (site.has_hold() || robot.restored_boot_count() != 0 || robot.may_have_erased_ledger_id()));
}

void add_saved_outcomes(const SiteState& state, const proto::RobotCall& call,
                        proto::SyncReply& reply) {
  for (const proto::Outcome& outcome : call.sync_request().outcomes()) {
    const auto task = outcome.kind() == proto::Outcome::KIND_PICKED
                          ? state.get_tasks().find_known_task(outcome.key().task_id())
                          : std::nullopt;
    if (task && is_open_attempt_of_another_robot(*task, outcome.key(), RobotId{call.robot_id()})) {
      continue;
    }
    *reply.add_saved_outcomes() = outcome.key();
    proto::LedgerPosition& position = *reply.add_feed_positions();
    if (const auto sequence = find_pick_sequence(state, task, outcome)) {
      position.set_generation(state.get_history().make_cursor(*sequence).generation());
      position.set_pick_count(*sequence);
    }
  }
}

void add_report_progress(const SiteState& state, const proto::RobotCall& call,
                         proto::SyncReply& reply) {
  const proto::SyncRequest& sync = call.sync_request();
  const proto::RobotRecord& robot = state.get_robots().get_robot(RobotId{call.robot_id()});
  reply.set_is_report_saved(sync.has_coverage() && !robot.sdk_version().empty() &&
                            robot.report().generation() == state.get_generation());
  const proto::SiteRecord& record = state.get_history().get_record();
  reply.mutable_position()->set_generation(record.generation());
  reply.mutable_position()->set_pick_count(record.pick_count());
  const std::uint32_t generation = sync.saved_generation();
  if (!sync.has_saved_generation() || generation == record.generation()) {
    return;
  }
  proto::LedgerPosition& position = *reply.mutable_restored_position();
  position.set_generation(generation);
  if (record.hold().is_reinstated()) {
    return;
  }
  position.set_pick_count(get_restored_pick_count(record, generation));
  if (const proto::LedgerPosition& dropped_position = sync.dropped_position();
      sync.has_dropped_position() &&
      dropped_position.pick_count() <
          get_restored_pick_count(record, dropped_position.generation())) {
    *reply.mutable_held_dropped_position() = dropped_position;
  }
}

bool plan_report(const LeaderContext& context, const proto::SyncRequest& sync,
                 proto::RobotOperation& operation) {
  const proto::SiteRecord& site = context.state.get_history().get_record();
  const proto::RobotRecord& robot =
      context.state.get_robots().get_robot(RobotId{operation.robot_id()});
  const bool has_reported =
      !sync.has_more_outcomes() &&
      (!sync.has_saved_generation() || sync.saved_generation() == site.generation());
  if (robot.labels().empty() && !sync.labels().empty()) {
    operation.set_labels(sync.labels());
  }
  const bool is_contradictory = contradicts_report(site, robot.report(), sync.coverage());
  const bool is_complete = !is_contradictory && covers_erased_permits(site, robot, sync.coverage());
  if (has_reported && (robot.report().generation() != site.generation() ||
                       (is_complete && robot.report().has_defect()))) {
    operation.mutable_report()->set_generation(site.generation());
    if (is_complete || is_contradictory) {
      operation.mutable_report()->set_first_boot_count(
          is_complete ? sync.coverage().first_boot_count() : robot.report().first_boot_count());
    }
    if (const std::uint64_t number = sync.coverage().last_permit_number();
        number < get_next_permit_number(robot)) {
      operation.mutable_report()->set_last_permit_number(number);
    }
    if (!is_complete) {
      operation.mutable_report()->set_defect(sync.has_coverage()
                                                 ? proto::UnreportedRobot::REASON_INCOMPLETE_JOURNAL
                                                 : proto::UnreportedRobot::REASON_OLD_SDK);
    }
  }
  return has_reported && !site.has_hold();
}

std::optional<std::uint32_t> find_later_generation(const LeaderContext& context,
                                                   const proto::RobotCall& call) {
  if (!context.state.get_history().has_hold()) {
    return std::nullopt;
  }
  // No boot count is below the generation that issued it.
  const BootCount boot_count =
      std::max(BootCount{call.boot_request().journal_boot_count()},
               get_boot_count(PlanSequence{call.sync_request().sync_id()}));
  return is_from_later_history(context.state.get_robots().get_robot(RobotId{call.robot_id()}),
                               boot_count, context.state.get_generation(),
                               to_unix_milliseconds(context.host.get_wall_time()))
             ? std::optional(boot_count.value)
             : std::nullopt;
}

}  // namespace fleetbrain
