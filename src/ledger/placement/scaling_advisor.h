#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "ledger/placement/pool_view.h"
#include "proto/site_status.pb.h"

namespace fleetbrain {

// Decides how many joining brains a site needs in each zone, for an autoscaler that sums the counts
// over the sites. See journal/decisions/placement/autoscaling.md.
class ScalingAdvisor {
 public:
  // Call it about once a second.
  void record_sample(BrainTime now, const PoolView& pool, std::uint64_t queued_task_count);
  // Each zone that the site may use, with its desired_brain_count.
  [[nodiscard]] std::vector<proto::ZoneStatus> describe_zones(const PoolView& pool) const;

 private:
  struct Sample {
    BrainTime time;
    double demand_hz = 0;
  };
  struct Request {
    double brain_hz = 0;     // The capacity of one brain.
    double capacity_hz = 0;  // Requested.
    int brain_count = 0;     // At the last sample.
    BrainTime supply_time;   // When the zone last met the request, or grew.
    BrainTime reachable_time;
  };

  [[nodiscard]] double forecast_demand(BrainTime now, Duration lead_time) const;
  // The most capacity that the zone can be expected to supply.
  static double update_supply(BrainTime now, const ZoneView& zone, Duration start_delay,
                              Request& request);

  std::deque<Sample> samples_;
  std::map<std::string, Request> requests_;
};

}  // namespace fleetbrain
