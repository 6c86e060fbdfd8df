#pragma once

#include <cstdint>
#include <vector>

#include "sim/checker/interval_set.h"
#include "sim/checker/minimum_demand.h"
#include "sim/checker/run_context.h"

namespace fleetbrain::sim {

// What the applied faults left of the pool and of the ledgers. It uses nothing that the product
// reports about itself.
class Availability {
 public:
  explicit Availability(const RunContext& context);

  // The chunks that the running brains could compute in `interval`.
  [[nodiscard]] double get_chunk_capacity(const Interval& interval) const;
  // Whether the brains that robots can reach have less capacity than the nominal demand, without
  // `failed_worker_count` of their workers.
  [[nodiscard]] bool is_overloaded(Duration time, std::uint32_t failed_worker_count = 0) const;
  // Whether those brains, or the access point of `robot`, cannot carry even the MinimumDemand.
  [[nodiscard]] bool is_capacity_short(const PowerOnEvent& robot, Duration time,
                                       std::uint32_t failed_worker_count) const;
  // Whether the brain runs at full speed and robots can reach it.
  [[nodiscard]] bool is_brain_usable(std::uint32_t brain, Duration time) const;
  // Whether the site's ledger can commit a robot's request.
  [[nodiscard]] bool has_quorum(std::uint32_t site, Duration time) const;
  // The instants from which P4 counts for every robot, sorted: kills, and ends of brain faults.
  [[nodiscard]] const std::vector<Duration>& get_recovery_times() const { return recovery_times_; }

  struct BrainState {
    bool is_stopped = false;
    bool is_paused = false;
    bool is_replica_stalled = false;
    bool is_replica_failed = false;  // Stalled, and it has to recover afterwards.
    bool is_cut_from_robots = false;
    double slow_factor = 1;
    // Two brains are connected if the same partitions include them.
    std::vector<const AppliedFault*> partitions;

    [[nodiscard]] bool is_running() const { return !is_stopped && !is_paused; }
    [[nodiscard]] bool is_reachable() const { return is_running() && !is_cut_from_robots; }
  };

 private:
  // A time during which no fault starts or ends.
  struct Segment {
    Interval interval;
    double capacity_hz = 0;
    double reachable_capacity_hz = 0;
    double spare_worker_count = 0;  // Negative in overload.
    std::vector<bool> usable_brains;
    std::vector<bool> site_quorums;
  };

  [[nodiscard]] const Segment& find_segment(Duration time) const;

  MinimumDemand minimum_demand_;
  double worker_capacity_hz_;
  std::vector<Segment> segments_;
  std::vector<Duration> recovery_times_;
};

}  // namespace fleetbrain::sim
