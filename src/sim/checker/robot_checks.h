#pragma once

#include "sim/checker/availability.h"
#include "sim/checker/robot_history.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// P1, P2, P6 and P7.
void check_motion_safety(const RobotHistory& robot, Totals& totals);

// P7 for video: a chunk comes only from a frame that was decoded with its reference.
void check_video_references(const RobotHistory& robot, Totals& totals);

// P1, P6 and P7 for the time in which an operator holds the robot.
void check_takeovers(const RobotHistory& robot, Totals& totals);

// P4 and the recovery figures.
void check_recovery(const RobotHistory& robot, const Availability& availability, Totals& totals);

// P8 for bad_input faults.
void check_input_isolation(const RobotHistory& robot, const Availability& availability,
                           Totals& totals);

// With tasks.checks_traces: compares what the product says about its timings with the history.
void check_traces(const RobotHistory& robot, Totals& totals);

// Classifies each tick, and measures plan age and the chunks that ran.
void measure_ticks(const RobotHistory& robot, Totals& totals);

// Measures the time from each fault that takes the robot's owner to a tick under another.
void measure_failovers(const RobotHistory& robot, Totals& totals);

// Measures the parts of each chunk's life, and the waits after a power-on or an outage.
void measure_time_budget(const RobotHistory& robot, Totals& totals);

// Measures latency, late and fenced chunks, and traffic.
void measure_exchanges(const RobotHistory& robot, Totals& totals);

}  // namespace fleetbrain::sim
