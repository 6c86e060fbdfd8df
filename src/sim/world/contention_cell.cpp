#include "sim/world/contention_cell.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "sim/scenario/phy_rate.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kSlotTime = 9us;
constexpr Duration kSifs = 16us;
constexpr Duration kAifs = kSifs + 3 * kSlotTime;
constexpr Duration kPreambleTime = 44us;
constexpr Duration kControlFrameTime = 30us;  // RTS, CTS or block ack.
// Stands for the senders' response timeouts. Fitted to ns-3; see
// journal/decisions/link/contention_model.md.
constexpr Duration kCollisionRecoveryTime = 30us;
constexpr Duration kVideoTxopLimit = 4096us;
constexpr std::uint32_t kMacOverheadBytes = 44;
constexpr std::size_t kMaxAggregatePacketCount = 64;
constexpr std::uint32_t kMaxAggregateBytes = 65'535;
constexpr Duration kMaxAggregateAirtime = 5484us;

Duration get_airtime(std::uint32_t byte_count, double bit_rate) {
  const double symbol_count = std::ceil(8.0 * byte_count / (bit_rate * to_seconds(kSymbolTime)));
  return kPreambleTime + static_cast<std::int64_t>(symbol_count) * kSymbolTime;
}

}  // namespace

ContentionCell::ContentionCell(Random random, const MacOptions& options)
    : random_(random), options_(options) {
  if (options.downlink_category == AccessCategory::kVideo) {
    access_point_backoff_ = {.min_window = 7, .max_window = 15};
  }
}

std::uint32_t ContentionCell::add_station(std::uint32_t robot_id) {
  stations_.push_back({robot_id});
  return static_cast<std::uint32_t>(stations_.size() - 1);
}

void ContentionCell::advance_time(Duration time) {
  while (true) {
    if (txop_end_time_ && busy_end_time_ < time) {
      continue_txop();
    } else if (const auto slot = get_next_slot(); slot < INT64_MAX && get_slot_time(slot) < time) {
      run_slot(slot);
    } else {
      break;
    }
  }
  now_ = time;
}

void ContentionCell::enqueue_packet(std::uint32_t station_index, LinkDirection direction,
                                    std::size_t byte_count, DeliveryHandler handler) {
  const bool is_uplink = direction == LinkDirection::kUplink;
  if (const std::uint32_t node = is_uplink ? station_index : kAccessPoint; !has_packets(node)) {
    start_contending(node);
  }
  Station& station = stations_[station_index];
  if (!is_uplink && station.downlink.empty()) {
    downlink_order_.push_back(station_index);
  }
  (is_uplink ? station.uplink : station.downlink)
      .push_back({now_, static_cast<std::uint32_t>(byte_count) + kMacOverheadBytes, 0,
                  std::move(handler)});
}

Duration ContentionCell::get_slot_time(std::int64_t slot) const {
  return busy_end_time_ + kAifs + (slot - first_idle_slot_) * kSlotTime;
}

bool ContentionCell::has_packets(std::uint32_t node) const {
  return node == kAccessPoint ? !downlink_order_.empty() : !stations_[node].uplink.empty();
}

ContentionCell::Backoff& ContentionCell::get_backoff(std::uint32_t node) {
  return node == kAccessPoint ? access_point_backoff_ : stations_[node].backoff;
}

void ContentionCell::draw_backoff(Backoff& backoff) {
  backoff.end_slot =
      first_idle_slot_ + static_cast<std::int64_t>(random_.draw_index(backoff.window + 1));
}

// A node whose backoff has ended uses the next slot of an idle channel, and backs off on a busy
// one.
void ContentionCell::start_contending(std::uint32_t node) {
  Backoff& backoff = get_backoff(node);
  if (now_ >= busy_end_time_) {
    const Duration idle_time = std::max(now_ - get_slot_time(first_idle_slot_), 0ns);
    backoff.end_slot =
        std::max(backoff.end_slot, first_idle_slot_ + (idle_time + kSlotTime - 1ns) / kSlotTime);
  } else if (backoff.end_slot < first_idle_slot_) {
    draw_backoff(backoff);
  }
  if (node != kAccessPoint) {
    contenders_.emplace(backoff.end_slot, node);
  }
}

std::int64_t ContentionCell::get_next_slot() const {
  return std::min(contenders_.empty() ? INT64_MAX : contenders_.top().first,
                  has_packets(kAccessPoint) ? access_point_backoff_.end_slot : INT64_MAX);
}

void ContentionCell::run_slot(std::int64_t slot) {
  const Duration start_time = get_slot_time(slot);
  boost::container::small_vector<Aggregate, 8> aggregates;
  const auto add_aggregate = [&](std::uint32_t node) {
    if (const auto aggregate = build_aggregate(node, start_time)) {
      aggregates.push_back(*aggregate);
    }
  };
  for (; !contenders_.empty() && contenders_.top().first == slot; contenders_.pop()) {
    add_aggregate(contenders_.top().second);
  }
  if (access_point_backoff_.end_slot == slot) {
    add_aggregate(kAccessPoint);
  }
  if (aggregates.empty()) {
    return;
  }
  first_idle_slot_ = slot + 1;
  transmit_aggregates(start_time, {aggregates.data(), aggregates.size()});
  if (options_.downlink_category == AccessCategory::kVideo && aggregates[0].node == kAccessPoint) {
    txop_end_time_ = start_time + kVideoTxopLimit;
  }
}

void ContentionCell::continue_txop() {
  const Duration start_time = busy_end_time_ + kSifs;
  const std::optional<Aggregate> aggregate = build_aggregate(kAccessPoint, start_time);
  if (aggregate && start_time + aggregate->airtime <= txop_end_time_) {
    transmit_aggregates(start_time, {&*aggregate, 1});
  } else {
    txop_end_time_.reset();
  }
}

void ContentionCell::transmit_aggregates(Duration start_time,
                                         std::span<const Aggregate> aggregates) {
  const bool is_collision = aggregates.size() > 1;
  Duration end_time = start_time;
  for (const Aggregate& aggregate : aggregates) {
    Duration airtime = aggregate.airtime;
    if (aggregate.uses_rts) {
      airtime = is_collision ? kControlFrameTime : airtime + 2 * (kControlFrameTime + kSifs);
    }
    end_time = std::max(end_time, start_time + airtime);
  }
  busy_end_time_ = end_time + (is_collision ? kCollisionRecoveryTime : kSifs + kControlFrameTime);
  for (const Aggregate& aggregate : aggregates) {
    finish_attempt(aggregate, is_collision ? std::nullopt : std::optional(end_time));
  }
  if (options_.downlink_category == AccessCategory::kVideo) {
    --access_point_backoff_.end_slot;  // Its AIFS is one slot shorter.
  }
}

std::optional<ContentionCell::Aggregate> ContentionCell::build_aggregate(std::uint32_t node,
                                                                         Duration time) {
  const bool is_downlink = node == kAccessPoint;
  while (has_packets(node)) {
    Station& station = stations_[is_downlink ? downlink_order_.front() : node];
    PacketQueue& queue = is_downlink ? station.downlink : station.uplink;
    while (!queue.empty() && time - queue.front().enqueue_time > options_.packet_lifetime) {
      queue.pop_front();
    }
    const double bit_rate = get_phy_bit_rate(wifi_, get_station_mcs(wifi_, station.robot_id));
    Aggregate aggregate{node, &queue};
    std::uint32_t byte_count = 0;
    for (const Packet& packet : queue) {
      byte_count += packet.byte_count;
      const Duration airtime = get_airtime(byte_count, bit_rate);
      if (aggregate.packet_count > 0 &&
          (aggregate.packet_count == kMaxAggregatePacketCount || byte_count > kMaxAggregateBytes ||
           airtime > kMaxAggregateAirtime)) {
        break;
      }
      ++aggregate.packet_count;
      aggregate.airtime = airtime;
      aggregate.uses_rts = wifi_.use_rts && byte_count > kRtsThresholdBytes;
    }
    if (aggregate.packet_count > 0) {
      return aggregate;
    }
    if (is_downlink) {
      downlink_order_.pop_front();
    }
  }
  return std::nullopt;
}

void ContentionCell::finish_attempt(const Aggregate& aggregate,
                                    std::optional<Duration> delivery_time) {
  // Earlier packets have had at least as many attempts, so those that are finished form a prefix.
  PacketQueue& queue = *aggregate.queue;
  std::ptrdiff_t finished_count = 0;
  for (std::size_t index = 0; index < aggregate.packet_count; ++index) {
    Packet& packet = queue[index];
    if (delivery_time) {
      packet.handler(*delivery_time);
    }
    ++packet.attempt_count;
    finished_count += delivery_time || packet.attempt_count == options_.max_attempt_count ? 1 : 0;
  }
  queue.erase(queue.begin(), queue.begin() + finished_count);
  if (aggregate.node == kAccessPoint && finished_count > 0) {
    if (!queue.empty()) {
      downlink_order_.push_back(downlink_order_.front());
    }
    downlink_order_.pop_front();
  }
  Backoff& backoff = get_backoff(aggregate.node);
  backoff.window = finished_count > 0 ? backoff.min_window
                                      : std::min(2 * backoff.window + 1, backoff.max_window);
  draw_backoff(backoff);
  if (aggregate.node != kAccessPoint && !queue.empty()) {
    contenders_.emplace(backoff.end_slot, aggregate.node);
  }
}

}  // namespace fleetbrain::sim
