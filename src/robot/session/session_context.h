#pragma once

#include "robot/picks/attempt_tracker.h"
#include "robot/session/grant_manager.h"
#include "robot/session/timing_recorder.h"

namespace fleetbrain {

// The session's parts that the chunk path and the ledger path both use.
struct SessionContext {
  const RobotOptions& options;
  SharedState& shared;
  RobotEnvironment& environment;
  MessageSender& message_sender;
  GrantManager& leases;
  AttemptTracker& attempts;
  RobotCounters& counters;
  TimingRecorder& timings;
  std::string pool{};  // See RobotCredentials.
};

}  // namespace fleetbrain
