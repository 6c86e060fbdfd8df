#pragma once

#include "brain/brain_status.h"
#include "brain/robot_table.h"
#include "brain/scheduler/cache_table.h"
#include "brain/scheduler/canary_monitor.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/scheduler/output_monitor.h"
#include "brain/scheduler/request_planner.h"
#include "brain/scheduler/timing_meter.h"
#include "brain/transport/shard_link.h"

namespace fleetbrain {

// The state that the parts of a ChunkScheduler share.
struct SchedulerState {
  BrainId brain_id;
  ShardLink& channels;
  RobotTable& robots;
  FaultIsolation& isolation;
  PolicyConfig policy;
  std::shared_ptr<const std::vector<JointSpecification>> shared_joints;  // For BatchPlans.
  Admission admission;
  WorkerPool workers;
  OutputMonitor outputs{workers};
  CacheTable caches{workers};
  CanaryMonitor canary;
  RequestQueue queue;
  RequestPlanner planner{admission, workers, queue};
  BrainTime dispatch_time = BrainTime::max();  // When an idle worker can start queued requests.
  bool is_draining = false;
  std::size_t max_batch_bytes = SIZE_MAX;  // See DecodingLimits.
  BrainCounters counters;
  TimingMeter timings{workers.get_worker_count()};
  Duration example_time{};  // Of the newest calibration with the policy's example input.

  [[nodiscard]] bool can_serve(BrainTime now) const {
    return !is_draining && workers.count_usable_workers(now) > 0;
  }
  // Of a batch of one robot.
  [[nodiscard]] Duration estimate_call_time(double deviation_count) const;
  // The horizon that two turnarounds need; 0 unless the policy is too slow for the configured one.
  [[nodiscard]] Duration compute_required_horizon() const;
  // Empty unless a worker is corrupt, or the policy is too slow.
  [[nodiscard]] std::string describe_policy_fault() const;
  // The running trial of a suspect robot, if an overrun would be its input's fault; else nullptr.
  [[nodiscard]] const WorkerBatch* find_timed_trial(RobotKey robot_key) const {
    const WorkerBatch* batch =
        isolation.get_trial_count(robot_key) > 0 ? workers.find_batch(robot_key) : nullptr;
    return batch != nullptr && batch->kind == BatchKind::kTimedTrial ? batch : nullptr;
  }
  void update_plan(BrainTime now) {
    admission.update_plan(now, workers, planner.get_planned_hold_time());
    planner.update_plan(now);
    caches.remove_absent_robots(now);
  }
  // Call it before any reply, whose trial_count must include the trials of an overdue batch.
  void detect_overdue_batches(BrainTime now) {
    while (const WorkerBatch* batch = workers.detect_overdue_batch(now)) {
      isolation.handle_overdue_batch(now, *batch);
    }
  }
};

}  // namespace fleetbrain
