#pragma once

#include <map>
#include <string>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "ledger/state/robot_registry.h"
#include "proto/site_status.pb.h"

namespace fleetbrain {

// Relays each brain's quarantines to the site's other brains. It is soft state: a new leader
// rebuilds it from the next load reports, and from the releases in `robots`.
class QuarantineList {
 public:
  // A longer list reaches each brain in consecutive replies.
  static constexpr std::size_t kMaxReplyCount = 32;

  void exchange_quarantines(BrainTime now, const RobotRegistry& robots,
                            const proto::LoadReport& report, proto::LoadReportReply& reply);
  // Returns the sequence of the robot's newest quarantine, or 0 if no brain has reported one.
  [[nodiscard]] std::uint64_t get_sequence(RobotId robot_id) const;
  // Ends the robot's quarantine, if it has one, on every brain.
  void end_quarantine(BrainTime now, RobotId robot_id);
  // A rollback has removed `version` from `pool`. Ends the quarantines that it has imposed there,
  // if it has imposed several. One alone can be right, and a further trial would be P8's third
  // failure.
  void end_version_quarantines(BrainTime now, const RobotRegistry& robots, const std::string& pool,
                               const std::string& version);
  [[nodiscard]] bool is_quarantined(BrainTime now, RobotId robot_id) const;
  // These are true while a worker recovers from the failed trial of that task, or from the second
  // in a row of that robot's tasks. Another attempt could stop the remaining workers.
  [[nodiscard]] bool is_task_delayed(BrainTime now, const std::string& task_id) const;
  [[nodiscard]] bool is_robot_delayed(BrainTime now, RobotId robot_id) const;
  // Sets robot.quarantine if one is in force.
  void describe_quarantine(BrainTime now, proto::RobotStatus& robot) const;
  [[nodiscard]] std::size_t get_cursor_count() const { return cursors_.size(); }

 private:
  struct Entry {
    proto::Quarantine message;
    BrainTime end_time;
    // Later than end_time if an operator has ended it: a brain that was cut off must learn of that.
    BrainTime reported_end_time;
    BrainTime recovery_time = BrainTime::min();
    bool is_released = false;
  };
  // Where the next reply to one brain continues the list.
  struct Cursor {
    std::uint32_t last_robot_id = 0;
    BrainTime reply_time;
  };
  struct TaskDelay {
    std::uint32_t robot_id = 0;
    BrainTime end_time;
  };

  void merge_report(BrainTime now, const proto::Quarantine& message);
  void end_task_delays(std::uint32_t robot_id);

  std::map<std::uint32_t, Entry> entries_;          // By robot id.
  std::map<std::uint32_t, Cursor> cursors_;         // By brain id.
  std::map<std::uint64_t, TaskDelay> task_delays_;  // By task hash.
};

}  // namespace fleetbrain
