#pragma once

#include "robot/session/chunk_publisher.h"
#include "robot/session/failover_detector.h"
#include "robot/session/link_controller.h"
#include "robot/session/request_cycle.h"

namespace fleetbrain {

// From the round trips of the owner's path, the owner's hold time and the coverage, it derives
// every timeout after which a ChunkSession probes, retries or fails over.
class SessionTiming {
 public:
  SessionTiming(Duration horizon, const RequestCycle& cycle, const ChunkPublisher& publisher,
                LinkController& link);

  void record_request() { latest_request_time_ = RobotTime::max(); }
  // The owner has replied. `hold_time` is the one that it announces, or 0.
  void record_reply(Duration hold_time);
  // P4 does not allow link control to delay the next request beyond `time`.
  void require_request(RobotTime time) {
    latest_request_time_ = std::min(latest_request_time_, time);
  }
  // Returns true if the reply's round trip is a sample for add_round_trip.
  bool record_probe_reply(RobotTime now, RobotTime send_time);
  void add_round_trip(RobotTime now, Duration round_trip);

  [[nodiscard]] const RoundTripWindow& get_round_trips() const {
    return link_.get_path().get_round_trips();
  }
  [[nodiscard]] Duration get_hold_time() const { return hold_time_; }
  [[nodiscard]] bool has_hold_time() const { return has_hold_time_; }
  // High quantiles; 0 if unknown.
  [[nodiscard]] Duration get_round_trip() const { return get_round_trips().get_safe_round_trip(); }
  [[nodiscard]] Duration get_turnaround() const {
    return hold_time_ + get_round_trips().get_likely_round_trip();
  }
  // The horizon is known to fit `count` turnarounds.
  [[nodiscard]] bool has_time_for_turnarounds(int count) const {
    return has_hold_time_ && count * get_turnaround() <= horizon_;
  }
  // The part of a start delay that is reserved for the link.
  [[nodiscard]] Duration get_margin() const;
  // After this time, a failover cannot prevent fallback.
  [[nodiscard]] RobotTime get_failover_deadline() const;
  // As link control and P4 allow it.
  [[nodiscard]] RobotTime get_earliest_request_time(RobotTime now, Activity activity) const;
  // After one more failed request, a failover would be too late to prevent fallback.
  [[nodiscard]] bool is_coverage_critical() const;
  // The next request and its chunk are worth a copy on a link with any loss.
  [[nodiscard]] bool is_loss_costly(Activity activity, Duration active_period) const;
  // The same whatever the link's loss rate is.
  [[nodiscard]] bool needs_chunk_copy(RobotTime now, Activity activity,
                                      bool has_dropped_chunk) const;
  [[nodiscard]] bool is_in_fallback(RobotTime now) const {
    return now >= publisher_.get_coverage_end() || now < publisher_.get_gap_end();
  }
  // A probe and a retry take more than kMaxRecoveryStep.
  [[nodiscard]] bool is_route_long() const { return 2 * get_route_delay() > kMaxRecoveryStep; }
  // The owner replies without a batch if the request `is_held`.
  [[nodiscard]] Duration choose_reply_timeout(RobotTime now, bool is_fragmented,
                                              bool is_held) const;
  // For one request to a healthy owner that plans with `hold_time`.
  [[nodiscard]] Duration get_max_reply_time(Duration hold_time) const;
  // After this wait for a usable reply, P4 leaves no time to collect evidence of the cause. The
  // owner plans with `hold_time`, if it has stated one.
  [[nodiscard]] Duration get_wait_timeout(Duration hold_time = {}) const;
  // No request since `start_time` is known to have arrived, although the link worked before the one
  // at `retry_time`. Returns the time from which only a move can still prevent fallback, or
  // RobotTime::max() if none can.
  [[nodiscard]] RobotTime get_loss_deadline(RobotTime start_time, RobotTime retry_time) const;
  // The gap before the next chunk allows for a delay that has ended, so a new chunk would precede
  // that one.
  [[nodiscard]] bool is_next_start_outdated(RobotTime now) const;
  // From a probe's reply that shows a pending request to the next probe.
  [[nodiscard]] Duration choose_pending_timeout(RobotTime now) const;

  // A reply was delayed or replayed, and so shows neither the link's delay nor that its sender
  // works. `send_time` is that of its probe, or of its request plus the time that the owner held
  // it.
  [[nodiscard]] bool is_overtaken(RobotTime now, RobotTime send_time) const;
  // The sender is stalled, and waiting for another probe would make a failover too late.
  [[nodiscard]] bool is_stall_critical(RobotTime now, const proto::ProbeReply& reply) const;
  [[nodiscard]] FailoverDetector::Timing get_detector_timing() const;

 private:
  // The packets of a large request have independent delays, which no queue causes.
  [[nodiscard]] bool has_packet_noise() const;
  // The longest round trip for which P4 lets a timeout wait, unless the link has a queue now.
  [[nodiscard]] Duration get_max_round_trip() const {
    return link_.has_queue() ? horizon_ : get_route_delay() + kMaxRecoveryStep;
  }
  // The round trip without a queue.
  [[nodiscard]] Duration get_route_delay() const {
    return std::min(get_round_trips().get_min_round_trip(), link_.get_base_delay());
  }
  // Large requests, and robots that power on together, build queues that come and go. One short
  // round trip then does not show that a delay has ended.
  [[nodiscard]] bool can_discount_old_samples() const {
    return has_hold_time_ && !link_.is_request_fragmented();
  }
  [[nodiscard]] bool has_delay_ended(Duration round_trip) const {
    return round_trip + 2 * kMaxRecoveryStep < get_round_trips().get_likely_round_trip();
  }

  const RequestCycle& cycle_;
  const ChunkPublisher& publisher_;
  LinkController& link_;
  Duration horizon_;
  Duration hold_time_;
  RobotTime latest_request_time_ = RobotTime::max();
  RobotTime probe_time_ = RobotTime::min();  // Of the newest probe with a reply.
  bool has_hold_time_ = false;               // An owner has announced hold_time_.
};

}  // namespace fleetbrain
