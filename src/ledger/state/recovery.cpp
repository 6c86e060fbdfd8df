#include "ledger/state/recovery.h"

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/state_records.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {

std::uint32_t read_ledger_version(StateStore& store) {
  return read_site_record(store).format_version();
}

void merge_recovery_record(const proto::RecoveryRecord& source, proto::RecoveryRecord& target) {
  target.set_generation(std::max(target.generation(), source.generation()));
  target.set_max_permit_duration_ns(
      std::max(target.max_permit_duration_ns(), source.max_permit_duration_ns()));
  target.set_purged_before_ms(std::max(target.purged_before_ms(), source.purged_before_ms()));
  target.set_ledger_id(std::max(target.ledger_id(), source.ledger_id()));
  target.mutable_robot_ids()->MergeFrom(source.robot_ids());
  target.mutable_resolutions()->MergeFrom(source.resolutions());
  for (const proto::LedgerPosition& position : source.purged_positions()) {
    merge_purged_position(position, *target.mutable_purged_positions());
  }
}

bool precedes_term_generation(const SiteState& state, std::uint32_t term_generation) {
  const proto::SiteRecord& record = state.get_history().get_record();
  return (record.has_term_generation() ? record.term_generation() : record.generation()) <
         term_generation;
}

std::uint32_t choose_generation(std::uint32_t term_generation, std::uint32_t used_generation) {
  // The clock does not bound the boot counts of a generation that is ahead of it.
  constexpr std::uint32_t kSkippedBootCount = 4096;
  return term_generation > used_generation
             ? term_generation
             : std::min(used_generation, kMaxGeneration - kSkippedBootCount) + kSkippedBootCount;
}

std::string make_generation_command(const SiteState& state, proto::GenerationStart start,
                                    WallTime time, const std::vector<KeyRevocation>& revocations) {
  auto& resolutions = *start.mutable_record()->mutable_resolutions();
  const auto is_retained = [&](const proto::RecoveryRecord::Resolution& resolution) {
    const std::optional<proto::Task> task = state.get_tasks().find_task(resolution.task_id());
    // A client could retry a task that was resolved as failed before ledger version 3.
    if (task && (is_open(task->state()) || is_retryable(*task)) &&
        !resolution.has_feed_position() && resolution.attempt() <= task->retried_attempt()) {
      return true;
    }
    return task && task->has_recovery_record() &&
           state.get_history().has_generation(resolution.feed_position().generation());
  };
  resolutions.erase(std::remove_if(resolutions.begin(), resolutions.end(), is_retained),
                    resolutions.end());
  proto::Command command;
  // No earlier version has a hold, so a member that lacks this one must stop.
  command.set_format_version(std::max(state.get_ledger_version(), kLedgerVersion3));
  command.set_time_ms(to_unix_milliseconds(time));
  *command.add_operations()->mutable_start_generation() = std::move(start);
  for (const KeyRevocation& revocation : revocations) {
    proto::RobotAccessRequest& request = *command.add_operations()->mutable_set_robot_access();
    request.set_robot_id(revocation.robot_id.value);
    request.set_is_disabled(revocation.is_disabled);
    request.set_recorded_key_generation(revocation.min_key_generation);
  }
  return command.SerializeAsString();
}

}  // namespace fleetbrain
