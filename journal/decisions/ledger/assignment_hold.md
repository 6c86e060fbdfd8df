# One rule for restores

## The problem

After a restore, the leader waited 3 s, 10 s or 5 minutes for robots' reports, and the guide told clients to resubmit at
`UNREPORTED` 0. That count meant "has booted since", over the robots that the backup knew. Real processes moved items twice when
an arm had the 0.1.0 SDK (6 of 6 items), first booted after the backup and was off (3 of 6), had worked in a generation
from a fast clock (4 of 4), or was off during a requeue (3 of 6). Interrupted picks, operators' resolutions and
reinstatements were holes of the same kind: the ledger inferred from silence that nothing had run.

## The rule

A generation starts with a committed hold, which only an operator's `resume` ends. The state machine refuses it while an
enrolled robot lacks a complete report and is not named in the request.

| Question | Choice | Rejected, and why |
|---|---|---|
| Queued tasks | They stay queued behind the hold | Doubting them and requeueing at the resume rewrites every task twice on the leader's thread, and a task in doubt cannot be cancelled |
| When is a report complete? | The journal states the boot from which it has every permit. The ledger numbers each robot's permits, and a boot reply reveals an old journal | A journal id misses an old copy. A chain of boot counts misses an image taken within the same boot, which is the usual case for an arm that runs for weeks. The number costs a ninth store write for each pick |
| When is an attempt journaled? | At the permit request, so that the sync overlaps the ledger's round trip | At the assignment, every crash while approaching would leave a doubt |
| Attempts that moved nothing | Not retained | They exclude nothing, and would displace picks from the 25,000 |
| The generation | The leader chooses it, above the term's, the records' and any reporting robot's. Robots get a term in its range | Raising the Raft term to a fast clock's value breaks the precedence between histories, which compares generations with times |
| A robot of a later history | Starts another generation only during a hold | Otherwise one robot's word could stop a working site |
| Reinstatement | A flag in the store, which spreads with Raft messages to peers without a leader | Only marking the store fails if an unmarked member wins. A request to the leader leaves a window in which it assigns |
| Records outside the ledger | Marker files beside the revocations, written by a background thread | Syncing them on the ledger's thread delays heartbeats. A resolution that is lost in that window is still safe: its robot reports the attempt as unknown, or is incomplete |
| The wait for a silent arm at the resume | The site's maximum permit | 72 minutes for the whole site after every restore of a 0.2.0 backup with one dead arm. That wait remains for a requeue |

## Measurements

Three brains and two toy arms on one busy host, with 190,000 queued tasks and 10 erased picks, in three runs: all reports
were in 0.8, 1.1 and 0.8 s after the brains started. `ledger resume` took 29, 30 and 21 ms, and the first assignment followed
within 0.7, 0.7 and 1.0 s. Resolving the tasks one by one had been estimated at 103 minutes.

## What the fuzzer found afterwards

- **A wrong assumption: a position within one generation names one pick.** A forced recovery keeps the survivor's
  uncommitted entries, which a later leader may have overwritten. In 1 of 8,000 seeds a consumer skipped a pick, and a robot
  could equally have taken its own pick for retained. Each command now carries the committed pick count. Robots report from
  there, with the positions that they were told, and the generation starts at the first difference. Starting it at the
  committed count would repeat picks to consumers after nearly every recovery, and a term in the cursor would change
  stored cursors.
- **Restoring a newer backup after an older state** sent a consumer picks again that it had read in between: 3 of 1,000 scenarios
  with up to three recoveries and dense robot faults. The same reports now add those cursors to the retained picks.

After both fixes, 6,000 new scenarios of that kind and 10,000 new fuzzer seeds had no violation of P3 and lost no task.

## What cannot be detected

A journal that is rolled back, or a clone that works, after the robot's last boot with the lost ledger leaves no evidence on
either side. The checklist asks the operator, and the simulated operator names such robots.
