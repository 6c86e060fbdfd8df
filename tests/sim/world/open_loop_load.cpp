#include "sim/world/open_loop_load.h"

#include <cmath>
#include <deque>
#include <functional>

#include "sim/scenario/phy_rate.h"
#include "sim/world/event_queue.h"
#include "support/common/datagram.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kWarmup = 500ms;
constexpr Duration kHoldTime = 80ms;
constexpr Duration kDeadline = 200ms;
constexpr Duration kMaxSyncHoldTime = 125ms;
// The cell advances by at most this much at once, so no hold time may be shorter.
constexpr Duration kMaxStep = 1ms;
constexpr Duration kSmallExchangeAirtime = 320us;
constexpr std::size_t kReplyBytes = 1000;
constexpr std::size_t kSyncBytes = 150;
constexpr std::size_t kIpUdpHeaderBytes = 28;
constexpr std::size_t kProtocolHeaderBytes = 69;  // The cipher's and a fragment's.
constexpr std::size_t kParityGroupSize = 16;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

class LoadGenerator {
 public:
  LoadGenerator(const OpenLoopLoad& load, WifiCell& cell, std::uint64_t seed)
      : load_(load), cell_(cell), random_(seed) {}

  OpenLoopResult run_load() {
    cell_.apply_settings(load_.wifi);
    const std::vector<Duration> staggered_phases = compute_staggered_phases();
    std::uint32_t active_count = 0;
    for (std::uint32_t station = 0; station < load_.station_count; ++station) {
      // Consecutive robot ids give the active and the idle stations equal shares of slow ones.
      const std::uint32_t idle_count = station - active_count;
      cell_.add_station(is_active(station) ? active_count++ : load_.station_count - 1 - idle_count);
      const Duration phase = load_.phases == RequestPhases::kRandom
                                 ? random_.draw_duration(0s, get_period(station))
                                 : staggered_phases[station];
      schedule_request(station, load_.max_timing_error + phase);
      schedule_sync(station, random_.draw_duration(0s, 1s));
    }
    const Duration end_time = kWarmup + load_.duration + kDeadline;
    while (now_ < end_time) {
      now_ = std::min(now_ + kMaxStep, events_.get_next_time());
      cell_.advance_time(now_);
      while (events_.get_next_time() <= now_) {
        events_.pop_event()();
      }
    }
    return summarize_requests();
  }

 private:
  struct Exchange : OpenLoopRequest {
    bool is_sync;
    std::size_t reply_bytes;
    std::size_t missing_packet_count;
  };

  [[nodiscard]] bool is_active(std::uint32_t station) const {
    return is_in_even_sample(station / group_size_, load_.active_fraction);
  }
  [[nodiscard]] Duration get_period(std::uint32_t station) const {
    return from_seconds(1 / (is_active(station) ? load_.active_hz : load_.idle_hz));
  }
  [[nodiscard]] std::uint32_t get_frame_bytes(std::uint32_t station) const {
    return is_active(station) ? load_.active_bytes : load_.idle_bytes;
  }

  // Divides the active period into intervals in proportion to airtime. Each group of active
  // stations has its own interval, and idle groups share one in successive periods.
  [[nodiscard]] std::vector<Duration> compute_staggered_phases() const {
    const std::int64_t period_ratio = std::lround(load_.active_hz / load_.idle_hz);
    struct Position {
      double offset_s;
      std::int64_t period_index;
    };
    std::vector<Position> positions;  // By group.
    Position idle_position{0, period_ratio};
    double total_s = 0;
    for (std::uint32_t station = 0; station < load_.station_count; station += group_size_) {
      if (!is_active(station) && ++idle_position.period_index < period_ratio) {
        positions.push_back(idle_position);
        continue;
      }
      positions.push_back({total_s, 0});
      idle_position = is_active(station) ? idle_position : positions.back();
      total_s += to_seconds(kSmallExchangeAirtime) +
                 8.0 * get_frame_bytes(station) / get_phy_bit_rate(load_.wifi, load_.wifi.mcs);
    }
    const Duration period = from_seconds(1 / load_.active_hz);
    std::vector<Duration> phases(load_.station_count);
    for (std::uint32_t station = 0; station < load_.station_count; ++station) {
      const auto [offset_s, period_index] = positions[station / group_size_];
      phases[station] = scale_duration(period, offset_s / total_s) + period_index * period;
    }
    return phases;
  }

  void schedule_request(std::uint32_t station, Duration nominal_time) {
    const Duration error = random_.draw_duration(-load_.max_timing_error, load_.max_timing_error);
    events_.push_event(nominal_time + error, [=, this] {
      const std::size_t sync_bytes = std::exchange(pending_sync_bytes_[station], 0);
      start_exchange(station, get_frame_bytes(station) + sync_bytes, kReplyBytes + sync_bytes,
                     false);
      schedule_request(station, nominal_time + get_period(station));
    });
  }

  void schedule_sync(std::uint32_t station, Duration time) {
    events_.push_event(time, [=, this] {
      if (load_.piggybacks_syncs) {
        pending_sync_bytes_[station] = kSyncBytes;
      } else {
        start_exchange(station, kSyncBytes, kSyncBytes, true);
      }
      schedule_sync(station, time + random_.draw_duration(750ms, 1250ms));
    });
  }

  void start_exchange(std::uint32_t station, std::size_t request_bytes, std::size_t reply_bytes,
                      bool is_sync) {
    const std::size_t data_count =
        divide_rounding_up(request_bytes, kMaxPacketBytes - kProtocolHeaderBytes);
    const std::size_t parity_count =
        data_count > 1 ? divide_rounding_up(data_count, kParityGroupSize) : 0;
    const std::size_t packet_bytes =
        divide_rounding_up(request_bytes, data_count) + kProtocolHeaderBytes + kIpUdpHeaderBytes;
    Exchange& exchange =
        exchanges_.emplace_back(Exchange{{station, now_}, is_sync, reply_bytes, data_count});
    for (std::size_t index = 0; index < data_count + parity_count; ++index) {
      cell_.enqueue_packet(station, LinkDirection::kUplink, packet_bytes,
                           [this, &exchange](Duration time) { receive_packet(exchange, time); });
    }
  }

  void receive_packet(Exchange& exchange, Duration time) {
    if (exchange.arrival_time || --exchange.missing_packet_count > 0) {
      return;
    }
    exchange.arrival_time = time;
    const Duration hold_time =
        exchange.is_sync ? random_.draw_duration(kMaxStep, kMaxSyncHoldTime) : kHoldTime;
    events_.push_event(time + hold_time, [this, &exchange] {
      cell_.enqueue_packet(exchange.station_index, LinkDirection::kDownlink,
                           exchange.reply_bytes + kIpUdpHeaderBytes,
                           [&exchange](Duration reply_time) { exchange.reply_time = reply_time; });
    });
  }

  [[nodiscard]] OpenLoopResult summarize_requests() const {
    OpenLoopResult result;
    double delivered_count = 0;
    double timely_count = 0;
    for (const Exchange& exchange : exchanges_) {
      const Duration send_time = exchange.send_time;
      if (!exchange.is_sync && send_time >= kWarmup && send_time < kWarmup + load_.duration) {
        result.requests.push_back(exchange);
        delivered_count += exchange.arrival_time ? 1 : 0;
        timely_count += exchange.reply_time && exchange.reply_time <= send_time + kDeadline ? 1 : 0;
      }
    }
    result.delivered_fraction = delivered_count / static_cast<double>(result.requests.size());
    result.timely_fraction = timely_count / static_cast<double>(result.requests.size());
    return result;
  }

  const OpenLoopLoad& load_;
  WifiCell& cell_;
  Random random_;
  std::uint32_t group_size_ = load_.phases == RequestPhases::kBatched ? load_.batch_size : 1;
  std::vector<std::size_t> pending_sync_bytes_ = std::vector<std::size_t>(load_.station_count);
  EventQueue<std::function<void()>> events_;
  std::deque<Exchange> exchanges_;
  Duration now_{};
};

}  // namespace

OpenLoopResult run_open_loop_load(const OpenLoopLoad& load, WifiCell& cell, std::uint64_t seed) {
  return LoadGenerator(load, cell, seed).run_load();
}

}  // namespace fleetbrain::sim
