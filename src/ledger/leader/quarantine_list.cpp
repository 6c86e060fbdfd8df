#include "ledger/leader/quarantine_list.h"

#include <vector>

#include "config/brain_directory.h"
#include "protocol/chunk_timing.h"
#include "protocol/quarantine.h"

namespace fleetbrain {

void QuarantineList::merge_report(BrainTime now, const proto::Quarantine& message) {
  Entry& entry = entries_[message.robot_id()];
  if (message.sequence() < entry.message.sequence()) {
    return;
  }
  if (message.sequence() > entry.message.sequence()) {
    const BrainTime end_time = get_end_time(now, message);
    entry = {message, end_time, end_time};
    // The robot is at fault, and its tasks are not.
    if (message.task_hash() == 0 && !message.is_cleared()) {
      end_task_delays(message.robot_id());
    }
  } else if (now < entry.end_time) {
    const std::uint32_t duration_ms = entry.message.duration_ms();
    entry.end_time = entry.reported_end_time =
        merge_end_time(now, entry.end_time, duration_ms, message);
    entry.message.set_duration_ms(std::max(duration_ms, message.duration_ms()));
  }
  if (message.is_cleared()) {
    entry.message.set_is_cleared(true);
    entry.reported_end_time = std::max(entry.reported_end_time, now);
    if (message.failed_task_hashes().empty()) {
      entry.message.clear_failed_task_hashes();
    }
  }
  if (message.recovery_ms() > 0 && message.task_hash() != 0 && !entry.is_released) {
    entry.recovery_time =
        now + std::min<Duration>(message.recovery_ms() * 1ms, kMaxQuarantineDuration);
    task_delays_[message.task_hash()] = {message.robot_id(), entry.recovery_time};
  }
}

void QuarantineList::end_task_delays(std::uint32_t robot_id) {
  std::erase_if(task_delays_, [&](const auto& delay) { return delay.second.robot_id == robot_id; });
}

void QuarantineList::exchange_quarantines(BrainTime now, const RobotRegistry& robots,
                                          const proto::LoadReport& report,
                                          proto::LoadReportReply& reply) {
  for (const proto::Quarantine& message : report.quarantines()) {
    merge_report(now, message);
    if (const RobotId robot_id{message.robot_id()};
        get_sequence(robot_id) <= robots.get_robot(robot_id).released_quarantine_sequence()) {
      end_quarantine(now, robot_id);
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return now >= std::max(entry.second.reported_end_time, entry.second.recovery_time) +
                      kEndedQuarantineLifetime;
  });
  std::erase_if(task_delays_, [&](const auto& delay) { return now >= delay.second.end_time; });
  if (!cursors_.contains(report.brain_id())) {
    // Joined brains come and go, each with a new id.
    std::erase_if(cursors_, [&](const auto& cursor) {
      return now - cursor.second.reply_time > BrainDirectory::kEntryLifetime;
    });
  }
  Cursor& cursor = cursors_[report.brain_id()];
  cursor.reply_time = now;
  for (std::size_t count = std::min(entries_.size(), kMaxReplyCount); count > 0; --count) {
    auto entry = entries_.upper_bound(cursor.last_robot_id);
    entry = entry != entries_.end() ? entry : entries_.begin();
    cursor.last_robot_id = entry->first;
    set_remaining_time(now, entry->second.end_time,
                       *reply.add_quarantines() = entry->second.message);
  }
}

std::uint64_t QuarantineList::get_sequence(RobotId robot_id) const {
  const auto entry = entries_.find(robot_id.value);
  return entry != entries_.end() ? entry->second.message.sequence() : 0;
}

void QuarantineList::end_quarantine(BrainTime now, RobotId robot_id) {
  if (const auto entry = entries_.find(robot_id.value); entry != entries_.end()) {
    entry->second.end_time = std::min(entry->second.end_time, now);
    entry->second.is_released = true;
  }
  end_task_delays(robot_id.value);
}

void QuarantineList::end_version_quarantines(BrainTime now, const RobotRegistry& robots,
                                             const std::string& pool, const std::string& version) {
  const std::uint32_t version_hash = hash_model_version(version);
  std::vector<RobotId> robot_ids;
  for (const auto& [robot_id, entry] : entries_) {
    if (entry.message.model_version_hash() == version_hash &&
        robots.get_robot(RobotId{robot_id}).pool() == pool) {
      robot_ids.push_back(RobotId{robot_id});
    }
  }
  if (robot_ids.size() > 1) {
    for (const RobotId robot_id : robot_ids) {
      end_quarantine(now, robot_id);
    }
  }
}

bool QuarantineList::is_task_delayed(BrainTime now, const std::string& task_id) const {
  const auto delay = task_delays_.find(compute_task_hash(task_id));
  return delay != task_delays_.end() && now < delay->second.end_time;
}

bool QuarantineList::is_robot_delayed(BrainTime now, RobotId robot_id) const {
  const auto entry = entries_.find(robot_id.value);
  return entry != entries_.end() && entry->second.message.failed_task_hashes_size() > 1 &&
         !entry->second.is_released && now < entry->second.recovery_time;
}

bool QuarantineList::is_quarantined(BrainTime now, RobotId robot_id) const {
  const auto entry = entries_.find(robot_id.value);
  return entry != entries_.end() && now < entry->second.end_time;
}

void QuarantineList::describe_quarantine(BrainTime now, proto::RobotStatus& robot) const {
  if (is_quarantined(now, RobotId{robot.robot_id()})) {
    const Entry& entry = entries_.at(robot.robot_id());
    set_remaining_time(now, entry.end_time, *robot.mutable_quarantine() = entry.message);
  }
}

}  // namespace fleetbrain
