#include "robot/session/path_state.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/packet_cipher.h"

namespace fleetbrain {
namespace {

// The jitter and the loss rate are means of about this many requests.
constexpr int kMeanSampleCount = 32;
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

void PathState::change_brain(const Endpoint& brain) {
  owner_ = brain;
  is_owner_new_ |= requests_[0].sequence != 0;
  transit_time_us_.reset();
  requests_ = {};
  consecutive_loss_count_ = 0;
}

void PathState::record_request(RobotTime now, const proto::ChunkRequest& message) {
  const bool is_retry = std::ranges::any_of(requests_, [&](const Request& request) {
    return request.is_missing && request.sequence > arrived_sequence_;
  });
  consecutive_loss_count_ += is_retry ? 1 : 0;
  push_newest(requests_,
              Request{message.sequence(), now, static_cast<std::uint32_t>(message.ByteSizeLong()),
                      static_cast<std::uint8_t>(message.extra_reply_count() + 1)});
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
  if (std::next(request) != requests_.end() && std::next(request)->sequence != 0) {
    Request& previous = *std::next(request);
    request_interval_ = request->send_time - previous.send_time;
    // A brain does not answer a request that a newer one has replaced in its queue.
    previous.is_missing |= request_interval_ > Duration{schedule.hold_time_ns()};
    update_loss_rate(previous);
  }
  Duration round_trip = now - request->send_time;
  round_trip -= std::clamp(Duration{schedule.hold_time_ns()}, 0ns, round_trip);
  const Duration transfer_time =
      std::min<Duration>(1us * schedule.reassembly_time_us(), round_trip);
  // It rises slowly, because a repaired request takes a further round trip.
  const double seconds_per_byte = to_seconds(transfer_time) / request->byte_count;
  seconds_per_byte_ =
      std::min(seconds_per_byte, std::midpoint(seconds_per_byte, seconds_per_byte_));
  update_jitter(schedule.arrival_time_us() +
                static_cast<std::uint32_t>(std::min(transfer_time, kMaxJitterSpread) / 1us) -
                static_cast<std::uint32_t>(request->send_time.time_since_epoch() / 1us));
  // Jitter or a slow link would also spread the fragments. Collisions delay them all together.
  if (request->byte_count > kLargeRequestBytes) {
    jitter_ = std::min(jitter_, kProbeSlack + 2 * transfer_time);
  }
  // The first of a request's packets to arrive has that much less jitter than the reply.
  return subtract_base_delay(round_trip - transfer_time) - jitter_ -
         jitter_ / count_packets(request->byte_count);
}

std::optional<Duration> PathState::record_probe_reply(RobotTime now, const Endpoint& source,
                                                      const proto::ProbeReply& reply) {
  const RobotTime send_time{Duration{reply.send_time_ns()}};
  if (!reply.has_send_time_ns() || send_time < probe_time_ || send_time > now) {
    return std::nullopt;
  }
  if (source == owner_) {
    record_arrival(reply.pending_sequence());
    for (Request& request : requests_) {
      request.is_missing |= request.sequence > arrived_sequence_ && request.send_time < send_time;
    }
  }
  if (std::exchange(probe_time_, send_time) == send_time) {
    return std::nullopt;
  }
  round_trip_ = now - send_time;
  // The first requests may all meet a queue. Later probes may be a nearer standby's.
  if (requests_[0].sequence == 0 || source == owner_) {
    min_round_trips_[0] = std::min(min_round_trips_[0], round_trip_ + kProbeSlack);
  }
  // A probe has no copies, and so more jitter than a request.
  return std::max(round_trip_ - std::ranges::min(min_round_trips_) - 4 * jitter_, 0ns);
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

bool PathState::is_request_fragmented() const { return count_packets(requests_[0].byte_count) > 1; }

bool PathState::has_all_samples() const { return sample_count_ == kMeanSampleCount; }

void PathState::start_window() { push_newest(min_round_trips_, 1h); }

}  // namespace fleetbrain
