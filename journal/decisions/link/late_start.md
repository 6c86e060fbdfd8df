# The brain sets the start time

The other design is `b14f337`: the robot fixed a chunk's start when it sent the request.
[Scheduling](../../../docs/design/scheduling.md) has the rules that replaced it. Figures here are from virtual time, in fallback ticks
per million, on seed 1 unless stated.

## The problem

The robot had to predict the uplink, the queue, the batch and the downlink, and each miss lost a whole chunk. Slots,
phases, hold estimates, five priority classes, deferral and a refusal backoff existed to make or repair that prediction.
They met the scenarios that they were tuned on, and failed between them:

| Scenario | `b14f337` | First run of the new rules | After the steps below |
|---|---|---|---|
| `jittery_accelerator_44` | 10,420 | 15,166 | 202 |
| `jittery_accelerator_working` | 26,159 | 28 | 138 |
| `jittery_accelerator_10`, plan age | 423 ms | 342 ms | 320 ms |
| `long_stalls`; owner changes | 18,649; 7.9 | 12,562; 0.13 | 10,061; 0.13 |
| `slow_brain` | 5,350 | 2,979 | Under 1,000 on five seeds |
| `slow_jittery_policy`; owner changes | 55,856, two dropped items; 0.08 | 102,114; 16.7 | 29,024; 0.48 |
| `slow_call`, avoidable | 2,145, with deferred chunks counted as control | 23,578 | 2,346 |
| `mixed_brains`, avoidable | 4,907 | 385 | 256 |

The last column precedes the new link controller, which sends fewer copies. [Capacity](../../measurements/capacity_before_0.5.0.md) has the
current figures.

## Decisions

**The committed motion is a spline with uneven knots** (`MotionPlan`). Even steps cannot represent a chunk's waypoints,
its expiry and the braking after it at once. With free knots, cutting a segment is exact, and chaining any number of
chunks in flight is one operation. An arm at rest sends one knot, and an arm that follows the owner's newest chunk none.

**The robot measures what the brain needs.** Each reply states the time from the request's ideal arrival to its own
transmission. The rest of the turnaround is exactly the margin, including the error of the brain's clock mapping. The
mapping uses first packets and probes, so it does not depend on the request's size, and one series of samples suffices.
The jitter is the mean difference of consecutive samples, which a change of path does not inflate. Seven jitters left
0.14% of the chunks late in `bad_wifi`, and eight leave under 0.1%.

**Invitations are packets, only where batches are long.** Booking a batch in the previous reply needs no packet, but
predicts eight batches ahead (a deviation of 25 ms, with 130 ms to spare at 44 arms), and was the old slot table. It was
rejected on that estimate. Without invitations, `jittery_accelerator_working` has 3,326 against 401.

**Slow and stalled owners are separate rules.** A stall is a reason to leave only at the robot's last safe time. A slow
owner is judged by its planned hold time against the standby's, both from cost models. Two wrong versions came first.
Comparing high quantiles compared two noisy estimates of the deviation. Comparing the measured hold time failed because
a refusal overtook the chunk that carried it: `slow_brain` had 1,200-3,900.

## Steps, each by itself

| Change | Effect |
|---|---|
| An idle worker waited for the next timer (a bug) | `slow_call` 26,263 to 6,074; `one_accelerator_10` 5.00 to 5.55 Hz |
| A robot ignored an invitation within its safe round trip of a request; now its minimum one | `aligned_guard_time` 6.78 to 8.09 Hz |
| The largest batch was judged at two deviations, which gave size 1 and shedding | `slow_jittery_policy` 16.6 to 3.2 owner changes |
| A robot without an invitation sent too early, and displaced invited ones | With the first row: `jittery_accelerator_44` 15,015 to 202 |
| Replace a request that has waited for its predecessor | `slow_call` 16,558 without it, 1,944 with it |
| Confirm a request's arrival by a probe if the reply would be too late | `slow_call` 3,587 without it |
| Stamp a lost chunk again when a probe asks for it | `slow_jittery_policy` 13,169 without it, 11,372 with it. Less than the guess of a factor of two |
| Robots without an invitation wait for the backlog | `one_accelerator_48` 78 to 0: its power-on had taken 8 s to drain |
| No waiting for invited requests while an uncovered robot is queued | `scene_changes` seed 3: 114,658 to 103,906 |
| Stagger the workers by 0.5, 0.7 or 0.9 of the interval | Working arms on sweep seed 117: 7.7 Hz to 8.1, 8.4, 8.5; plan age 369 ms to 340, 314, 306 |
| One long batch counts as a slowdown only if batches are long anyway | A single stall had moved 11-18 of 22 robots in `stalling_policy` |
| Request on each reply of a slow policy, not at the mean period | `slow_jittery_policy` seed 3: 37,047 to 31,605 |
| Wait one tick after a task arrives, and request at once on a permit | `early_activation_request` meets its limit; its active fraction was 0.362 against 0.352 |
| Invite for 0.5, 1 or 1.5 deviations before the batch's mean end | `jittery_accelerator_44` seed 4: 357, 264, 211. `_working` was best at 1 |
| A guard of 3 or 6 mean uplink jitters | `jittery_accelerator_working` seed 4: 1,004 and 472 |

Without late stamping, `jittery_accelerator_44` has 444,693. Without the order by coverage, `_working` has 678 against
401. Postponing a request that has waited shows no gain on these small files. Its purpose is the latency of large fleets,
where it has not been ablated. `benchmarks/mechanisms` repeats the ablations.

## What remains

- **`slow_call`** is near what one computation for each robot allows. Its plan is up to 640 ms old at a horizon of 800 ms,
  so a roaming gap longer than the rest costs a batch of 305 ms, of which the checker excuses 250.
- **An overrun of a moving arm's chunk** by more than 50 ms is refused, and costs a turnaround. That is most of the
  avoidable fallback in `slow_jittery_policy`. Starting it anyway would make the limiter exceed the plan's speed.
- **On a long link, one lost chunk invalidates those in flight behind it,** unless they agree with the motion.
- **The size aim is missed.** The cost model, fault isolation, shedding and the ledger's session were kept.

## Worse than b14f337

The first run of every scenario on five seeds came after the freeze, and found these. They are not traced, and no fix was tried.

| Scenario and seed, in virtual time | b14f337 | 42dc6bd |
|---|---|---|
| `fleet` 4: latency p99; plan age p99 | 60.6 ms; 183 ms | 82.2 ms; 187 ms |
| `bad_wifi` 1: late chunks; avoidable and total fallback | 0.036%; 20 and 1,797 ppm | 0.104%; 22 and 1,467 ppm |
| `overlapping_faults` 1: avoidable and total fallback | 9.7 and 23,796 ppm | 49.9 and 23,772 ppm |
