#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/leader/leader_context.h"
#include "ledger/leader/link_summary.h"
#include "ledger/leader/quarantine_list.h"
#include "ledger/leader/task_dispatcher.h"
#include "ledger/leader/timing_monitor.h"

namespace fleetbrain {

// The modes of a robot that should be under cloud control and is not.
inline constexpr std::array kLocalModes = {proto::ROBOT_MODE_STARTING, proto::ROBOT_MODE_NO_REPLY,
                                           proto::ROBOT_MODE_REFUSED, proto::ROBOT_MODE_OFFLINE};

// What the leader has received from its robots during this term, and what earlier leaders recorded
// about offline robots. It informs operators and decides nothing.
class FleetMonitor {
 public:
  static constexpr std::uint32_t kMaxSampleCount = 600;
  static constexpr std::uint32_t kMaxPageSize = 1000;

  FleetMonitor(LeaderContext& context, const QuarantineList& quarantines,
               const TaskDispatcher& dispatcher);

  // Requires a sync of the current boot that is newer than all earlier ones.
  void record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync);
  // Call it after an operator has enrolled or disabled the robot.
  void refresh_robot(BrainTime now, RobotId robot_id);
  // Counts the robots by mode. Call it about once a second; get_site_status reads the result.
  void sample_fleet(BrainTime now);
  TimingMonitor& get_timings() { return timings_; }
  // For SiteStatusRequest.includes_timings.
  void describe_timings(BrainTime now, proto::SiteStatus& status) const;

  [[nodiscard]] proto::SiteStatus get_site_status(BrainTime now, std::size_t sample_count) const;
  [[nodiscard]] proto::LedgerResponse get_robot_status(BrainTime now, RobotId robot_id) const;
  [[nodiscard]] proto::RobotPage list_robots(BrainTime now,
                                             const proto::ListRobotsRequest& request) const;

 private:
  using ModeCounts = std::array<std::uint32_t, proto::RobotMode_ARRAYSIZE>;
  struct AccessPointView {
    ModeCounts robot_counts{};
    LinkSummary link;
  };
  struct RobotView {
    std::optional<BrainTime> sync_time;
    std::int64_t sync_wall_time_ms = 0;          // 0 if unknown. It can be from an earlier term.
    std::int64_t recorded_offline_since_ms = 0;  // Of the newest submitted RobotPresence.
    BootCount boot_count;
    bool has_run_chunk = false;
    std::uint64_t tick_count = 0;
    std::uint64_t fallback_tick_count = 0;
    std::uint32_t turnaround_us = 0;
    proto::RobotMode mode = proto::ROBOT_MODE_UNKNOWN;
    proto::GoLocal::Reason reason = proto::GoLocal::REASON_UNSPECIFIED;
    bool is_link_fault = false;
    proto::PathFault path_fault = proto::PATH_FAULT_NONE;
    std::string access_point;
    std::optional<proto::LinkReport> link;
    std::vector<proto::RobotEvent> mode_changes;
  };

  RobotView& modify_view(RobotId robot_id);
  RobotView& refresh_view(BrainTime now, RobotId robot_id, const proto::RobotRecord& robot);
  void set_mode(RobotId robot_id, RobotView& view, proto::RobotMode mode,
                proto::GoLocal::Reason reason);
  // Submits a RobotPresence if the robot has gone offline or returned. Returns true if it did.
  bool record_presence(RobotId robot_id, RobotView& view);
  [[nodiscard]] const RobotView& get_view(RobotId robot_id) const;
  [[nodiscard]] proto::HelpReason get_help_reason(RobotId robot_id) const;
  [[nodiscard]] proto::RobotMode get_mode(BrainTime now, const proto::RobotRecord& robot,
                                          const RobotView& view) const;
  [[nodiscard]] proto::RobotStatus describe_robot(BrainTime now, RobotId robot_id,
                                                  const proto::RobotRecord& robot) const;

  LeaderContext& context_;
  const QuarantineList& quarantines_;
  const TaskDispatcher& dispatcher_;
  std::int64_t start_wall_time_ms_;
  std::unordered_map<RobotId, RobotView> views_;
  // The views in any other mode than cloud. They are few, and are the ones that operators list.
  std::set<RobotId> exceptional_robot_ids_;
  ModeCounts site_counts_{};
  std::map<std::string, ModeCounts> pool_counts_;
  std::uint32_t quarantined_robot_count_ = 0;
  std::uint32_t suspended_robot_count_ = 0;
  std::uint32_t paused_robot_count_ = 0;
  std::uint32_t help_robot_count_ = 0;
  std::map<std::string, AccessPointView> access_points_;
  proto::FleetSample next_sample_;
  std::deque<proto::FleetSample> samples_;
  TimingMonitor timings_{context_};
};

}  // namespace fleetbrain
