# The robot's start delay, failover and continuity

All figures are from virtual time, seed 1 unless stated; ppm is avoidable fallback. The scheduler and the link
control changed during this work, so compare only figures within one row or sentence.

## The problem

- `long_wan_crash` had 8,495 ppm and late chunks at boot (P5). A probe that took over a quarter of the horizon
  counted as congestion, and an owner change discarded the round trip.
- With overlapping batches, consecutive chunks formed independent plans that took turns. With a 250 ms policy,
  4 workers and 5 Hz, arms dropped items, and 7 picks ended in doubt.
- `lossy_link` had 1.5 owner changes per robot without any brain fault.
- `scene_changes` had 18.0% fallback.

## Start delay

`d` is the owner's announced hold time plus one quantile of the round trip. The tracker extrapolates from the
second largest of 32 samples and the upper quartile, with the factor that gives a 1% miss rate on an exponential tail.

| Tried | Result |
|---|---|
| The factor from the ratio of two log probabilities | 0.55% misses for a stated 0.2%: it ignores the estimate's own variance |
| Also tracking the overrun of the announced hold time | `one_accelerator_48` failed: at 1.1 Hz the window keeps a transient for 27 s. The brain pools all its robots' samples and does this better |
| Reporting the whole quantile to the brain | The uplink's jitter counts twice. `lossy_link` ran at 4.8 Hz, and at 5.9 Hz with half the jitter (and an earlier overdue timeout). Half left `bad_wifi` at its late-chunk limit, so it is two thirds |
| Three times the newest sample until there are eight | 1,060 ms on a 310 ms link at 2 Hz. Margins without samples are now at most 100 ms |
| No backoff after missed deadlines | The regression `slowed_brains_in_a_row` took 2,421 ms |
| A first request before any sample | 108 late chunks of 1,078 at boot on the long link; no violation once a probe goes first |

For `scene_changes`, starting a chunk on arrival was rejected: the history contract forbids a tick before the
requested start. The robot asks the owner for the actual wait instead. That alone gave 17.5%, because the extra
requests saturated the brains. With the scheduler lowering the idle rate it gives 12.4 to 13.0% on seeds 1-5.

## Failover

| Tried | Result |
|---|---|
| Two refusals on short coverage move the robot | 1.4 owner changes per robot in `heavy_tail`, against 0.36 before. Now three, and only when the coverage allows nothing else |
| Counting an outage's timeouts against the owner | 3.7 owner changes in `lossy_link`: after a gap, the standby wins a race. 0.22 with a wait for the link's jitter and a shorter `d` |
| No retry for the plan's age | p99 241 ms in `double_failure`, against 213 ms before |
| Counting a request that the owner is computing as lost | Carried a hanging input to a third brain (seed 2882) |

`long_wan_crash` now has 3,500 to 3,988 ppm and recoveries of 918 to 998 ms on seeds 1-5.

## Continuity

In `slow_call` a chunk holds about 340 ms of motion, and the next consistent one takes 400 ms. No strictly
continuous sequence of chunks can cover that.

| Tried | Result |
|---|---|
| Drop every superseded chunk | 74,000 ppm |
| Defer it until the earlier chunk expires, with its grippers held | 1,500 to 3,100 ppm. **Chosen.** During a deferred chunk the limiter steers toward a plan that lags the arm, so the motion is not smooth, although the ticks count as cloud ticks |
| Leave overtaken chunks unchecked | One dropped item in 430 picks |
| Accept a chunk that was spliced with a lost one | The physics arm chased it at 1.47 rad/s against a plan of 0.8 |
| Forbid splicing in one request only | The brain can replace that request; 8.7 s of fallback. Now a floor that all later requests carry |
| Drop, rather than defer, the successor of a deferred chunk | 2,435 against 457 ppm in `lossy_link` |

**`slow_call` still misses its limits on seeds 2-5:** 2,136 to 3,525 ppm (limit 2,500) and 389 to 405 picks (limit
400) over seeds 1-5, with no violation. The hold after a scene change, 480 ms against a grace of 250 ms, explains
about 800 to 1,600 ppm. The 250 ms policy has no violation and at most 515 ppm on five seeds.

### Dropped items

| Found by | Cause | Fix |
|---|---|---|
| Fuzzer seeds 8004523, 8027348 | A brain with several workers spliced a deferred chunk that was not the predecessor. Only the predecessor was checked, so two plans alternated, one of them with open fingers | A chunk whose gripper is discontinuous is checked if any chunk since its request's base was lost, dropped or deferred |
| Seed 8008770 | A wrong splice raised the floor only for a dropped chunk. Each deferred chunk continued the previous one, so the gripper stayed held while the arm left | A discontinuous gripper raises the floor too |
| That seed, and `mixed_brains` seed 3 | A deferred or overtaken chunk held the width of its arrival, sampled during the closing, and so loosened a later grip | Such a chunk cannot widen the command of a gripper that holds an item |

The three fixes were measured only together. Over seeds 4-15, `slow_call` averages 2,781 ppm and 401.7 picks,
against 2,747 ppm and 401.3 before. The fallback of `long_wan_crash` and `lossy_link` is unchanged.

## Each mechanism alone

From `benchmarks/mechanisms/variants.toml`, one run each.

| Removed | Scenario | With | Without |
|---|---|---|---|
| Retry, which also sends the request after a probe | `scene_changes`, total | 12.4% | 15.9% |
| | `lossy_link` | 564 ppm | 261 ppm |
| The probed hold time | `scene_changes`, total | 12.4% | 15.0% |
| Paired probes | `long_wan_crash` | 3,573 ppm | 4,638 ppm |
| Continuity check | `slow_call` | No violation | Violations |
| Deferral | `slow_call` | 3,904 ppm | 187,700 ppm |
| Extrapolation | `lossy_link` | 564 ppm, 0.45% late | 930 ppm, 1.3% late |
| Reference probes | `double_failure` at 40% size | 6 ppm | 271 ppm |
| The threshold from the loss rate | `lossy_link`, owner changes | 0.03 | 0.007 |

The retry and the loss threshold gain nothing in `lossy_link` now that the link sends copies. Its 564 ppm
include one 1.4 s episode after a roaming gap, in which the link control sent no copies. The threshold is a
candidate for removal. The session has about 23 tuned constants.

## The wider fuzzer

Three seeds in ten draw 1 to 30 Hz, horizons to 2 s, longer links and overload, at turnarounds up to 200 ms.

With turnarounds up to 650 ms under the usual dense faults, 26 of 4,000 seeds failed. That found the 1,060 ms delay,
the missing backoff after a step in the uplink's delay, and a link control that took replaced requests for losses.
Other failures were arithmetic: P4's clock runs through further faults, and each failover on a 310 ms link takes
0.85 s. Such timing therefore has its own seeds, from 10^12, with faults 2 s apart and few scene changes.
**4 of the first 500 still fail**: three recoveries of 2.04 to 2.26 s, and one run that ends with a task in
progress. None is diagnosed. One earlier run dropped an item at a 300 ms policy, also undiagnosed.

The wider timing first excluded replays and short permits. Without those exclusions, four more of 3,000 seeds
failed, none of them P3 since the [permit waits for the fingers](../robot/permit_gate.md):

| Seeds | Cause | Change |
|---|---|---|
| 1782 | The checker counted the replay of a lost chunk as a late chunk of its brain | The history marks replays |
| 390, 1507, 1826 | At a 2 s horizon, a 1 s permit expires before most grasps. The documented backoffs then take up to 183 s, and the drain had 120 s | Those scenarios drain for 183 s more |

Left out of the wider timing:

- In the usual seeds, bad inputs at horizons above 1 s: a first hang took 1.05 s to detect, and P4 was missed by 59 ms.
