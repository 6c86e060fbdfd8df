#pragma once

#include <optional>
#include <string>
#include <vector>

#include "brain/request_context.h"
#include "brain/scheduler/isolation_state.h"

namespace fleetbrain {

// What a brain knows about one robot's inputs. A trial is a batch of that robot alone.
//
//   Event                      From                      To
//   Overrun, or carried count  kTrusted                  kOnTrial
//   Failed batch               any but kQuarantined      kSuspected
//   Failed trial, or relayed   any                       kQuarantined
//   Passed trial               any                       kOnTrial; kTrusted after the last one
enum class InputState : std::uint8_t {
  kTrusted,      // Its inputs share batches.
  kOnTrial,      // Its next inputs must succeed alone.
  kSuspected,    // The same, and its newest input was in a batch that failed.
  kQuarantined,  // Its inputs are refused until Quarantine::end_time, and then need a trial.
};

// A robot's newest quarantine. Its duration and its tasks outlast it, for the next one.
struct Quarantine {
  PlanSequence sequence;        // Of the failed trial.
  std::uint64_t task_hash = 0;  // Unless 0, only this task is refused.
  BrainTime end_time = BrainTime::min();
  Duration duration{};
  std::string cause;
  std::uint32_t model_version_hash = 0;  // As in proto::Quarantine.
  // The tasks of the failed trials since the robot's last success with a task.
  std::vector<std::uint64_t> failed_task_hashes;
  // By then the worker that the trial stopped has served again for as long as it was down.
  BrainTime recovery_time = BrainTime::min();
  BrainTime clearance_time = BrainTime::min();  // Of the newest one by a trial on this brain.
  bool is_imposed_here = false;
  // Until the result of a trial for another task, the robot carries it as one for every task. The
  // state of a quarantine has no room for a TrialToken, and its next owner must not repeat the
  // trial.
  bool has_announced_trial = false;
};

// A failed batch for which a robot is blamed, while a later event can still excuse the robot.
struct Blame {
  BrainTime batch_start_time;
  std::optional<std::size_t> stopped_worker_index;  // Of a trial, until the worker has restarted.
};

struct InputRecord {
  InputState state = InputState::kTrusted;
  BrainTime failure_time;
  std::uint32_t trial_count = 0;           // 0 only in kTrusted.
  std::uint32_t required_trial_count = 0;  // After the newest failure.
  // Of the robot's newest batches, consecutive.
  std::uint32_t overrun_count = 0;
  std::uint32_t interruption_count = 0;
  PlanSequence interrupted_sequence;  // Of the newest interrupted batch.
  // A policy may skip its model for an idle robot, so only a task clears a failure with a task.
  // Unless absent, the newest request that is to be such a trial.
  std::optional<PlanSequence> task_trial_sequence;
  // Since the last success or quarantine, a timed trial has overrun, or its result was lost.
  bool has_failed_trial = false;
  bool needs_token = false;  // The next trial needs a request with this process's TrialToken.
  // It arrived with trials that no canary requires, and has passed none of them.
  bool has_failed_proven_model = false;
  std::optional<Blame> blame;
  Quarantine quarantine;

  void require_trials(BrainTime now, std::uint32_t count);
  void end_trial();
  // Returns interruption_count. A chunk from another brain also starts a new count.
  std::uint32_t record_interruption(const RequestContext& request);
  // `is_blamed` raises the number of trials.
  void record_failure(BrainTime now, const RequestContext& request, bool is_blamed);
  void record_success(BrainTime now, const RequestContext& request, bool is_trial);
  // Undoes the consequences of `blame`.
  void excuse_failure(BrainTime now);
  // It lasts at least `min_duration`, and at most kMaxBackoffFactor times `cost`.
  void start_quarantine(BrainTime now, const RequestContext& request, Duration cost,
                        Duration min_duration, bool has_raised);
  void adopt_quarantine(BrainTime now, const IsolationState& carried, std::uint64_t task_hash);
  void merge_quarantine(BrainTime now, const proto::Quarantine& message);
  void encode_quarantine(BrainTime now, proto::Quarantine& message) const;
};

}  // namespace fleetbrain
