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

## Sources for the example configurations

openpi at 215abfb: `examples/droid/main.py` (15 Hz, clip to 1, gripper threshold 0.5), `droid_policy.py`,
`aloha_policy.py`, `examples/aloha_real` (50 Hz, gripper 0.01844 to 0.058 m a finger) and
`InjectDefaultPrompt`. DROID's `robot_ik_solver.py` gives 0.2 rad a step. Interbotix's `vx300s.urdf.xacro`
gives the ViperX ranges. The Panda's limits and the 85 mm of the 2F-85 were not checked against a source.
No real checkpoint was run: the tests use a stand-in that checks keys and shapes.
