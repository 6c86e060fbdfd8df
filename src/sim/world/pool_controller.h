#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/history/events.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

// Decides which further brains start and which brains the autoscaler ends. The run mode applies its
// decisions. Performs no I/O; not thread-safe.
class PoolController {
 public:
  // `scenario` must outlive the controller.
  explicit PoolController(const Scenario& scenario);

  // Both accept every fault. `brains` is the resolved target.
  void start_fault(Duration now, const Fault& fault, const std::vector<std::uint32_t>& brains);
  void end_fault(const Fault& fault);

  // Returns the sites whose leaders the autoscaler reads now.
  std::vector<std::uint32_t> poll_due_sites(Duration now);
  // `brain_counts` holds the brains that the site requests, by the zone's name.
  void set_site_demand(Duration now, std::uint32_t site,
                       const std::map<std::string, double>& brain_counts);

  // Returns the new BrainStartEvents, BrainTerminationEvents and RunErrorEvents, in order.
  std::vector<Event> take_events() { return std::exchange(events_, {}); }
  // Of the initial and the further brains, by index.
  [[nodiscard]] const std::vector<BrainLocation>& get_locations() const { return locations_; }
  // Of the further brains of a zone, as the API names it.
  [[nodiscard]] std::string get_pool_name(const std::string& zone_name) const;

 private:
  struct Zone {
    std::set<std::uint32_t> brains;  // Without those that have been told to end for good.
    std::vector<double> site_demands;
    std::size_t count = 0;  // The latest that `site_demands` gave.
    // The counts that applied within kScaleDownDelay, each with the time at which it last did.
    std::deque<std::pair<Duration, std::size_t>> recent_counts;
  };

  void scale_zone(Duration now, std::uint32_t zone_index);
  void start_brains(Duration now, std::uint32_t zone_index, std::size_t count);
  [[nodiscard]] bool has_fault(FaultKind kind, std::uint32_t zone) const;

  const Scenario& scenario_;
  std::uint32_t max_brain_count_;
  std::vector<BrainLocation> locations_;
  std::vector<Zone> zones_;
  std::vector<const Fault*> faults_;
  std::vector<Event> events_;
  Duration next_poll_time_ = Duration::min();
};

}  // namespace fleetbrain::sim
