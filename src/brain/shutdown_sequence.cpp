#include "brain/shutdown_sequence.h"

namespace fleetbrain {

ShutdownSequence::Action ShutdownSequence::advance_phase(BrainTime now,
                                                         const ShutdownProgress& progress) {
  const bool is_drained = progress.robot_count == 0 && now >= drain_start_time_ + kMinDrainTime;
  if (phase_ == Phase::kDrainingRobots && (is_drained || now >= deadline_)) {
    phase_ = Phase::kStoppingLedger;
    return Action::kStopLedger;
  }
  if (phase_ == Phase::kStoppingLedger && progress.is_ledger_stopped) {
    phase_ = Phase::kFinishingResponses;
    deadline_ = now + kMaxResponseDelay;
  }
  const bool is_finished = progress.active_request_count == 0 || now >= deadline_;
  return phase_ == Phase::kFinishingResponses && is_finished ? Action::kExit : Action::kWait;
}

}  // namespace fleetbrain
