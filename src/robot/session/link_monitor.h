#pragma once

#include <optional>
#include <vector>

#include "proto/robot_packet.pb.h"
#include "robot/session/queue_estimator.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Measures queueing delay and delivery, by matching the owner's replies to requests and probes.
class LinkMonitor {
 public:
  struct QueueSample {
    Duration queueing_delay;
    Duration elapsed;  // Since the previous sample, without the length of an outage.
    bool is_probe;
    bool follows_lost_probe;
  };
  // What had arrived of a request's reply at its start time.
  struct Delivery {
    int expected_copy_count;
    int received_copy_count;
  };

  void record_uplink(RobotTime now, const Endpoint& destination,
                     const proto::UplinkMessage& message);
  // Returns a sample for the first copy of each reply of the owner.
  std::optional<QueueSample> record_downlink(RobotTime now, const Endpoint& source,
                                             const proto::DownlinkMessage& message);
  // Returns each request once, when the owner has been heard after its start time. Of the requests
  // that an outage or a failed owner leaves unanswered, at most the first is returned.
  std::optional<Delivery> poll_delivery();

  // Of the newest request.
  [[nodiscard]] RobotTime get_request_time() const { return request_time_; }
  [[nodiscard]] std::size_t get_request_bytes() const { return request_bytes_; }
  [[nodiscard]] bool is_request_fragmented() const { return request_packet_count_ > 1; }
  [[nodiscard]] bool is_request_large() const {
    return request_packet_count_ >= kLargeMessagePacketCount;
  }
  // About how long the link takes to carry a fragmented request, without queueing; otherwise 0.
  [[nodiscard]] Duration get_transfer_time() const { return transfer_time_.value_or(0ns); }
  QueueEstimator& get_queue() { return queue_; }
  [[nodiscard]] const QueueEstimator& get_queue() const { return queue_; }

 private:
  struct Exchange {
    std::uint64_t id;  // The request's sequence, or the probe_id.
    RobotTime send_time;
    RobotTime deadline;
    Delivery delivery;
    bool is_probe;
    bool needs_report;  // By poll_delivery.
  };

  void reset_owner(RobotTime now);
  void update_transfer_time(Duration round_trip, bool is_probe);
  void add_exchange(const Exchange& exchange);
  // `timing` is a RequestSchedule or a ProbeReply.
  std::optional<QueueSample> record_reply(RobotTime now, std::uint64_t id, const auto& timing);

  Endpoint owner_;
  std::uint64_t epoch_ = 0;
  std::vector<Exchange> exchanges_;  // Oldest first.
  QueueEstimator queue_;
  RobotTime request_time_;  // Of the newest request.
  RobotTime reply_time_;    // Of the owner's newest message.
  std::optional<RobotTime> sample_time_;
  Duration min_probe_round_trip_ = 1h;
  std::optional<Duration> transfer_time_;
  Duration expected_hold_time_{};
  std::size_t request_bytes_ = 0;
  std::size_t request_packet_count_ = 1;
};

}  // namespace fleetbrain
