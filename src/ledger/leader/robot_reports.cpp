#include "ledger/leader/robot_reports.h"

#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

// The released SDKs that state no version, and whose journals do not record every permit.
constexpr std::string_view kFirstSdkVersion = "0.1.0";
constexpr std::string_view kSecondSdkVersion = "0.2.0";

bool has_stated_sdk_version(const proto::RobotRecord& robot) {
  return !robot.sdk_version().empty() && robot.sdk_version() != kFirstSdkVersion &&
         robot.sdk_version() != kSecondSdkVersion;
}

// Whether the journal has recorded every permit that the ledger may lack.
bool covers_erased_permits(const proto::SiteRecord& site, const proto::RobotRecord& robot,
                           const proto::JournalCoverage& coverage) {
  return coverage.first_boot_count() != 0 &&
         coverage.first_boot_count() <=
             std::max(robot.restored_boot_count(),
                      get_boot_count_base(site.hold().served_generation()) + 1);
}

}  // namespace

void add_report_progress(const SiteState& state, const proto::RobotCall& call,
                         proto::SyncReply& reply) {
  const proto::SyncRequest& sync = call.sync_request();
  const proto::RobotRecord& robot = state.get_robots().get_robot(RobotId{call.robot_id()});
  reply.set_is_report_saved(sync.has_coverage() && has_stated_sdk_version(robot) &&
                            robot.report().generation() == state.get_generation());
  for (const proto::Outcome& outcome : sync.outcomes()) {
    proto::LedgerPosition& position = *reply.add_feed_positions();
    if (const auto task = outcome.kind() == proto::Outcome::KIND_PICKED
                              ? state.get_tasks().find_task(outcome.key().task_id())
                              : std::nullopt) {
      position.set_generation(state.get_history().make_cursor(task->pick_sequence()).generation());
      position.set_pick_count(task->pick_sequence());
    }
  }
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
  // If the backup predates `generation`, the ledger holds none of it, and pick_count stays 0.
  std::uint32_t previous_generation = 0;
  for (const proto::FeedCursor& start : record.generation_starts()) {
    if (std::exchange(previous_generation, start.generation()) == generation) {
      position.set_pick_count(get_confirmed_sequence(start));
    }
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
  if (context.commands.get_ledger_version() < kLedgerVersion3) {
    return has_reported;
  }
  if (robot.sdk_version().empty() && !sync.has_coverage()) {
    operation.set_sdk_version(
        std::string(sync.has_known_position() ? kSecondSdkVersion : kFirstSdkVersion));
  }
  if (robot.labels().empty() && !sync.labels().empty()) {
    operation.set_labels(sync.labels());
  }
  const bool is_complete = covers_erased_permits(site, robot, sync.coverage());
  if (has_reported && (robot.report().generation() != site.generation() ||
                       (is_complete && robot.report().has_defect()))) {
    operation.mutable_report()->set_generation(site.generation());
    if (!is_complete) {
      operation.mutable_report()->set_defect(sync.has_coverage()
                                                 ? proto::UnreportedRobot::REASON_INCOMPLETE_JOURNAL
                                                 : proto::UnreportedRobot::REASON_OLD_SDK);
    }
  }
  // The SDK of 0.2.0 never reports to an earlier generation than its journal's.
  const bool cannot_report = !sync.has_coverage() && sync.saved_generation() > site.generation();
  return (has_reported || cannot_report) && !site.has_hold();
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
