#pragma once

#include "robot/session/link_demand.h"
#include "robot/session/link_monitor.h"

namespace fleetbrain {

// Fits the robot's traffic to its fraction of the access point; see docs/link_control.md. All
// robots behind one queue measure the same delay, and so approach the same congestion level. The
// mean level from the site's leader only makes that faster.
class LinkController {
 public:
  // `shedding_rank`, from 0 to 1, orders the idle robots that go local: the lowest goes first.
  LinkController(const RobotOptions& options, double shedding_rank);

  void record_uplink(RobotTime now, const Endpoint& destination,
                     const proto::UplinkMessage& message);
  void record_downlink(RobotTime now, const Endpoint& source,
                       const proto::DownlinkMessage& message);

  // 0 for no limit.
  [[nodiscard]] Duration get_min_period(Activity activity) const {
    return demand_.get_min_period(get_level(activity), activity);
  }
  // In bytes of tensor data; 0 for no budget.
  [[nodiscard]] std::size_t get_observation_budget(Activity activity) const {
    return demand_.get_observation_budget(get_level(activity), activity);
  }
  // If false, the robot sends a probe instead of the request, whose reply can change the result.
  [[nodiscard]] bool admits_request(RobotTime now, Activity activity) const;
  // The newest sample found a queue, so a missed deadline is the link's fault.
  [[nodiscard]] bool is_congested() const;
  [[nodiscard]] bool has_spare_airtime() const;
  // The time that a request and its reply may spend in a queue that still grows.
  [[nodiscard]] Duration get_queueing_allowance() const;
  // More frequent probes would only wait in the queue, and lengthen it.
  [[nodiscard]] Duration get_min_probe_interval() const;

  // The redundancy of the next request and of its reply.
  [[nodiscard]] int get_request_copy_count() const;
  [[nodiscard]] int get_reply_copy_count() const;
  [[nodiscard]] std::uint8_t get_parity_group_size() const;

  // Sets all fields but bytes_per_s.
  void fill_report(proto::LinkReport& report) const;

 private:
  void handle_queue_sample(RobotTime now, const LinkMonitor::QueueSample& sample);
  void check_standing_delay(RobotTime now, double level_change);
  [[nodiscard]] Duration get_target_delay() const;
  [[nodiscard]] Duration interpret_sample(RobotTime now,
                                          const LinkMonitor::QueueSample& sample) const;
  void start_slowly(double level);
  void handle_delivery(const LinkMonitor::Delivery& delivery);
  void follow_mean_level(RobotTime now, double mean_level);
  void update_shedding(RobotTime now);
  void change_level(double change);
  [[nodiscard]] double get_level(Activity activity) const;
  // In units of the level per second.
  [[nodiscard]] double get_recovery_speed() const;
  [[nodiscard]] Duration predict_queueing_delay() const;
  [[nodiscard]] int get_copy_count() const;
  [[nodiscard]] bool is_shed(RobotTime now) const { return now < shedding_end_time_.value_or(now); }

  LinkMonitor monitor_;
  LinkDemand demand_;
  Duration horizon_;
  double shedding_rank_;
  double level_;
  Duration queueing_delay_{};               // Of the newest sample.
  Duration applied_delay_{};                // Of the newest sample that has changed the level.
  Duration unapplied_time_{};               // Since that sample.
  Duration empty_queue_time_{};             // For which no sample has found a queue.
  RobotTime sync_time_ = RobotTime::min();  // Of the newest mean level that was followed.
  double sync_level_ = 0;                   // level_ at that time.
  double mean_level_ = 0;
  RobotTime standing_time_;           // When the measurement of the standing delay started.
  double standing_level_change_ = 0;  // That the current delay has caused.
  std::optional<RobotTime>
      silence_time_;  // Of the first probe since the newest message of any brain.
  Activity request_activity_ = Activity::kIdle;  // Of the newest request.
  bool has_been_congested_ = false;
  bool is_after_outage_ = false;  // Of a link that has been congested, until a request's reply.
  std::optional<RobotTime> shedding_end_time_;
  double loss_rate_ = 0;      // Of packets, without those lost to congestion.
  double overflow_rate_ = 0;  // The fraction of recent large requests without a reply in time.
  int consecutive_loss_count_ = 0;
};

}  // namespace fleetbrain
