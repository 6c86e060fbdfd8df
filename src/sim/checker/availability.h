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
  // `context` must outlive the object.
  explicit Availability(const RunContext& context);

  // The chunks that the running brains could compute in `interval`.
  [[nodiscard]] double get_chunk_capacity(const Interval& interval) const;
  // Whether the workers that run and that robots can reach, or the access point of `robot`, cannot
  // carry the MinimumDemand.
  [[nodiscard]] bool is_capacity_short(const PowerOnEvent& robot, Duration time) const;
  // Whether all workers of the brain run at full speed, and robots can reach it.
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
    std::vector<double>
        worker_capacities_hz;  // Per brain: one worker's part of the previous member.
    bool has_reachable_brain = false;
    std::vector<bool> usable_brains;
    std::vector<bool> site_quorums;
  };

  [[nodiscard]] const Segment& find_segment(Duration time) const;
  // The brain of each worker that is out of service at `time`, as far as P8 allows its failure.
  [[nodiscard]] std::vector<std::uint32_t> list_failed_workers(Duration time) const;

  const RunContext& context_;
  MinimumDemand minimum_demand_;
  std::vector<std::pair<Interval, std::uint32_t>>
      worker_outages_;  // With the brain; by start time.
  std::vector<Segment> segments_;
  std::vector<Duration> recovery_times_;
};

}  // namespace fleetbrain::sim
