# Fuzzer failures that are not fixed

## Rate

Seeds 900000001-900008000, before and after [the ported rules for P4](../bugs/0.4.0/bug_slow_recovery_on_long_routes.md):

| Finding | Before | After |
|---|---|---|
| P8: one batch too many | 17 | 15 |
| P4 | 10 | 9 |
| P5: late chunks | 0 | 1, [fixed since](../bugs/0.4.0/bug_clock_mapping_step.md) |
| Recoveries above 1.7 s, violations included | 63 | 41 |

The second run included bounds on stalls that were undone later. **The rate of violations did not fall measurably,** although the traced scenarios pass. A seed's history changes with the code, so a seed that passes
shows no fix. `.ci/expected_failures.txt` lists the failures among CI's seeds 1 to 3,000.

The two runs also had three findings of P3 with reused ids, and one position jump (900005260). They preceded other fixes to retention and motion.
Two of the three, 900003553 and 900004286, were rerun after those, and passed on 16 values of `seed` each. Their causes were not traced.

In 0.5.0, after [five further rules](../decisions/link/recovery_tails.md#p4), 9 of the 7,214 seeds from 20001 violated P4, or 12 in 10,000. **The target of 1 is missed.** About 5,900 seeds from 3001 had 10
before those rules, so the rate did not fall measurably. The fuzzer has gained video, policy states and takeovers meanwhile.

| Seeds | Cause |
|---|---|
| 23345, 26149 | [Fixed since](../bugs/0.5.0/bug_takeover_never_ends_behind_policer.md) |

With [one deadline](../decisions/link/recovery_deadline.md), **5 of the seeds 50001-60000 violate P4** (50844, 53111, 57472, 57957, 59620), and 17 P8. The target is still missed.
Except for 50844 they take 2,018-2,201 ms, and were not traced. Five reruns of the P8 seeds were traced, and none has a move that the deadline caused.
These causes of P4 remain in reruns of slow schedules:

| Schedule, `seed` | Cause |
|---|---|
| 21570, 15 | The owner's batch is late, so it reports a trial, and the robot waits for the sake of P8. With four workers the stall shows after 1.8 s |
| 41519, 5; 42271, 6 | A takeover ends, and no ledger answers for seconds |
| 42803, 12 | The owner sheds the arm, and each standby is full |
| 42398, 11; 40903; 21096 | Scene changes void the first chunks, at a turnaround of 350 ms or more |
| 4583, 16 | Both brains fail on a busy link with a round trip of 160 ms, where the rounds that confirm it are a round trip apart |

## P4 by cause

Seeds 10000001-10100000 at the commit before [these rules](../decisions/link/recovery_causes.md): **91 violate P4, or 9.1 in 10,000. The target of 1 is missed.**
53 have a round trip of 150 ms or more, 23 include a boot, and 52 end within 2.3 s.

The robot's rules behind "shorter" were undone afterwards, so those causes are open too.
A script read every message of the violating robot, and gave each seed the first row below that applies. A row is thus a circumstance, and only the seeds that it names were read.

| Circumstance | Seeds | Causes that were read | State |
|---|---|---|---|
| A quarantine | 5 | It outlasts the checker's bound after a hang, by up to 16 s (10011610, 10060520). A clone serves its original's quarantine, which the checker does not know (10000763, 10042344) | Open |
| A takeover has ended | 6 | The takeover has dropped the grants and the ledger has no quorum, but the checker counts them as usable (10003122, 10005456, 10028512). Only the ledger can tell the robot of the end. A delayed request starts a takeover after its refusal and its end, and the arm never returns (10067629) | Open |
| A trial | 8 | A slowed brain with several workers puts a healthy arm on trial and reports no stall. The arm waits a horizon beside a free standby, for the sake of P8 (10034087) | Open |
| The owner sheds the arm | 2 | The standby is full, and the ledger has no quorum (10013458) | Open |
| A WAN drops large packets | 6 | A first owner that lacks the request got the time of an unmeasured policy (10001809). The checker compares the limit with the observation alone, and not the request (10003372) | The first is shorter, and can still take 2.3 s |
| A WAN's rate | 3 | None read. The emulator kept a backlog after the fault (50844) | That is fixed |
| A WAN's loss | 4 | Owner and standby are both behind 80% loss (10032464) | Open |
| A policer | 6 | Probes and a policy state of 3 kB exceed it. The checker's demand omits the state (10029124) | Open |
| An outage with a second interface | 14 | A boot, a change of interface and a failover follow each other at 400 ms a round trip. A change of interface discards the evidence against a dead owner (10077550). Replayed packets keep a booting robot on a dead interface (10073165). Copies of a 3 kB state fill 200 kbit/s (10022794) | Open |
| A boot | 9 | The ledger names a dead owner, which got its first probe a turnaround later (10011180, 10021320, 10027739). A probe that waited in a paused brain set the round trip to 1.75 s (10014693) | Shorter |
| No reply of the ledger for 1.4 s | 5 | Mostly a failover at 1 Hz on a route of 300 ms, with one lost packet (10032962, 10072724) | Shorter |
| A slowed brain | 2 | None read | Open |
| Several scene changes | 6 | Each voids the next chunk, at a batch of 300 ms (10033300) | Open |
| Only a long route | 9 | Link control put 250 ms between the rounds that confirm a failure (10016152, 10016548). After a roaming gap the robot stayed on a backup with 50% loss (10050988, 10054340) | Shorter |
| Other | 6 | A shared task stays queued for over 120 s after an arm has failed it (10042497, 10052678). Replayed probe replies of an unreachable standby cause a failover to it (10053673). An old delay puts 800 ms between probes (10016724) | Open |

After those rules, 17 of the new seeds 20000001-20008000 violate P4, or 21 in 10,000. **That is above the earlier rate, and shows no gain.**
They were not traced. The earlier code fails 11 of these 17 with the same `seed`; it was not run on the whole range.
With other values of `seed`, their schedules violate P4 in 62 of 240 runs before, in 55 with these rules alone, and in 45 with the other changes up to 0d504373.

Seed 9005030 never recovered, because its [owner had been removed](../bugs/0.5.0/bug_removed_owner_is_never_replaced.md). That is fixed.

## Causes

The named scenarios are expected failures in `tests/sim/virtual/regressions/`.

| Promise | Seeds or scenario | Cause | Attempt, or a rule that should fix it |
|---|---|---|---|
| P8 | `move_before_failure_is_known_609572`, 900002759, 900004978 | The robot changes owner before its input's result is known | Not ported: in commit 1cf4112 the robot counts its input's failures across owners, which changes the protocol |
| P8 | 900000429, 900002413, 900002494, 900007239 | A slow input's first quarantine lasts one period, and a kill or a pause then hides the next trial's result | [An excused trial no longer passes](../bugs/0.4.0/bug_long_batch_passes_trial.md); 900007239 still fails. A full first quarantine held healthy arms in 1cf4112 |
| P8 | `copy_ends_before_restart_600010053` | Two running copies of the owner get the same requests, and each fails two batches. It happens on 2 of seeds 1-30, before and after the change of timing that made it happen on the file's own seed | None tried: neither copy knows of the other |
| P8 | 900002703, 900003967 | Several workers run inputs of one robot at once | None tried |
| P4 | 900000658 | The robot serves a quarantine while the checker expects its return | None tried |

The other violations of P4 were not traced: 900000703, 900003100, 900003107, 900003357, 900005820, 900006778, 900007130 and 900007365.
Commit 1cf4112 was never released. Its `journal/recovery_tail.md`, `fault_isolation.md` and `fuzzing.md` have further causes, such as a first request after a
forced recovery that goes to a brain that is still down.

Arms also need over 2 s to return after [stalls that were more than 0.5 s apart](../bugs/0.4.0/bug_arms_stay_shed_after_stalls.md). That has no test.
Tasks with labels that starve on a full brain are [fixed](../bugs/0.4.0/bug_labeled_task_starves_on_full_brain.md) only within a site.

## After a reinstatement

`consumer_rereads_events_690.toml` was run with the seeds 690 and 1 to 30.

- **P3 on seeds 12, 16 and 26:** a task was picked, and the event feed lacks that. All three are one [false finding](../decisions/testing/retention_fuzzing.md#found), traced on commit 81b2a38d.
  On seed 16, `task-41` was submitted at 20 s, picked at 30.3 s and purged at 30.9 s. On seed 26, `task-39` was submitted at 19.9 s, picked at 24.8 s and purged at 26.7 s. At 31 s
  the reinstatement discarded all that, at 32.9 s every arm restarted on an older journal, and the operator accepted them by name. The final read finds no task.
  The checker took the discarded purge for a final state, which it no longer does.
- **P4 on seeds 690 and 18:** later elections [started further holds](../bugs/0.4.0/bug_reinstatement_mark_spreads.md), which is fixed.

## Scenarios

`contended_two_streams` misses its rate on seed 2 (8.73 Hz against 9; 8.95 before the ported rules). `long_wan_crash` newly misses its recovery on seed 5, and
`camera_300` another limit than before on seed 5. None was traced. `grey_failures` passes on seed 2 now, although no change was aimed at it.
The power-on of workload sweep seed 83 is marginal for P5. The scheduler's misses have [their own traces](open_scheduler_scenario_misses.md).

## Resets with takeovers

Seeds 7100001-7104000 ran with the retention and takeover stages forced on. None violated P1, P2, P3 or P7. The one finding of P6, seed 7100132, is
[a takeover that a restore and a failing journal both lost](../decisions/operations/takeover.md). 11 violated P4 and 6 P8. Of those of P4, six were read: one concerns the robot
that was taken over, 0.1 s before a forced recovery, and none was traced to its cause. Seeds 7101229 and 7103218 have position jumps of 1.07 and 1.17. In each an arm and its clone
jump by the same amount after a start from one journal, and 7101229 is confirmed as [the fingers' return to the journaled width](limit_old_or_lost_journal.md).

Seeds 7200001-7201000 followed on later code, with 4 violations of P4, 2 of P8 and one finding of P3:

- **7200899, P3, a false finding.** An arm was off during a restore, and returned at 55.18 s. The run took its final reads at 55.63 s, and the arm's two erased picks
  were saved at 55.78 s. A run now goes on for an HTTP timeout after such a return.
- **7200227, P4:** a reinstatement never got a leader, which is [fixed](../bugs/0.5.0/bug_empty_replica_alternates.md).
