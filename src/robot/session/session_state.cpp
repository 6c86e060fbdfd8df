// What a ChunkSession tells the integrator and the ledger about its state.
#include "robot/session/chunk_session.h"

namespace fleetbrain {

SessionState ChunkSession::get_state(RobotTime now) const {
  // The wait for the first chunk of a new scene is not a loss of cloud control.
  const bool is_refused = refusal_.is_refused();
  const bool is_served =
      publisher_.get_newest_header().sequence != PlanSequence{} && !is_refused &&
      now < newest_reply_time_ + get_period() + std::max(get_period(), get_turnaround());
  if (now < publisher_.get_coverage_end() || is_served) {
    return SessionState::kCloud;
  }
  if (is_refused && !context_.leases.get_detector().is_owner_silent()) {
    return SessionState::kRefused;
  }
  return newest_replied_sequence_ == PlanSequence{} ? SessionState::kStarting
                                                    : SessionState::kNoReply;
}

std::string ChunkSession::get_refusal(SessionState state) const {
  const std::string fault =
      state == SessionState::kCloud || lacks_input() ? std::string() : deliveries_.describe_fault();
  return fault.empty() ? refusal_.get_description(state) : fault;
}

}  // namespace fleetbrain
