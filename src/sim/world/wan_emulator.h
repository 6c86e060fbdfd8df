#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "sim/scenario/zones.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

inline constexpr std::size_t kIpHeaderBytes = 28;  // IPv4 and UDP.

// One time for each queue. Zone z has the outbound queue 2z and the inbound queue 2z + 1. With
// [cellular], the uplink and the downlink of each site follow those of the zones. Each fault that
// sets a rate then has two queues, so that a backlog at one rate does not outlast that rate.
using WanQueueTimes = std::vector<Duration>;

// The links between the zones and the backbone, for the traffic of one thread or process. Several
// emulators share the links' rates through a SharedWanQueues. Not thread-safe.
class WanEmulator {
 public:
  // `scenario` must outlive the emulator.
  explicit WanEmulator(const Scenario& scenario);

  // Registers the further brain with the next index.
  void add_brain(std::uint32_t zone) { brains_.push_back({zone}); }
  // 0 for an unknown brain.
  [[nodiscard]] std::uint32_t get_zone(std::uint32_t brain) const {
    return brain < brains_.size() ? brains_[brain].zone : 0;
  }

  // Both accept every fault. One that sets a rate must be an element of the scenario's faults.
  void start_fault(const Fault& fault);
  void end_fault(const Fault& fault);

  // Returns the delay of a UDP packet between two zones, or nothing if it is lost.
  std::optional<Duration> forward_datagram(Duration now, std::uint32_t source_zone,
                                           std::uint32_t destination_zone,
                                           std::size_t payload_bytes, Random& random);
  // The same for a message over TCP, which waits in a full queue and is retransmitted after a loss.
  std::optional<Duration> forward_message(Duration now, std::uint32_t source_zone,
                                          std::uint32_t destination_zone, std::size_t byte_count,
                                          Random& random);
  // Returns the time in the queue of a site's cellular link, or nothing if the packet is dropped.
  std::optional<Duration> enqueue_cellular_packet(Duration now, std::uint32_t site, bool is_uplink,
                                                  std::size_t payload_bytes);
  // Without the queues. Absent in an outage.
  [[nodiscard]] std::optional<Duration> get_path_delay(std::uint32_t source_zone,
                                                       std::uint32_t destination_zone) const;

  // Returns the transmission time that each queue has accepted since the previous call.
  WanQueueTimes take_usage() { return std::exchange(usage_, WanQueueTimes(usage_.size())); }
  // Adopts SharedWanQueues::get_idle_times.
  void raise_idle_times(const WanQueueTimes& idle_times);

 private:
  // Returns (zone, queue) for the outbound side of the source and the inbound side of the
  // destination.
  [[nodiscard]] std::array<std::pair<std::uint32_t, std::size_t>, 2> list_queues(
      std::uint32_t source_zone, std::uint32_t destination_zone) const;
  // Returns the time until the queue has sent the bytes.
  Duration enqueue_bytes(Duration now, std::size_t queue, std::size_t byte_count, double mbit_s);
  void update_link(std::uint32_t zone);

  const Scenario& scenario_;
  std::vector<BrainLocation> brains_;
  std::vector<const Fault*> faults_;                   // In the order of their starts.
  std::vector<std::optional<WanSettings>> links_;      // Per zone; absent in an outage.
  std::vector<std::size_t> outbound_queues_;           // Per zone, at its current rate.
  std::vector<std::uint32_t> cellular_outage_counts_;  // Per site, with [cellular].
  WanQueueTimes idle_times_;                           // When each queue becomes empty.
  WanQueueTimes usage_;
};

// The queues' state over the traffic of all emulators.
class SharedWanQueues {
 public:
  // `usage` is a result of WanEmulator::take_usage, for the time from `start_time` on.
  void add_usage(Duration start_time, const WanQueueTimes& usage);
  [[nodiscard]] const WanQueueTimes& get_idle_times() const { return idle_times_; }

 private:
  WanQueueTimes idle_times_;
};

// Whether a link between zones, or a cellular one, has a rate at any time of the run.
bool has_limited_wan(const Scenario& scenario);

}  // namespace fleetbrain::sim
