#pragma once

#include "brain/brain_status.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/scheduler/input_pool.h"
#include "brain/scheduler/request_planner.h"
#include "brain/transport/robot_table.h"

namespace fleetbrain {

// The state that the parts of a ChunkScheduler share.
struct SchedulerState {
  BrainId brain_id;
  RobotTable& robots;
  FaultIsolation& isolation;
  PolicyConfig policy;
  Admission admission;
  WorkerPool workers;
  RequestQueue queue;
  RequestPlanner planner{admission, workers, queue};
  InputPool input_pool;
  BrainTime dispatch_time = BrainTime::max();  // When an idle worker can start queued requests.
  bool is_draining = false;
  BrainCounters counters;

  [[nodiscard]] bool can_serve(BrainTime now) const {
    return !is_draining && workers.count_usable_workers(now) > 0;
  }
  void update_plan(BrainTime now) {
    admission.update_plan(now, workers, planner.get_planned_hold_time());
    planner.update_plan(now);
  }
  // Call it before any reply, whose trial_count must include the trials of an overdue batch.
  void detect_overdue_batches(BrainTime now) {
    while (const WorkerBatch* batch = workers.detect_overdue_batch(now)) {
      isolation.handle_overdue_batch(now, *batch);
    }
  }
};

}  // namespace fleetbrain
