#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "sim/world/wifi_cell.h"

namespace fleetbrain::sim {

enum class AccessCategory : std::uint8_t { kBestEffort, kVideo };

// Scenarios use the defaults. The comparison with ns-3 needs other values.
struct MacOptions {
  std::uint32_t max_attempt_count = 7;
  Duration packet_lifetime = 500ms;
  AccessCategory downlink_category = AccessCategory::kBestEffort;
};

// An 802.11ax cell of 80 MHz with EDCA, A-MPDU aggregation and optional RTS/CTS, in
// which every node hears every other. Backoff counters are stored as absolute slot numbers, so a
// transmission costs O(log station count) and an idle slot nothing.
class ContentionCell final : public WifiCell {
 public:
  explicit ContentionCell(Random random, const MacOptions& options = {});

  std::uint32_t add_station(std::uint32_t robot_id) override;
  void advance_time(Duration time) override;
  void apply_settings(const WifiSettings& wifi) override { wifi_ = wifi; }
  void enqueue_packet(std::uint32_t station_index, LinkDirection direction, std::size_t byte_count,
                      DeliveryHandler handler) override;

 private:
  static constexpr std::uint32_t kAccessPoint = UINT32_MAX;  // A node is this or a station index.

  struct Packet {
    Duration enqueue_time;
    std::uint32_t byte_count;  // With the MAC overhead.
    std::uint32_t attempt_count;
    DeliveryHandler handler;
  };
  using PacketQueue = std::deque<Packet>;
  // The defaults are those of the best-effort category.
  struct Backoff {
    std::uint32_t min_window = 15;
    std::uint32_t max_window = 1023;
    std::uint32_t window = min_window;
    std::int64_t end_slot = 0;
  };
  struct Station {
    std::uint32_t robot_id;
    Backoff backoff;
    PacketQueue uplink;
    PacketQueue downlink;
  };
  // The first `packet_count` packets of `queue`.
  struct Aggregate {
    std::uint32_t node;
    PacketQueue* queue;
    std::size_t packet_count = 0;
    Duration airtime{};
    bool uses_rts = false;
  };

  [[nodiscard]] Duration get_slot_time(std::int64_t slot) const;
  [[nodiscard]] bool has_packets(std::uint32_t node) const;
  Backoff& get_backoff(std::uint32_t node);
  void draw_backoff(Backoff& backoff);
  void start_contending(std::uint32_t node);
  // INT64_MAX if no node has packets.
  [[nodiscard]] std::int64_t get_next_slot() const;
  void run_slot(std::int64_t slot);
  void continue_txop();
  // More than one aggregate is a collision.
  void transmit_aggregates(Duration start_time, std::span<const Aggregate> aggregates);
  // Drops expired packets first. Returns nothing if the node has no other.
  std::optional<Aggregate> build_aggregate(std::uint32_t node, Duration time);
  void finish_attempt(const Aggregate& aggregate, std::optional<Duration> delivery_time);

  Random random_;
  MacOptions options_;
  WifiSettings wifi_;
  std::deque<Station> stations_;
  Backoff access_point_backoff_;
  std::deque<std::uint32_t> downlink_order_;  // The stations with downlink packets, round robin.
  // The end slot and the index of each station that has uplink packets.
  using Contender = std::pair<std::int64_t, std::uint32_t>;
  std::priority_queue<Contender, std::vector<Contender>, std::greater<>> contenders_;
  Duration now_{};
  std::optional<Duration> txop_end_time_;  // While the access point may send without contention.
  Duration busy_end_time_{};
  std::int64_t first_idle_slot_ = 0;  // The number of the slot that starts AIFS after that time.
};

}  // namespace fleetbrain::sim
