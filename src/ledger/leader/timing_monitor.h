#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "ledger/leader/leader_context.h"
#include "protocol/timing_histogram.h"

namespace fleetbrain {

// Adds to `plan` the traces in `sync` that the ledger lacks. Call it once the plan has its
// outcomes.
void plan_traces(const LeaderContext& context, const proto::SyncRequest& sync,
                 proto::RobotOperation& plan);

// Where the time of a site's robots and brains has gone during this term. It informs operators and
// decides nothing.
class TimingMonitor {
 public:
  explicit TimingMonitor(const LeaderContext& context) : context_(context) {}

  void record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync);
  void record_pick(const proto::Task& task, const proto::AttemptTrace& trace);
  // Call it about once a second. Returns the sum over the pools.
  proto::CapacitySample sample_capacity(BrainTime now);

  void describe_timings(BrainTime now, proto::RobotStatus& status) const;
  void describe_pick_cycles(proto::SiteStatus& status) const;
  // Sets the fields of SiteStatusRequest.includes_timings. Of each slow robot it sets only the id.
  void describe_site(BrainTime now, proto::SiteStatus& status) const;

 private:
  struct RobotReport {
    BrainTime time;
    proto::TimingSummary summary;
  };
  // The zone, the pool and the model version.
  using OwnerKind = std::array<std::string, 3>;

  struct CapacityHistory {
    void add_sample(std::int64_t time_ms, const proto::CapacitySample& sample);

    std::deque<proto::CapacitySample> recent_samples;
    std::deque<proto::CapacitySample> peaks;
  };

  const LeaderContext& context_;
  std::unordered_map<RobotId, RobotReport> reports_;
  std::map<BrainId, OwnerKind> brain_kinds_;  // As of the newest sample.
  std::map<OwnerKind, BucketHistogram<kPickCycleBounds>> pick_cycles_;
  std::map<std::string, CapacityHistory> pool_histories_;
};

}  // namespace fleetbrain
