#include "ledger/leader/pick_report_barrier.h"

#include "ledger/numbering/generation.h"

namespace fleetbrain {

bool has_boot_before_restore(const proto::RobotRecord& robot, std::uint32_t generation) {
  return robot.boot_count() != 0 && robot.boot_count() <= get_boot_count_base(generation) &&
         !robot.is_disabled();
}

void add_positions(const SiteState& state, const proto::SyncRequest& sync,
                   proto::SyncReply& reply) {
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
  if (!sync.has_saved_generation() || generation >= record.generation()) {
    return;
  }
  proto::LedgerPosition& position = *reply.mutable_restored_position();
  position.set_generation(generation);
  // If the backup predates `generation`, the ledger holds none of it, and pick_count stays 0.
  std::uint32_t previous_generation = 0;
  for (const proto::FeedCursor& start : record.generation_starts()) {
    if (std::exchange(previous_generation, start.generation()) == generation) {
      position.set_pick_count(start.sequence());
    }
  }
}

PickReportBarrier::PickReportBarrier(const SiteState& state) : state_(state) {}

bool PickReportBarrier::handle_sync(BrainTime now, RobotId robot_id,
                                    const proto::SyncRequest& sync) {
  if (generation_ != state_.get_generation()) {
    start_generation(now);
  }
  const bool has_reported = !sync.has_more_outcomes() && (!sync.has_saved_generation() ||
                                                          sync.saved_generation() >= generation_);
  if (is_open_) {
    return has_reported;
  }
  if (has_reported) {
    unreported_robot_ids_.erase(robot_id);
  } else {
    unreported_robot_ids_.insert(robot_id);
    report_time_ = now;
  }
  const Duration delay = now - first_sync_time_;
  is_open_ = unreported_robot_ids_.empty()
                 ? delay >= kMinDelay
                 : now - report_time_ >= kSilentRobotTimeout || delay >= kReportTimeout;
  return is_open_ && has_reported;
}

void PickReportBarrier::start_generation(BrainTime now) {
  generation_ = state_.get_generation();
  is_open_ = state_.get_history().get_record().assignment_generation() == generation_;
  first_sync_time_ = report_time_ = now;
  for (const auto& [robot_id, robot] : state_.get_robots().get_robots()) {
    if (!is_open_ && robot.boot_count() != 0 && !robot.is_disabled()) {
      unreported_robot_ids_.insert(robot_id);
    }
  }
}

}  // namespace fleetbrain
