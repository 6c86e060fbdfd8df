# Results that cross a change of owner

## Problem

103 of the seeds 10000001-10100000 broke P8 at b3d2116c. The first 53 were traced with each batch's kind, and with the state that the first request of each lease carried.
The counts are of first causes, read from those traces; many seeds have two.

| Cause | Seeds, about | Examples |
|---|---|---|
| The robot changes owner with a request unanswered, so the next owner's first batch is no trial. Half are moves by choice; the others are timeouts, drains, and failovers from a live owner after a link fault | 24 | 10000407, 10022503, 10027818, 10032783 |
| The trial for another task during a quarantine is repeated. The robot carried a quarantine for one task, and the next owner took its idle request for a further one | 11 | 10004135, 10020799, 10036320 |
| An announced trial's result is lost, often twice | 8 | 10010774, 10017782, 10046130 |
| Two copies of a brain, or two workers after a scene change | 7 | 10005372, 10042353, 10017731 |
| Others | 3 | 10000755, 10029639 |

## Decision

| Rule | Where | Needs SDK 0.5.0 |
|---|---|---|
| A. The trial for another task is announced, as a quarantine for every task. Its result replaces that | `FaultIsolation::announce_trial` | No |
| B. A robot that leaves a live owner awaits the reply to its newest request, while its coverage still allows for a lost request. It carries that reply's state, or asks for a trial if the reply is overdue. Any timely probe reply sets the carried state | `ResultTracker` | Yes |
| C. If an earlier request got no chunk, a new owner's first batch is a trial, provided that the robot is alone in it anyway and no long calibration is needed | `BatchDispatcher::require_free_trial` | No |

B applies only if the horizon fits five turnarounds; [otherwise it stopped healthy arms](../../bugs/0.5.0/bug_move_stops_slow_policy_arm.md).
C costs no capacity, and so does nothing on a brain whose batches are full. B is the rule for that case. The fuzzer's fleets are small, so its rate overstates C's effect on a busy fleet.
A failover from a silent owner gets no trial under load, because every robot of that brain would need one.

## Measurements

The 53 schedules on the seeds 1-15, 795 runs:

| Rules | Runs that break P8 | Without schedules 10029639 and 10032783, which no rule changed |
|---|---|---|
| Before | 76 | 57 |
| A and B | 55 | 34 |
| A, B and C | 47 | 26 |

A and B were not measured apart. On the seeds 10050001-10070000, which guided no rule, P8 fell from 25 to 14. The second run had only the seeds with a raising, slow, crashing or hanging input of over 400 ms.
Both measurements precede the last form of B.
With that form, and with faulty versions in the fuzzer, 10 of the new seeds 20000001-20006000 fail: 3 break P8 and 7 P4. Before, 203 of 100,000 failed: 103 and 91. **The target of under 1 in 10,000 is not met.**

B first asked for its trial through `trial_count`, and waited until the failover deadline. A canary refuses such a trial, so one lost packet can send a robot back before it has a standby.
On one seed each, four rollout scenarios then had 6 to 16 ppm of fallback against 0 to 2. That cause was inferred, not traced. `has_overdue_result` is a field of its own, which a canary ignores.
Those four then have 0, 0, 7.6 and 10 ppm. The last, `canary_slow`, has 0 on the seeds 2-4. `busy_fleet` has 3.8 ppm against 4.5, on one seed.
`move_before_failure_is_known` still fails on 2 of 30 seeds: its robot has no coverage for B's wait, and its batches are just too long for C.

## What remains

Of those 14, four have two copies of a brain, and five lose the result of a trial to a further fault. In two, the robot's task ends just before the first failure, and the trial for its next task is the third.
Two change owner after an outage or a takeover, and one is a bystander's fallback. Schedule 10032783 fails on 14 of 15 seeds: as its link returns, the robot leaves a live owner whose batches take 300 ms, too long for C's calibration.
