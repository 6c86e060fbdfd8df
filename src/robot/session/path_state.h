#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>

#include "fleetbrain/time.h"
#include "proto/robot_packet.pb.h"
#include "robot/session/burst_limit.h"
#include "robot/session/delivery_record.h"
#include "robot/session/link_demand.h"
#include "robot/session/round_trip_window.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Measures the path to one brain, by matching its replies to requests and probes.
class PathState {
 public:
  PathState(const Endpoint& brain, Duration max_jitter) : max_jitter_(max_jitter), brain_(brain) {}

  // The path becomes the active one. Jitter and loss mostly arise on the hop that all paths share,
  // so it starts with the measurements of `previous`, corrected for its own distance.
  void inherit_measurements(const PathState& previous);
  // No request so far will get its reply on this path.
  void forget_requests();
  // Of a probe of this path's brain.
  void record_distance(RobotTime now, Duration round_trip);
  // The brain has asked for the end of a request, or for more of it than a repair may send.
  void record_truncation(RobotTime now);
  // The request may take up to `max_pacing_time`.
  void record_request(RobotTime now, const proto::ChunkRequest& message, Duration max_pacing_time);
  // For the first copy of a reply, both return its queueing delay: the round trip less the hold
  // time, the transfer time, the base delay and the mean jitter. Jitter can make it negative.
  std::optional<Duration> record_reply(RobotTime now, std::uint64_t sequence,
                                       const proto::RequestSchedule& schedule, bool is_chunk);
  std::optional<Duration> record_probe_reply(RobotTime now, const Endpoint& source,
                                             const proto::ProbeReply& reply, bool expects_queue);
  // The base delay is the minimum round trip in the current window and the previous one.
  void start_window();
  void set_base_delay(Duration round_trip) { min_round_trips_.fill(round_trip); }

  [[nodiscard]] const Endpoint& get_brain() const { return brain_; }
  [[nodiscard]] const RoundTripWindow& get_round_trips() const { return round_trips_; }
  RoundTripWindow& get_round_trips() { return round_trips_; }
  [[nodiscard]] const DeliveryRecord& get_deliveries() const { return deliveries_; }
  DeliveryRecord& get_deliveries() { return deliveries_; }
  [[nodiscard]] const BurstLimit& get_burst_limit() const { return burst_limit_; }
  // 0 while it is unknown.
  [[nodiscard]] Duration get_base_delay() const {
    return std::min({min_round_trips_[0], min_round_trips_[1], round_trip_});
  }
  // Between the newest answered request and its predecessor.
  [[nodiscard]] Duration get_request_interval() const { return request_interval_; }
  // Of the request or probe whose round trip is the newest.
  [[nodiscard]] RobotTime get_sample_send_time() const { return sample_send_time_; }
  // The newest, without the hold time and the transfer time.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  // The mean change of the uplink's delay between requests.
  [[nodiscard]] Duration get_jitter() const { return jitter_; }
  // The part of it that the packets of one request do not share. A queue delays them together.
  [[nodiscard]] Duration get_packet_jitter() const { return std::min(packet_jitter_, jitter_); }
  [[nodiscard]] bool has_jitter() const { return sample_count_ > 2; }
  // The jitter and the loss rate are means of the full number of requests.
  [[nodiscard]] bool has_all_samples() const;
  // At which the fragments of a request arrive.
  [[nodiscard]] double get_bytes_per_second() const {
    return seconds_per_byte_ > 0 ? 1 / seconds_per_byte_ : std::numeric_limits<double>::infinity();
  }
  // The brain's newest reply has said so. Its socket then drops packets, and any more make it
  // worse.
  [[nodiscard]] bool is_brain_at_packet_limit() const { return is_brain_at_packet_limit_; }
  // Of packets.
  [[nodiscard]] double get_loss_rate() const { return loss_rate_; }
  // The requests that have followed a missing one since the owner last received any.
  [[nodiscard]] int get_consecutive_loss_count() const { return consecutive_loss_count_; }
  // Of the newest request.
  [[nodiscard]] RobotTime get_request_time() const { return requests_[0].send_time; }
  [[nodiscard]] bool is_reply_awaited() const { return requests_[0].sequence > arrived_sequence_; }
  // A request after the newest one that has arrived is probably lost.
  [[nodiscard]] bool has_missing_request() const;
  // Of the oldest such request since `min_time`, lost or not; RobotTime::max() without any.
  [[nodiscard]] RobotTime get_unconfirmed_request_time(RobotTime min_time) const;
  [[nodiscard]] bool is_request_fragmented() const;
  [[nodiscard]] bool is_request_large() const {
    return requests_[0].byte_count > kLargeRequestBytes;
  }

 private:
  struct Request {
    std::uint64_t sequence = 0;
    RobotTime send_time = RobotTime::min();
    std::uint32_t byte_count = 0;
    std::uint8_t expected_reply_count = 0;
    std::uint8_t reply_count = 0;
    bool is_missing = false;  // The reply to a later message has overtaken its own.
    RobotTime truncation_time = RobotTime::max();
  };

  struct Transfer {
    std::uint32_t transit_time_us;  // Of the first packet, as transit_time_us_.
    Duration spread;                // From the first packet to the last.
  };

  void update_packet_jitter(const Request& request, Transfer transfer);
  void record_arrival(std::uint64_t sequence);
  void update_burst_limit(const Request& request, Duration transfer_time);
  void mark_missing(Request& request);
  void update_loss_rate(const Request& request);
  void update_jitter(std::uint32_t transit_time_us);
  Duration subtract_base_delay(Duration round_trip);

  Duration max_jitter_;
  Endpoint brain_;
  DeliveryRecord deliveries_;
  Duration distance_{};  // The lowest round trip of the newest probes; 0 if unknown.
  RobotTime distance_time_ = RobotTime::min();

  // inherit_measurements replaces the remaining fields.
  RoundTripWindow round_trips_;
  BurstLimit burst_limit_;
  std::array<Request, 24> requests_;    // Newest first.
  RobotTime probe_time_;                // Of the newest answered probe.
  std::uint64_t arrived_sequence_ = 0;  // The newest that the owner is known to have received.
  std::array<Duration, 2> min_round_trips_{1h, 1h};  // Newest first.
  Duration excess_delay_{};  // Of the newest round trip over the base delay.
  Duration round_trip_{};
  RobotTime sample_send_time_;
  Duration request_interval_{};
  Duration max_pacing_time_{};
  bool is_owner_new_ = false;
  bool is_brain_at_packet_limit_ = false;
  std::optional<std::uint32_t> transit_time_us_;  // On two clocks, modulo 2^32.
  std::array<Duration, 6> changes_{};             // Of transit_time_us_, newest first.
  Duration jitter_{};
  std::optional<Transfer> transfer_;  // Of the newest answered request, if it was fragmented.
  Duration packet_jitter_{};
  int packet_sample_count_ = 0;
  int sample_count_ = 0;
  double seconds_per_byte_ = 0;
  double loss_rate_ = 0.001;
  int consecutive_loss_count_ = 0;
  bool was_repaired_ = false;  // The newest answered request needed its end resent.
};

}  // namespace fleetbrain
