#pragma once

#include "sim/checker/robot_history.h"
#include "sim/checker/totals.h"

// P8 for a model version that fails every task, in a rollout whose stages await attempts.
namespace fleetbrain::sim {

// Its rollout never completes.
void check_rollout_outcomes(const RunContext& context, Totals& totals);

// It quarantines no robot.
void check_version_quarantines(const RobotHistory& robot, Totals& totals);

}  // namespace fleetbrain::sim
