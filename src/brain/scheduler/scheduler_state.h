#pragma once

#include "brain/brain_status.h"
#include "brain/scheduler/admission.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/scheduler/input_pool.h"
#include "brain/scheduler/request_planner.h"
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
  RequestPlanner planner;
  WorkerPool workers;
  RequestQueue queue;
  InputPool input_pool;
  bool is_draining = false;
  BrainCounters counters;

  [[nodiscard]] bool can_serve(BrainTime now) const {
    return !is_draining && workers.count_usable_workers(now) > 0;
  }
  // When the first batch from `start_time` on will have finished, with a margin of
  // `deviation_count` standard deviations. BrainTime::max() if every worker is overdue or not
  // ready.
  [[nodiscard]] BrainTime predict_finish_time(BrainTime now, BrainTime start_time,
                                              double deviation_count) const {
    const std::size_t batch_size =
        std::max(planner.get_batch_plan().batch_size, queue.get_size()) + 1;
    return workers.predict_next_finish_time(now, start_time, batch_size, deviation_count);
  }
  void update_plan(BrainTime now) {
    admission.update_plan(now, workers, planner.get_planned_delay());
    planner.update_plan(now, admission, workers);
    workers.set_aligned(planner.get_batch_plan().is_aligned());
  }
  // Call it before any reply, whose trial_count must include the trials of an overdue batch.
  void detect_overdue_batches(BrainTime now) {
    while (const WorkerBatch* batch = workers.detect_overdue_batch(now)) {
      isolation.handle_overdue_batch(now, *batch);
    }
  }
};

}  // namespace fleetbrain
