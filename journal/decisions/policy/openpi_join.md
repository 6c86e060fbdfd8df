# Joining a model's actions to the committed motion

## Problem

The adapter put the end of the committed motion in the first waypoint and the model's rows, anchored to
the observed position, in the others. The whole difference fell into one waypoint step. A constant
0.3 rad/s swung between -0.2 and 0.97 rad/s, a fixed goal was passed by 0.19 rad, and a servo's steady
error moved the command with every chunk.

The cause is a loop with delay. A model plans from an observation that does not show the last `delay` of
corrections, so it asks for each correction again. With a gain of one per step nothing damps it.

## Method

`tests/openpi_policy/action_resampler_test.cpp` closes the loop at 10 Hz for 3 action kinds, 3 delays
(30, 120 and 250 ms) and 3 servos (ideal; 50 ms lag; lag and 5 mrad of steady error), with five models:
constant speed, hold, and three ways to a goal.

## Options

1. **One rule for each kind**, all behind a tracker that respects the limits. Velocities were tracked
   without a position correction, positions were taken as commands, and deltas were anchored to the
   command with `lag * velocity` added. 25 of 81 cases failed:
   - Velocity: the rows that elapse in the delay were lost, so the joint stopped 0.02 to 0.07 rad short
     of a goal, and never moved for a model that planned the whole move in its first row.
   - Position: pi0 adds its deltas to the observed state inside the server, so "absolute" actions are
     relative too. A hold drifted 0.04 to 0.18 rad in 8 s, and 0.3 rad/s fell to 0.14.
   - Delta: `lag * velocity` passed a goal by 0.08 rad when the rows jumped.
2. **One rule for all kinds** (kept; 81 of 81). Every kind becomes planned positions. The position error
   decays with a time constant of twice the delay, no faster than the plan's own highest speed. Servo lag
   shifts the plan in time instead of extrapolating it. The adapter cannot know whether a model plans
   commands or measurements, and either wrong guess drifts, so it takes the reading between the two that
   starts nearest to the committed motion.

With real processes: 0.30 to 0.30 rad/s for the constant speed, and 0.000 rad of overshoot.

The tracker hid wrong units from the robot's range check, since its output is always valid. The adapter
therefore checks the raw actions.

## Stopping an idle arm

An arm without a task was stopped in a fixed 200 ms, whatever its limits, and the robot's limiter then
lengthened the stop and came back to the planned position. It now follows an empty reference, as a joint
without an action column does, and brakes at 80% of its acceleration limit.

## Units of the example configurations

No checkpoint was run: the tests use a stand-in that checks keys, shapes and the prompt. openpi was read at
215abfb (`examples/droid/main.py`, `examples/aloha_real`, `droid_policy.py`, `aloha_policy.py`). Interbotix's
`vx300s.urdf.xacro` gives the ViperX ranges. The Panda's limits were [checked later](../../open/limit_openpi_units.md); its link lengths and the 85 mm of the 2F-85
were not checked against a source.

**Prompt.** The first examples omitted it, on the wrong guess that the servers have a default. Only some
fine-tuned configurations do. Calls whose actions are discarded now always carry one.

**DROID.** The first guess was 0.2 rad a step at 15 Hz, or 3 rad/s. But `robot.py` and `robot_ik_solver.py`
add the 0.2 rad to the measured position, as the target of Polymetis's `HybridJointSpacePD`, which does not
reach it within the step T. In steady motion the spring's torque on the mean error balances the damper's:
`Kp (0.2 a - v T / 2) = Kd v`. Both matrices are joint gains plus Cartesian gains through the Jacobian, from
`config/panda/franka_hardware.yaml`. The diagonal of the solution, in rad/s for an action of 1, over 2,000
poses within 0.5 rad of (0, -0.6, 0, -2.5, 0, 1.9, 0):

| Joint | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Lowest | 1.43 | 0.96 | 1.45 | 1.22 | 1.50 | 1.54 | 1.31 |
| Median (used) | 1.50 | 1.13 | 1.51 | 1.27 | 1.52 | 1.55 | 1.32 |
| Highest | 1.53 | 1.27 | 1.55 | 1.31 | 1.56 | 1.56 | 1.34 |

This ignores friction, inertia, and coupling between joints of up to 0.22 rad/s.

**ALOHA.** `real_env.py` normalizes a gripper's state by the finger's position, and its action by the motor's
angle t, from -0.6213 to 1.491 rad. Interbotix's crank (r = 22 mm) and link (l = 36 mm) put a finger at
`r sin t + sqrt(l^2 - r^2 cos^2 t)`, which gives ALOHA's closed position of 18.44 mm. Taking the action as a
width was wrong by -7.4 to +3.8 mm. A table of 17 widths is within 0.15 mm, and serves any other linkage, which
a key for the crank's dimensions would not.
