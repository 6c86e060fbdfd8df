#pragma once

#include <span>

#include "robot/picks/attempt_tracker.h"

namespace fleetbrain {

// Copies the tick half's GripSnapshot to the journal, and back at the next boot.
class GripRecorder {
 public:
  // Passes the journal's record to SharedState::restored_grips and to `attempts`. Must run before
  // the first tick.
  GripRecorder(std::span<const JointSpecification> joints, SharedState& shared,
               OutcomeJournal& journal, AttemptTracker& attempts);

  // Updates the journal's record if a grip has changed or its attempt has ended, and sets
  // SharedState::journaled_attempt once the record is synced.
  void record_changes();

 private:
  void update_record();

  std::span<const JointSpecification> joints_;
  SharedState& shared_;
  OutcomeJournal& journal_;
  const AttemptTracker& attempts_;
  bool has_recorded_attempt_ = false;
};

}  // namespace fleetbrain
