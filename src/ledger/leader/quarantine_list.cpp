#include "ledger/leader/quarantine_list.h"

#include "protocol/quarantine.h"

namespace fleetbrain {

void QuarantineList::exchange_quarantines(BrainTime now, const proto::LoadReport& report,
                                          proto::LoadReportReply& reply) {
  for (const proto::Quarantine& message : report.quarantines()) {
    Entry& entry = entries_[message.robot_id()];
    if (message.sequence() > entry.message.sequence()) {
      entry = {message, get_end_time(now, message)};
    } else if (message.sequence() == entry.message.sequence()) {
      entry.end_time = std::min(entry.end_time, get_end_time(now, message));
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    return now >= entry.second.end_time + kEndedQuarantineLifetime;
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

void QuarantineList::describe_quarantine(BrainTime now, proto::RobotStatus& robot) const {
  if (const auto entry = entries_.find(robot.robot_id());
      entry != entries_.end() && now < entry->second.end_time) {
    set_remaining_time(now, entry->second.end_time,
                       *robot.mutable_quarantine() = entry->second.message);
  }
}

}  // namespace fleetbrain
