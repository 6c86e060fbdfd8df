#include "ledger/leader/quarantine_list.h"

#include "protocol/quarantine.h"

namespace fleetbrain {

void QuarantineList::exchange_quarantines(BrainTime now, const proto::LoadReport& report,
                                          proto::LoadReportReply& reply) {
  for (const proto::Quarantine& message : report.quarantines()) {
    Entry& entry = entries_[message.robot_id()];
    const BrainTime end_time = get_end_time(now, message);
    if (message.sequence() > entry.message.sequence()) {
      entry = {message, end_time, end_time};
    } else if (message.sequence() == entry.message.sequence() && now < entry.end_time) {
      const std::uint32_t duration_ms = entry.message.duration_ms();
      entry.end_time = entry.reported_end_time =
          merge_end_time(now, entry.end_time, duration_ms, message);
      entry.message.set_duration_ms(std::max(duration_ms, message.duration_ms()));
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return now >= entry.second.reported_end_time + kEndedQuarantineLifetime;
  });
  for (std::size_t count = std::min(entries_.size(), kMaxReplyCount); count > 0; --count) {
    std::uint32_t& robot_id = last_sent_robot_ids_[report.brain_id()];
    auto entry = entries_.upper_bound(robot_id);
    entry = entry != entries_.end() ? entry : entries_.begin();
    robot_id = entry->first;
    set_remaining_time(now, entry->second.end_time,
                       *reply.add_quarantines() = entry->second.message);
  }
}

void QuarantineList::end_quarantine(BrainTime now, RobotId robot_id) {
  if (is_quarantined(now, robot_id)) {
    entries_.at(robot_id.value).end_time = now;
  }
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
