#pragma once

#include "brain/brain_status.h"
#include "brain/scheduler/admission.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/scheduler/input_pool.h"
#include "brain/scheduler/request_queue.h"
#include "brain/scheduler/worker_pool.h"
#include "brain/transport/robot_table.h"

namespace fleetbrain {

// The state that the parts of a ChunkScheduler share.
struct SchedulerState {
  BrainId brain_id;
  RobotTable& robots;
  FaultIsolation& isolation;
  Admission admission;
  WorkerPool workers;
  RequestQueue queue;
  InputPool input_pool;
  bool is_draining = false;
  Duration expected_hold_time{};
  BrainCounters counters;

  [[nodiscard]] bool can_serve(BrainTime now) const {
    return !is_draining && workers.count_usable_workers(now) > 0;
  }
  // Call it before any reply, whose trial_count must include the trials of an overdue batch.
  void detect_overdue_batches(BrainTime now) {
    while (const WorkerBatch* batch = workers.detect_overdue_batch(now)) {
      isolation.handle_overdue_batch(now, *batch);
    }
  }
};

}  // namespace fleetbrain
