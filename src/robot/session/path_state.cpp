#include "robot/session/path_state.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/packet_cipher.h"
#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

// The jitter and the loss rate are means of about this many requests.
constexpr int kMeanSampleCount = 32;
// Replies to this many of the newest requests are matched, however old those are.
constexpr int kMinRequestCount = 4;
// Fragments that arrive over a longer time have been paced or resent.
constexpr Duration kMaxJitterSpread = 80ms;
// A request and its chunk can take this much longer than a probe and its reply, without a queue.
constexpr Duration kProbeSlack = 8ms;

std::uint32_t count_packets(std::uint32_t message_bytes) {
  return message_bytes / std::uint32_t{kMinMtuPacketBytes - kPacketOverheadBytes} + 1;
}

void push_newest(auto& entries, const auto& entry) {
  std::shift_right(entries.begin(), entries.end(), 1);
  entries[0] = entry;
}

}  // namespace

void PathState::inherit_measurements(const PathState& previous) {
  const PathState own = std::exchange(*this, previous);
  brain_ = own.brain_;
  deliveries_ = own.deliveries_;
  distance_ = own.distance_;
  distance_time_ = own.distance_time_;
  // Behind a queue, the probes do not show the distance.
  if (distance_ > get_base_delay() + kProbeSlack + 4 * jitter_ &&
      excess_delay_ < kProbeSlack + 4 * jitter_) {
    set_base_delay(distance_);
  }
  if (distance_ > 0ns) {
    round_trips_.expect_round_trip(distance_);
  }
  is_owner_new_ |= requests_[0].sequence != 0;
  forget_requests();
}

void PathState::forget_requests() {
  transit_time_us_.reset();
  transfer_.reset();
  is_brain_at_packet_limit_ = false;
  requests_ = {Request{.send_time = requests_[0].send_time, .byte_count = requests_[0].byte_count}};
  consecutive_loss_count_ = 0;
}

void PathState::record_distance(RobotTime now, Duration round_trip) {
  if (round_trip < distance_ || now - kMaxFailoverTime > distance_time_) {
    distance_ = round_trip;
    distance_time_ = now;
  }
}

void PathState::record_request(RobotTime now, const proto::ChunkRequest& message,
                               Duration max_pacing_time) {
  max_pacing_time_ = max_pacing_time;
  consecutive_loss_count_ += has_missing_request() ? 1 : 0;
  push_newest(requests_,
              Request{message.sequence(), now, static_cast<std::uint32_t>(message.ByteSizeLong()),
                      static_cast<std::uint8_t>(message.extra_reply_count() + 1)});
  // At a high rate on a long route, more requests are in flight before a probe can show their fate.
  const auto outdated = std::find_if(
      requests_.begin() + kMinRequestCount, requests_.end(),
      [&](const Request& request) { return request.send_time < now - 2 * get_base_delay(); });
  std::fill(outdated, requests_.end(), Request{});
}

void PathState::record_truncation(RobotTime now) {
  const auto request = std::ranges::find_if(requests_, [&](const Request& entry) {
    return entry.send_time < now - get_base_delay() / 2;
  });
  if (request != requests_.end()) {
    request->truncation_time = std::min(request->truncation_time, now);
  }
}

// A pause in the transfer also makes the brain ask for the end, which then arrives before the
// resend.
void PathState::update_burst_limit(const Request& request, Duration transfer_time) {
  if (request.byte_count <= kLargeRequestBytes) {
    return;
  }
  const bool is_repaired =
      request.truncation_time < request.send_time + transfer_time + kProbeSlack / 2 &&
      excess_delay_ < kProbeSlack + 2 * jitter_;
  if (std::exchange(was_repaired_, is_repaired) && is_repaired) {
    burst_limit_.record_loss(request.send_time, requests_[0].send_time, request.byte_count,
                             max_pacing_time_);
  } else {
    burst_limit_.record_delivery();
  }
}

void PathState::mark_missing(Request& request) {
  if (!std::exchange(request.is_missing, true) && request.reply_count == 0 &&
      request.truncation_time != RobotTime::max()) {
    burst_limit_.record_loss(request.send_time, requests_[0].send_time, request.byte_count,
                             max_pacing_time_);
  }
}

void PathState::update_loss_rate(const Request& request) {
  if (request.reply_count == 0 && !request.is_missing) {
    return;
  }
  // A single reply is also missing if its request was lost, so it stands for two packets.
  const double missing_count = std::max(request.expected_reply_count - request.reply_count, 0);
  loss_rate_ += (missing_count / std::max<int>(request.expected_reply_count, 2) - loss_rate_) /
                std::max(sample_count_, kMeanSampleCount / 4);
}

std::optional<Duration> PathState::record_reply(RobotTime now, std::uint64_t sequence,
                                                const proto::RequestSchedule& schedule,
                                                bool is_chunk) {
  const auto request = std::ranges::find(requests_, sequence, &Request::sequence);
  if (request == requests_.end() || request->reply_count == request->expected_reply_count ||
      ++request->reply_count > 1) {
    return std::nullopt;
  }
  if (!is_chunk) {
    request->expected_reply_count = 1;
  }
  record_arrival(sequence);
  is_brain_at_packet_limit_ = schedule.is_at_packet_limit();
  if (std::next(request) != requests_.end() && std::next(request)->sequence != 0) {
    Request& previous = *std::next(request);
    request_interval_ = request->send_time - previous.send_time;
    // A brain does not answer a request that a newer one has replaced in its queue.
    if (request_interval_ > Duration{schedule.hold_time_ns()}) {
      mark_missing(previous);
    }
    update_loss_rate(previous);
  }
  sample_send_time_ = request->send_time;
  Duration round_trip = now - request->send_time;
  round_trip -= std::clamp(Duration{schedule.hold_time_ns()}, 0ns, round_trip);
  const Duration transfer_time =
      std::min<Duration>(1us * schedule.reassembly_time_us(), round_trip);
  update_burst_limit(*request, transfer_time);
  // It rises slowly, because a repaired request takes a further round trip.
  const double seconds_per_byte = to_seconds(transfer_time) / request->byte_count;
  seconds_per_byte_ =
      std::min(seconds_per_byte, std::midpoint(seconds_per_byte, seconds_per_byte_));
  const Transfer transfer{
      schedule.arrival_time_us() -
          static_cast<std::uint32_t>(request->send_time.time_since_epoch() / 1us),
      std::min(transfer_time, kMaxJitterSpread)};
  update_jitter(transfer.transit_time_us + static_cast<std::uint32_t>(transfer.spread / 1us));
  update_packet_jitter(*request, transfer);
  // Jitter or a slow link would also spread the fragments. Collisions delay them all together.
  if (request->byte_count > kLargeRequestBytes) {
    jitter_ = std::min(jitter_, kProbeSlack + 2 * transfer_time);
  }
  // The first of a request's packets to arrive has that much less jitter than the reply.
  return subtract_base_delay(round_trip - transfer_time) - jitter_ -
         jitter_ / count_packets(request->byte_count);
}

std::optional<Duration> PathState::record_probe_reply(RobotTime now, const Endpoint& source,
                                                      const proto::ProbeReply& reply,
                                                      bool expects_queue) {
  const RobotTime send_time{Duration{reply.send_time_ns()}};
  if (!reply.has_send_time_ns() || send_time < probe_time_ || send_time > now) {
    return std::nullopt;
  }
  if (source == brain_) {
    // The first requests may all meet a queue.
    min_round_trips_[0] = std::min(min_round_trips_[0], now - send_time + kProbeSlack);
    record_arrival(reply.pending_sequence());
    for (Request& request : requests_) {
      if (request.sequence > arrived_sequence_ && request.send_time < send_time) {
        mark_missing(request);
      }
    }
  }
  // A probe has no copies, and so more jitter than a request.
  const auto get_delay = [&] {
    return std::max(now - send_time - std::ranges::min(min_round_trips_) - 4 * jitter_, 0ns);
  };
  // Another brain can be further away, which is the likelier cause of its delay on an idle link.
  if ((source != brain_ && !expects_queue && get_delay() > kProbeSlack) ||
      std::exchange(probe_time_, send_time) == send_time) {
    return std::nullopt;
  }
  sample_send_time_ = send_time;
  round_trip_ = now - send_time;
  return get_delay();
}

void PathState::record_arrival(std::uint64_t sequence) {
  const auto request = std::ranges::find(requests_, sequence, &Request::sequence);
  if (sequence > arrived_sequence_ && request != requests_.end()) {
    request->is_missing = false;
    arrived_sequence_ = sequence;
    consecutive_loss_count_ = 0;
  }
}

// Contention delays replies long before requests, so the uplink shows the path's own jitter.
void PathState::update_jitter(std::uint32_t transit_time_us) {
  if (const auto previous_us = std::exchange(transit_time_us_, transit_time_us)) {
    push_newest(changes_, 1us * static_cast<std::int32_t>(transit_time_us - *previous_us));
    const auto [low, high] = std::ranges::minmax(changes_);
    const Duration limit = 8 * (jitter_ + 1ms);
    // Repeated large changes in both directions are new jitter, unless large requests stall a cell.
    const auto is_large = [&](Duration change) { return std::chrono::abs(change) > limit / 2; };
    if (std::ranges::count_if(changes_, is_large) > 2 && std::min(-low, high) > limit / 2 &&
        !is_request_large()) {
      jitter_ = std::min(-low, high);
      sample_count_ = 2;
    }
    // A queue that comes or goes must not count as jitter, so the mean rises slowly and falls fast.
    const Duration sample =
        std::min(std::chrono::abs(changes_[0]), sample_count_ > 1 ? limit : round_trip_);
    sample_count_ = std::min(sample_count_ + 1, kMeanSampleCount);
    jitter_ = std::min(
        {jitter_ + (sample - jitter_) / sample_count_, 3 * std::max(-low, high), max_jitter_});
  }
}

// Jitter moves a request's last packet far more than its first, which is the earliest of many.
void PathState::update_packet_jitter(const Request& request, Transfer transfer) {
  const std::optional<Transfer> previous = std::exchange(
      transfer_, count_packets(request.byte_count) > 1 ? std::optional(transfer) : std::nullopt);
  if (previous && transfer_) {
    const Duration first_change =
        1us * static_cast<std::int32_t>(transfer.transit_time_us - previous->transit_time_us);
    const Duration last_change = first_change + transfer.spread - previous->spread;
    packet_sample_count_ = std::min(packet_sample_count_ + 1, kMeanSampleCount);
    packet_jitter_ +=
        (std::chrono::abs(last_change) - std::chrono::abs(first_change) - packet_jitter_) /
        packet_sample_count_;
  }
}

Duration PathState::subtract_base_delay(Duration round_trip) {
  round_trip_ = round_trip;
  // A new owner can be further away. Its first reply is assumed to have met the same queue.
  if (std::exchange(is_owner_new_, false)) {
    const Duration base_delay =
        std::max(round_trip - excess_delay_ - 4 * jitter_, std::ranges::min(min_round_trips_));
    min_round_trips_.fill(base_delay);
  }
  min_round_trips_[0] = std::min(min_round_trips_[0], round_trip);
  excess_delay_ = std::max(round_trip - std::ranges::min(min_round_trips_), 0ns);
  return excess_delay_;
}

bool PathState::has_missing_request() const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return request.is_missing && request.sequence > arrived_sequence_;
  });
}

RobotTime PathState::get_unconfirmed_request_time(RobotTime min_time) const {
  RobotTime time = RobotTime::max();
  for (const Request& request : requests_) {
    if (request.sequence > arrived_sequence_ && request.send_time >= min_time) {
      time = request.send_time;
    }
  }
  return time;
}

bool PathState::is_request_fragmented() const { return count_packets(requests_[0].byte_count) > 1; }

bool PathState::has_all_samples() const { return sample_count_ == kMeanSampleCount; }

void PathState::start_window() { push_newest(min_round_trips_, 1h); }

}  // namespace fleetbrain
