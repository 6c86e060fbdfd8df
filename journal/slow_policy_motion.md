# The arm's motion under slow policies

## Problem

An arm can report no fallback while it reverses or exceeds its plan's speed. `benchmarks/physics_arm/measure_motion.py`
judges the motion. The runs below have 3 timed picks each, on a shared 32-core host at a load of 40 to 80.
The plan's limits are 0.8 rad/s and 0.35 m/s.

## Causes and options

| Finding | Change | Before | After |
|---|---|---|---|
| A chunk chained to one in flight ignored the motion time that the loop had lost. The limiter made up the position step | Requests carry `motion_lag_us`, and the brain shifts its copy of the plan | Commands up to 1.32 rad/s, or 1.53 with openpi; 7 of 8 runs too fast | Up to 0.92; 0 of 8 |
| The openpi adapter skipped the rows of the whole delay, also for an arm at rest, so the gripper ran ahead of the arm | Start at the point of the rows that is nearest to the committed motion | No pick in 90 s on one 300 ms worker | 524 picks/h |
| A probe in flight blocked a fragmented request for a period | The request no longer loses its period | 22 to 39% fallback at 300 ms | 1 to 3% |
| The tracker limited each joint's acceleration by itself | One scale for the arm | 3 to 6 extra reversals of the tool at 300 ms | 2 to 5: no clear gain |
| It made up the distance that acceleration cost | Delay the reference instead | Unit test: 10% too fast, 44 mrad off the path | Below 1% and 2 mrad; no clear gain on the arm |
| The predictor reported a slow approach as its final position | One knot only for a constant position | Up to 6 mrad of error | Not measured |

Considered and not built: a chained chunk could inherit its parent's lag, without a protocol field. One slow worker chains
every chunk, so that lag would grow without bound.

## The baseline

- The first baseline for openpi was the direct policy, which limits its own acceleration, and gave ratios up to 103%. It is
  now the model's own rows without an acceleration limit, which no arm within its limits can match.
- With equal thresholds, a local reversal of 1.9 mm and a remote one of 2.0 mm counted as extra. The local threshold is now
  three quarters of the remote one.

## Extra reversals

Twelve of 16 runs had some. Traces of each reversal's time and size showed two causes, and with both changes 3 of 16 have one pair.

- **The baseline.** A remote arm moves to its idle pose before its first task, and the local one had a task at once. The turn
  toward the first item was the policy's own. Both runs now start with 2 s without a task.
- **The openpi adapter** estimated a servo lag for each joint. At rest, velocity noise made it 100 ms, so the wrist ran that far
  ahead of the other joints, 50 mrad off the path. It now uses one lag for the arm, and none at rest. Its rate rose from 87-91%
  of the local one to 93-95%, though on a less loaded host.

- **Contact.** The remaining pair along x came at the same lift in both traced openpi runs at 300 ms. The policy closes the fingers
  2.4 mm above its goal, so the arm presses the item on the table, and the tool creeps outward at 2 mm/s while the commanded x
  stays within 0.05 mm. It springs back at the lift, and the plan's own dip adds 1 mm: 2.1-2.5 mm after a wait of 0.9 s, and 1.1 mm after
  the local 0.5 s. The benchmark now counts the commanded reversals too, and skips measured samples while a gripped item is on the table.
  All 16 runs then passed, at a load of 40 to 55.

## Open

- The earlier pair of the wrist did not recur in five runs of the direct policy at 300 ms, and is not traced.
- At a load of 118 the control loop ran only every 40 ms at times, and one openpi run had a pair of commanded reversals of 4 mm.
- A braking starts on a tick, and its prediction does not. A late tick made the next chunk pull a joint back by 7 mrad.
- At a load of 70 to 110, runs at 150 and 250 ms reached 39 to 76% of the local rate with 6 to 65 extra reversals, and one
  stopped after four picks. That run was not diagnosed; the benchmark assumes that tasks run in their order.
- The inspected traces had at most 6 ms of trimming, because the inference time is constant. Trimming by 50 ms and jerk
  limits are not measured.
