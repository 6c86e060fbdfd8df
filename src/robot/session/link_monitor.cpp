#include "robot/session/link_monitor.h"

#include <algorithm>
#include <type_traits>
#include <utility>

#include "protocol/packet_cipher.h"

namespace fleetbrain {
namespace {

// Bounds the memory for requests and probes without a reply.
constexpr std::size_t kMaxExchangeCount = 64;
// A longer pause between samples is an outage, which says nothing about the queue.
constexpr Duration kMaxSampleInterval = 1s;

std::uint32_t to_wrapped_microseconds(RobotTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

void LinkMonitor::record_uplink(RobotTime now, const Endpoint& destination,
                                const proto::UplinkMessage& message) {
  // Probes of the standby have odd ids, and those of other brains have the id 0.
  if (const std::uint64_t id = message.probe().probe_id(); id != 0 && id % 2 == 0) {
    if (std::exchange(owner_, destination) != destination) {
      reset_owner(now);
    }
    add_exchange({id,
                  now,
                  now,
                  {1, 0},
                  /*is_probe=*/true,
                  /*needs_report=*/false});
  }
  if (!message.has_chunk_request()) {
    return;
  }
  const proto::ChunkRequest& request = message.chunk_request();
  if (owner_ != destination || (epoch_ != 0 && epoch_ != request.grant().epoch())) {
    reset_owner(now);
  }
  owner_ = destination;
  epoch_ = request.grant().epoch();
  // A brain replaces a request that still waits for its batch, and does not answer it.
  if (now - request_time_ < expected_hold_time_ / 2) {
    for (Exchange& exchange : exchanges_) {
      exchange.needs_report &= exchange.id != request.sequence() - 1;
    }
  }
  request_bytes_ = message.ByteSizeLong();
  request_packet_count_ = request_bytes_ / (kMinMtuPacketBytes - kPacketOverheadBytes) + 1;
  add_exchange({request.sequence(),
                now,
                now + expected_hold_time_ + Duration{request.round_trip_ns()} +
                    1us * request.extra_margin_us(),
                {static_cast<int>(request.extra_reply_count()) + 1, 0},
                /*is_probe=*/false,
                /*needs_report=*/reply_time_ >= request_time_});
  request_time_ = now + 1ns;
}

void LinkMonitor::reset_owner(RobotTime now) {
  queue_.reset_clock();
  exchanges_.clear();
  reply_time_ = request_time_ = now;
}

// It rises slowly, because a repaired request takes a further round trip.
void LinkMonitor::update_transfer_time(Duration round_trip, bool is_probe) {
  if (is_probe) {
    min_probe_round_trip_ = std::min(min_probe_round_trip_, round_trip);
    return;
  }
  const Duration other_time = min_probe_round_trip_ + 2 * queue_.get_excess_delay();
  const Duration time = is_request_fragmented() ? std::max(round_trip - other_time, 0ns) : 0ns;
  transfer_time_ = std::min(time, (7 * transfer_time_.value_or(time) + time) / 8);
}

void LinkMonitor::add_exchange(const Exchange& exchange) {
  if (exchanges_.size() == kMaxExchangeCount) {
    exchanges_.erase(exchanges_.begin());
  }
  exchanges_.push_back(exchange);
}

std::optional<LinkMonitor::QueueSample> LinkMonitor::record_reply(RobotTime now, std::uint64_t id,
                                                                  const auto& timing) {
  constexpr bool kIsProbe = std::is_same_v<decltype(timing), const proto::ProbeReply&>;
  const auto exchange = std::ranges::find_if(exchanges_, [&](const Exchange& entry) {
    return entry.id == id && entry.is_probe == kIsProbe;
  });
  if (exchange == exchanges_.end() || ++exchange->delivery.received_copy_count > 1) {
    return std::nullopt;
  }
  const RobotTime send_time = exchange->send_time;
  const bool follows_lost_probe = std::any_of(exchanges_.begin(), exchange,
                                              [](const Exchange& entry) { return entry.is_probe; });
  std::erase_if(exchanges_, [&](const Exchange& entry) {
    return !entry.needs_report && entry.send_time <= send_time && (entry.is_probe || !kIsProbe);
  });
  const Duration elapsed = std::min(now - sample_time_.value_or(now), kMaxSampleInterval);
  sample_time_ = now;
  if (timing.has_arrival_time_us()) {
    Duration hold_time{};
    if constexpr (!kIsProbe) {
      hold_time = std::clamp(Duration{timing.hold_time_ns()}, 0ns, now - send_time);
    }
    const Duration round_trip = now - send_time - hold_time;
    queue_.add_sample(timing.arrival_time_us() - to_wrapped_microseconds(send_time), round_trip,
                      kIsProbe);
    update_transfer_time(round_trip, kIsProbe);
  }
  return QueueSample{queue_.get_queueing_delay(kIsProbe ? 1 : request_packet_count_), elapsed,
                     kIsProbe, follows_lost_probe};
}

std::optional<LinkMonitor::QueueSample> LinkMonitor::record_downlink(
    RobotTime now, const Endpoint& source, const proto::DownlinkMessage& message) {
  if (source != owner_) {
    return std::nullopt;
  }
  reply_time_ = now;
  switch (message.body_case()) {
    case proto::DownlinkMessage::kChunk:
      expected_hold_time_ = Duration{message.chunk().schedule().expected_hold_time_ns()};
      return record_reply(now, message.chunk().sequence(), message.chunk().schedule());
    case proto::DownlinkMessage::kGoLocal:
      return record_reply(now, message.go_local().sequence(), message.go_local().schedule());
    case proto::DownlinkMessage::kProbeReply:
      return record_reply(now, message.probe_reply().probe_id(), message.probe_reply());
    default:
      return std::nullopt;
  }
}

std::optional<LinkMonitor::Delivery> LinkMonitor::poll_delivery() {
  for (Exchange& exchange : exchanges_) {
    const Delivery delivery = exchange.delivery;
    if (exchange.needs_report && (exchange.deadline < reply_time_ ||
                                  delivery.received_copy_count >= delivery.expected_copy_count)) {
      exchange.needs_report = false;
      return delivery;
    }
  }
  return std::nullopt;
}

}  // namespace fleetbrain
