#pragma once

#include <deque>
#include <map>
#include <optional>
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
  // The request to one zone whose brains join. Capacities are the site's part of the brains'.
  struct Request {
    double brain_hz = 0;     // Of one brain.
    double capacity_hz = 0;  // Requested.
    double supply_hz = 0;
    int brain_count = 0;
    std::optional<BrainTime> outage_time;    // Since when none of its brains reports.
    std::optional<BrainTime> shortage_time;  // Since when it has fallen short, and has not grown.
    std::optional<BrainTime> empty_time;     // Since when it has had a request and no brain.
    std::optional<BrainTime> start_time;     // Since when a further brain is awaited.
    bool was_met = true;                     // At the last sample.
  };

  [[nodiscard]] std::optional<double> compute_mean_demand(BrainTime begin, BrainTime end) const;
  // In Hz per second; 0 unless the demand has risen from each of the last windows to the next.
  [[nodiscard]] double compute_trend(BrainTime now, Duration window, double rate_hz) const;
  [[nodiscard]] double forecast_demand(BrainTime now, Duration lead_time, double rate_hz,
                                       bool is_site_short) const;
  void update_supply(BrainTime now, const ZoneView& zone, bool is_site_short, Request& request);

  std::deque<Sample> samples_;
  std::map<std::string, Request> requests_;
  std::optional<Duration> measured_lead_time_;  // From a request to the brain's first report.
};

}  // namespace fleetbrain
