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

## Open

- Through openpi the tool still reverses by about 2 to 6 mm along x. The cause is not established.
- Most direct runs have 2 or 4 extra reversals in seven picks, mainly of the wrist and shoulder. They may be the policy's own
  motion between two tasks, which the local run lacks; that is not verified.
- A braking starts on a tick, and its prediction does not. A late tick made the next chunk pull a joint back by 7 mrad.
- At a load of 70 to 110, runs at 150 and 250 ms reached 39 to 76% of the local rate with 6 to 65 extra reversals, and one
  stopped after four picks. That run was not diagnosed; the benchmark assumes that tasks run in their order.
- The inspected traces had at most 6 ms of trimming, because the inference time is constant. Trimming by 50 ms and jerk
  limits are not measured.

## The last runs before 0.5.0

Six picks each. The table has the peak command, and the measured peaks over 20 ms.

| Adapter | ms | Workers | Picks/h | Local | Ratio | Extra reversals | Commanded rad/s | Joint rad/s | Tool m/s | Fallback |
|---|---|---|---|---|---|---|---|---|---|---|
| python | 75 | 1 | 555 | 579 | 96% | 0 | 0.861 | 0.89 | 0.39 | 0.0% |
| python | 75 | 4 | 549 | 579 | 95% | 2 | 0.849 | 0.90 | 0.40 | 0.0% |
| python | 150 | 1 | 525 | 565 | 93% | 4 | 0.812 | 0.88 | 0.39 | 0.0% |
| python | 150 | 4 | 539 | 565 | 95% | 2 | 0.802 | 0.91 | 0.39 | 0.0% |
| python | 250 | 1 | 507 | 537 | 94% | 4 | 0.808 | 0.88 | 0.40 | 0.4% |
| python | 250 | 4 | 516 | 537 | 96% | 4 | 0.802 | 0.90 | 0.40 | 0.0% |
| python | 300 | 1 | 485 | 529 | 92% | 0 | 0.823 | 0.87 | 0.40 | 3.1% |
| python | 300 | 4 | 498 | 529 | 94% | 0 | 0.803 | 0.87 | 0.38 | 1.6% |
| openpi | 75 | 1 | 572 | 637 | 90% | 0 | 0.808 | 0.89 | 0.40 | 0.0% |
| openpi | 75 | 4 | 574 | 637 | 90% | 2 | 0.819 | 0.88 | 0.39 | 0.0% |
| openpi | 150 | 1 | 535 | 615 | 87% | 4 | 0.902 | 0.88 | 0.39 | 0.0% |
| openpi | 150 | 4 | 559 | 615 | 91% | 4 | 0.810 | 0.89 | 0.39 | 0.0% |
| openpi | 250 | 1 | 523 | 588 | 89% | 4 | 0.803 | 0.89 | 0.41 | 0.0% |
| openpi | 250 | 4 | 530 | 588 | 90% | 4 | 0.810 | 0.87 | 0.40 | 0.9% |
| openpi | 300 | 1 | 508 | 571 | 89% | 6 | 0.934 | 0.91 | 0.39 | 3.4% |
| openpi | 300 | 4 | 517 | 571 | 90% | 8 | 0.831 | 0.88 | 0.40 | 2.3% |

Each row is the latest run on a shared 32-core host with a load of 65 to 110, which delays ticks and frames. Every row
passes the speed check, but most still have extra reversals, and openpi at 75 ms on one worker reaches 89.8%. Earlier runs at
150 and 250 ms on that host reached only 39 to 76%, and one stopped after four picks.
