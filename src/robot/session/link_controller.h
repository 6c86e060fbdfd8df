#pragma once

#include "protocol/recovery_limit.h"
#include "robot/session/delay_history.h"
#include "robot/session/link_demand.h"
#include "robot/session/path_table.h"
#include "robot/session/stall_monitor.h"
#include "robot/session/start_schedule.h"
#include "robot/session/video_control.h"
#include "support/common/random.h"

namespace fleetbrain {

// Fits the robot's traffic to its share of the access point; see docs/design/link_control.md. All
// robots of one access point measure the same queue, and so approach the same congestion level.
class LinkController {
 public:
  LinkController(const RobotOptions& options, std::uint64_t random_seed);

  void record_uplink(RobotTime now, const Endpoint& destination,
                     const proto::UplinkMessage& message);
  void record_downlink(RobotTime now, const Endpoint& source,
                       const proto::DownlinkMessage& message);

  // The newest. Call it before record_downlink.
  void set_host_stall(const HostStall& stall) { host_stall_ = stall; }

  // The robot has a new owner. If the previous path `has_failed` and the new one delivers, the
  // losses were no congestion, and the level returns to its value before them.
  void select_path(const Endpoint& brain, bool has_failed);
  // The robot changes from the interface of `previous` to this one, whose probes have measured
  // `round_trips`. `is_backup` means that it is not the robot's first interface.
  void resume_from(const LinkController& previous, const Endpoint& brain,
                   const RoundTripWindow& round_trips, bool is_backup);
  // Marks the link as metered. At a `pressure` of 0 only an idle robot has its minimum demand, and
  // at 1 an active one too.
  void set_budget_pressure(double pressure) { budget_pressure_ = pressure; }
  // P4 leaves no time to measure which size the path takes. While `is_required`, requests have the
  // minimum size, and those that follow a missing one the longest pacing time.
  void require_min_size(bool is_required) { is_min_size_required_ = is_required; }
  PathTable& get_paths() { return paths_; }
  [[nodiscard]] const PathState& get_path() const { return paths_.get_active_path(); }

  // 0 for no limit. That of a shed robot exceeds the horizon.
  [[nodiscard]] Duration get_min_period(Activity activity) const;
  // In bytes of tensor data; 0 for no budget.
  [[nodiscard]] std::size_t get_observation_budget(Activity activity) const {
    return video_.limit_budget(
        demand_.get_observation_budget(get_level(), activity, get_max_bytes()));
  }
  // The round trip without a queue; 0 while it is unknown.
  [[nodiscard]] Duration get_base_delay() const { return get_path().get_base_delay(); }
  [[nodiscard]] Duration get_boot_delay() const { return start_.get_boot_delay(); }
  // It applies to retries and other extra requests too.
  [[nodiscard]] RobotTime get_earliest_request_time(Activity activity) const;
  // The same for a request of `due_time` with video. It applies as far as the coverage allows.
  [[nodiscard]] RobotTime get_earliest_frame_time(RobotTime due_time) const {
    return video_.get_earliest_request_time(due_time, get_base_delay(),
                                            delays_.get_mean() > kTargetDelay);
  }
  // If true, the robot sends probes instead of requests. A prompt reply ends that.
  [[nodiscard]] bool is_stalled(RobotTime now) const;
  // The time that a reply may spend in a queue that the round trips do not show yet.
  [[nodiscard]] Duration get_queueing_allowance() const;
  // The part of the measured round trips that an outage has ended.
  [[nodiscard]] Duration get_drained_delay() const {
    return video_.awaits_first_chunk() ? std::max(delays_.get_mean() - delays_.get_newest(), 0ns)
                                       : 0ns;
  }
  // It applies as far as the coverage allows.
  [[nodiscard]] Duration get_min_start_delay(Activity activity) const;
  // More frequent probes would only lengthen the queue.
  [[nodiscard]] Duration get_min_probe_interval() const;
  // The same for the rounds to the owner and the standby, and for those to all seeds.
  [[nodiscard]] Duration get_min_round_interval() const;
  [[nodiscard]] Duration get_min_seed_probe_interval(RobotTime now) const;
  // The link has a queue far above the target.
  [[nodiscard]] bool is_congested() const;
  // The link is busy, and its delays have not ruled out a queue. A silence may then be a collapse,
  // which every further packet prolongs.
  [[nodiscard]] bool may_collapse() const;
  // The newest reply, to a probe too, has met a queue.
  [[nodiscard]] bool has_queue() const { return is_queueing_delay(delays_.get_newest()); }
  [[nodiscard]] bool has_spare_airtime() const { return level_ <= 0; }
  // A message that is not urgent should share the channel access of a request or a chunk.
  [[nodiscard]] bool are_accesses_scarce() const {
    return !has_spare_airtime() || video_.is_active();
  }

  // The loss rate alone requires copies, and a single loss does not explain it.
  [[nodiscard]] bool is_lossy() const;
  // Of the next chunk, and of its request unless that is fragmented. `is_loss_costly` means that a
  // retry would come too late.
  [[nodiscard]] int get_copy_count(bool is_loss_costly) const;
  // Of the newest request.
  [[nodiscard]] bool is_request_fragmented() const { return get_path().is_request_fragmented(); }
  [[nodiscard]] std::uint8_t get_parity_group_size() const;
  // The time over which the fragments of a message are spread; 0 for no limit.
  [[nodiscard]] Duration get_pacing_time(std::size_t message_bytes) const;

  // Sets all fields but bytes_per_s.
  void fill_report(proto::LinkReport& report) const;

 private:
  // The target of the queueing delay at the nominal demand. It is twice this without large
  // requests, and a higher jitter replaces it.
  static constexpr Duration kTargetDelay = 2500us;
  static constexpr Duration kMaxProbeInterval = 400ms;
  // No brain has answered for this long in an outage.
  static constexpr Duration kOutageTime = 250ms;

  struct ProbeSample {
    RobotTime time;
    Duration round_trip;
  };

  struct LevelSnapshot {
    double level;
    double recovery_progress;
    bool is_restorable = false;
  };

  void record_request(RobotTime now, const Endpoint& destination,
                      const proto::ChunkRequest& request);
  // Call it after each probe reply. Returns true if it has renewed the base delay.
  bool detect_longer_path(RobotTime now);
  [[nodiscard]] Duration discount_host_stall(RobotTime now, Duration delay) const;
  void record_delay(RobotTime now, Duration delay);
  void handle_sample(RobotTime now, Duration queueing_delay);
  // Returns the speed at which the level falls, in units per second.
  double update_recovery(Duration elapsed, Duration target);
  void change_level(double change);
  [[nodiscard]] double get_level() const;
  // The lowest level of a metered link.
  [[nodiscard]] double get_metered_level() const;
  // The robot has yielded to a queue, or has not yet reached its nominal large requests.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool is_video_outage() const {
    return video_.is_active() && silent_time_ >= kOutageTime;
  }
  [[nodiscard]] bool has_delay_peaks() const;
  [[nodiscard]] double get_relative_long_term_delay() const;
  [[nodiscard]] Duration predict_delay() const;
  // That of the robots that power on or return with this one.
  [[nodiscard]] Duration predict_surge_delay() const;
  [[nodiscard]] bool is_queueing_delay(Duration delay) const;
  [[nodiscard]] Duration compute_target_delay() const;
  [[nodiscard]] double get_max_bytes() const;
  // Between requests, and between rounds of probes, to an owner at its packet limit.
  [[nodiscard]] Duration get_packet_limit_gap() const {
    return std::min(demand_.get_nominal_period() * 3 / 4, kMaxRecoveryStep / 2);
  }
  [[nodiscard]] Duration get_max_link_delay() const {
    return std::min(horizon_ / 4, kMaxRecoveryStep);
  }

  PathTable paths_;
  LinkDemand demand_;
  VideoControl video_;
  Duration horizon_;
  Random random_;
  StartSchedule start_;
  double level_;  // The integral term.
  double proportional_level_ = 0;
  double recovery_progress_ = 1;  // At most 1. The recovery starts above 0.
  double idle_fraction_ = 0;      // 1 while the robot is idle; it decays after an activation.
  double period_factor_ = 1;      // Drawn for each request.
  Duration slow_start_time_;      // What remains of a slow start that meets no queue.
  std::optional<double> budget_pressure_;
  // It is a metered backup, and so presumably a cellular link. A first interface can be a hotspot.
  bool is_cellular_ = false;
  DelayHistory delays_;
  HostStall host_stall_;
  Duration surge_delay_{};                // What remains of predict_surge_delay().
  std::optional<RobotTime> sample_time_;  // Of the newest reply to a request.
  std::optional<RobotTime> stall_time_;
  std::optional<ProbeSample> steady_probe_;  // The first of a stall's newest similar round trips.
  std::optional<LevelSnapshot> lossless_level_;  // Before the losses since the newest reply.
  bool has_confirmed_queue_ = false;  // By the long-term mean, since the link became busy.
  bool has_collapsed_ = false;  // Consecutive losses or a stall since the newest prompt reply.
  RobotTime window_time_;       // The start of the monitor's current window.
  double window_level_;         // The lowest level_ since then, or since a loss.
  std::optional<RobotTime>
      probe_time_;           // Of the first probe or boot call since any brain's newest message.
  Duration silent_time_{};   // From then to the newest probe.
  std::uint64_t epoch_ = 0;  // Of the newest request.
  Activity activity_ = Activity::kIdle;  // Of the newest request.
  bool is_held_ = false;                 // The newest request had no observation.
  bool is_min_size_required_ = false;
  bool has_limits_ = false;  // An owner has stated the minimum rates.
};

}  // namespace fleetbrain
