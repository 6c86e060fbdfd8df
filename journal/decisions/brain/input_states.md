# Explicit states for inputs, batches and workers

## Problem

`FaultIsolation` kept 17 fields for a robot and no state, and `WorkerBatch` had eight booleans. Three mechanisms excused a failure, each with its
own table. 13 of the fuzzer's seeds 1-10,000 broke P8 on release 0.4.0. Three faults of workers were open:
[their record](../../bugs/0.5.0/bug_worker_faults_reach_arms.md) has the causes.

## Decision

| Type | Values | Replaces |
|---|---|---|
| `BatchKind` | Shared, calibration, trial, timed trial | `is_trial`, `has_timely_reference` |
| `BatchProgress` | On time, paused, overdue | `was_paused`, `is_overdue` |
| `BatchVerdict` | Timely, inconclusive, slow, unusably slow, interrupted, failed | `is_too_slow`, `exceeds_limit`, and a set of workers that were ended from outside |
| `InputState` | Trusted, on trial, suspected, quarantined | `has_failed`, `is_cleared`, and a table of ended quarantines |
| `WorkerState` | Starting, down, corrupt, ready | `is_ready` |

`WorkerPool` gives each batch one verdict, `FaultIsolation` turns it into transitions, and `InputRecord` holds them. A robot has at most one `Blame`, and
`excuse_failure` undoes it, whether another robot's quarantine, a failed calibration or a failed warm-up explains it.

Three rules changed. A pause excuses only its own duration, not the whole batch. An interrupted trial is repeated. An uncleared quarantine's record is never erased.

**The code did not shrink.** The isolation has 623 lines against 587, and the pool with its batches 594 against 480, partly for other features. Each rule
that was looked at for deletion has a test that a past fault left.

## P8

**The target of under 1 in 10,000 seeds is not met, and the rate did not fall.** 14 of the seeds 1-10,000 break P8, against 13 on release 0.4.0.
An earlier run had 3 of the seeds 1-5,000 against 9, which was chance: a seed's history changes with the code.

A private variant of the fuzzer gave every seed one raising, slow, crashing or hanging input for 12 s. On its seeds 1-3,000:

| Rules | Violations | Kept |
|---|---|---|
| The states above | 27 | Yes |
| A trial needs a request that shows that the robot knows of it, and that it sent after its newest required handover | 25 | No: within the noise, and each healthy robot of a failed batch loses a round trip |
| A batch of one that fails counts as a trial if its robot has no chunk from its previous owner or boot; and an inconclusive batch gives no calibration input | 19 | Only the second part. The first has no calibration before it, so a policy that fails by itself would quarantine healthy arms after each failover or cold start |

The 27 traces have these causes, often two at once:

- The robot changes owner within one turnaround of a failing batch, by a ledger's move, a handover or a restart of its program.
- Its downlink is dead, so it learns of no failure while its brain restarts and runs the input again.
- Two copies of a brain each run the input.
- A fault hides the result of a slow input's trial, whose first quarantine lasts one period.

**Copies of a brain** are now mostly fixed. A suspecting process puts a token into the state that the robot returns, and any other process of the same lease
ignores a request with that token. `copy_ends_before_restart_600010053` breaks P8 on 2 of the seeds 1-30, against 8 before and 9 on release 0.4.0. A token without the
epoch gave the same count, but let a third copy run the trial. A brain that restarts during a suspicion costs the robot one probe.

Only the robot knows every process that has its input. Commit 1cf4112a let it track them, and still had 3 violations in 100,000 seeds.

### The kinds that remain

Of the seeds 1-20,000, those with a raising, slow, crashing or hanging input of over 300 ms were run again after [eviction](eviction.md) was designed. 23 break P8.
Each is listed under its first cause. No rule was changed.

| Kind | Seeds | What a fix needs |
|---|---|---|
| The robot changes owner, often twice, before any result has reached it | 359, 6800, 8334, 10618, 11941, 14458, and both regression scenarios | The robot must collect the results of its previous owners, and send nothing meanwhile |
| A previous owner runs a request after the robot has left | 3235, 3370, 4174, 11238, 19660 | The robot must withdraw that request. Several were only 40-350 ms old, so a limit on their age would also refuse healthy ones |
| The robot's downlink is dead while its brain restarts, and the ledger is restored | 8295, 10241, 11491, 19728 | No running process knows of the failure, so brains would have to store it |
| The brain is killed, or the robot leaves, during an overdue trial. The provisional quarantine is eight times the time so far, and the checker expects eight times the whole hang | 9140, 10190, 10493, 13076 | A provisional quarantine of a whole batch timeout, which would stop a healthy arm for 24 s after two stalls and a failover |
| Two copies of a brain | 9977, 12728 | The first failure on each copy precedes any token |
| A task ends or starts just before the first failure, so a quarantine for that task ends early | 451, 7837 | Not confirmed by a trace of the requests' tasks |

The first two kinds are what commit 1cf4112a's tracker on the robot was for. It had 460 lines, and fields in every reply. So a rate under 1 in 10,000 and fewer lines
than release 0.4.0 were not reached together, or singly.

### Announcing a trial

The robot already returns the newest reply's state, so a brain can use it as a write-ahead log, with every released SDK. A reply announces a trial with a token, and the trial
needs a request that returns it. So no trial runs for a robot that is cut off, or on a request that waited while the owner was stalled. An owner that gets a token after a failover, or after its own restart, counts a
lost trial. The next slow trial then gets the full quarantine, and has a provisional one as soon as it is late. The token replaces the one for copies of a brain.
Only a robot that arrives with coverage, and without a token, gets its trial at once: a round trip would cost the robots of a hung brain their coverage.

A private variant gave each of the seeds 1-5,000 with at most 12 robots one raising, slow, crashing or hanging input for 10 s. The first 30 traces guided the work.

| Rules | Seeds that break P8 | P4 |
|---|---|---|
| Before | 43 | 7 |
| Tokens, and two lost trials quarantine the robot. Not kept: that stopped two healthy arms on bad Wi-Fi for 8 s, because an announced trial need not have run | 26 | 4 |
| Tokens, the provisional quarantine, a token for robots without coverage, and a trial after a late batch that a pause interrupted | 21 | 4 |

The last row lacked the first quarantine of one period, which was then restored. On the unchanged fuzzer's new seeds 30001-40000, **P8 fell from 18 to 10, so the target is still missed.** Only the seeds with
a raising, slow, crashing or hanging input were run; 4 of them broke P4 before, and 5 after. The fuzzer has gained stages since the 14 above, and the checker has lost its excuse for rollouts.
**The code grew** from 636 to 689 lines, of which 25 are for canaries.
What remains is mostly before any trial, where no token helps: a first failure on each of two owners or copies (`move_before_failure_is_known`, seed 4454), or restarts before the robot has heard of a failure.
The rest are provisional quarantines that are shorter than eight whole hangs, and trials for another task during a quarantine, whose bits leave no room for a token.
Not tried: a robot that is advised to move could wait for the reply to its newest request. That explains most failures during rollouts, but at most one of those ten.

## Corrupt workers

`OutputMonitor` uses the validation that `PlanChain` already runs on each chunk, so it costs nothing for a valid one.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where? | In the brain, for every adapter | In the Python worker's example check: one adapter, and a second copy of the limits |
| What is evidence? | Invalid chunks for three robots or tasks that had coverage, and then for a known good input | Counting alone: a wave of bad tasks would stop healthy brains. Robots without coverage: wrong units in the whole fleet would look like corruption |
| When does it end? | With a valid chunk for that input, or after a minute, which doubles | Only with a valid chunk: a policy with memory can reject a replayed input for good |

Limits: the worker is not restarted. A Python worker returns its example's chunk with the warm-up, and the brain applies the same validation.
An openpi server's blank input may have any actions, so its model is ready until three arms have met it. A policy that skips its model for idle robots needs `example_task`. No scenario fault corrupts a worker, so the fuzzer does not cover this.
