#pragma once

#include <cstdint>
#include <vector>

#include "sim/checker/interval_set.h"
#include "sim/checker/minimum_demand.h"
#include "sim/checker/quorum_model.h"

namespace fleetbrain::sim {

// What the applied faults left of the pool and of the ledgers. It uses nothing that the product
// reports about itself.
class Availability {
 public:
  // `context` must outlive the object.
  explicit Availability(const RunContext& context);

  // The chunks that the running brains could compute in `interval`.
  [[nodiscard]] double get_chunk_capacity(const Interval& interval) const;
  // Whether the workers that run and that the site of `robot` can reach and may use, or its access
  // point, cannot carry the MinimumDemand. A shortage that an autoscaler can end counts only
  // briefly.
  [[nodiscard]] bool is_capacity_short(const PowerOnEvent& robot, Duration time) const;
  // Whether all workers of the brain run at full speed, and the site's robots can reach it.
  [[nodiscard]] bool is_brain_usable(std::uint32_t site, std::uint32_t brain, Duration time) const;
  // Whether the site's ledger can commit a robot's request.
  [[nodiscard]] bool has_quorum(std::uint32_t site, Duration time) const;
  // The instants from which P4 counts for every robot, sorted: kills, and ends of brain faults.
  [[nodiscard]] const std::vector<Duration>& get_recovery_times() const { return recovery_times_; }

 private:
  struct ZoneState {
    std::optional<WanSettings> link;  // Absent in an outage.
    double reachable_capacity_hz = 0;
    bool has_reachable_brain = false;
    bool can_start_brains = false;
  };
  // A time during which no fault starts or ends, and no brain starts or is removed.
  struct Segment {
    Interval interval;
    double capacity_hz = 0;
    std::vector<ZoneState> zones;
    std::vector<double> worker_capacities_hz;  // Per brain: one worker's reachable capacity.
    std::vector<bool> usable_brains;
    std::vector<bool> site_quorums;
  };

  [[nodiscard]] Segment make_segment(const Interval& interval,
                                     const std::vector<BrainState>& brains) const;
  // Whether requests from a home zone get through to `zone`, and their chunks return in time.
  [[nodiscard]] bool has_path(const Segment& segment, std::uint32_t home_zone,
                              std::uint32_t zone) const;
  [[nodiscard]] double get_zone_capacity_hz(const Segment& segment, std::uint32_t zone,
                                            Duration time) const;
  [[nodiscard]] bool are_workers_short(std::uint32_t home_zone, Duration time) const;
  void find_overdue_shortages(std::uint32_t home_zone);
  [[nodiscard]] const Segment& find_segment(Duration time) const;
  // The brain of each worker that is out of service at `time`, as far as P8 allows its failure.
  [[nodiscard]] std::vector<std::uint32_t> list_failed_workers(Duration time) const;

  const RunContext& context_;
  MinimumDemand minimum_demand_;
  std::vector<std::pair<Interval, std::uint32_t>>
      worker_outages_;  // With the brain; by start time.
  std::vector<Segment> segments_;
  std::vector<std::uint32_t> home_zones_;
  std::vector<std::uint32_t> common_zones_;
  std::vector<IntervalSet> overdue_shortages_;  // Per zone.
  std::vector<Duration> recovery_times_;
};

}  // namespace fleetbrain::sim
