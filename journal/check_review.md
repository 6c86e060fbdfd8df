# Independent review of the checks' changes since 0.2.0

## Problem

Release 0.2.0 passed some checks because they had been loosened. Each later change to the checker, the fuzzer, the
audit, the sweep's limits and CI, up to 3519d39, was therefore read by a reviewer who had not written it, against
`docs/guarantees.md` and the scenario contract. The reviewer also changed the fault isolation, and wrote the one
new exemption below, which has had no second reader.

## Undone

| Loosening | Now |
|---|---|
| P8: one more failed batch for each brain fault | One in total, as promised. This exposed most of the causes in [fault_isolation.md](fault_isolation.md#counting-every-failed-batch) |
| P8: one more for each lost task | One in total. The product had the same gap: a held arm could fail a worker with each new task |
| P8: one turnaround after a capacity shortage | Only the shortage |
| P4: an ended bad input excused two failed workers for ever, so a later one could excuse four | Only while one of its own failures lasts |
| P4: suspended for held arms while no worker runs | Only while no brain is reachable. Brains hold arms without a worker |
| P5 and `late_chunk_fraction`: a timely second copy hid a late first one | The first copy counts, as in 0.2.0 and the audit |

A `worker_failure` event is recorded when its batch starts. A batch whose brain is killed before it has raised,
crashed or overrun has not failed, so it no longer counts. The allowance for each brain fault had covered it.

The narrower P3 rule needs `resume` events, so it reported false violations in histories of 0.2.0 with a restore.
Those histories get that release's rule again.

## Accepted

| Change | Reason |
|---|---|
| P4: a shed or dropped grant is not usable, and an outdated replica is no voter | The earlier model was wrong. Each only affects the suspension without a quorum |
| P4: a member change that follows another at once | The model had assumed a quorum that did not exist |
| P4: a boot counts as a failover above a turnaround of 200 ms | The promise states it, and 0.2.0 had no bound there. The limit below is unchanged |
| P8: one more batch for a slow input | The documented first quarantine of one period has ended by then |
| P3: a pick that the restore of a newer backup brings back | No consumer and no final feed has it twice, and a test shows that a second delivery is reported |
| The drain extends while attempts start, up to 30 minutes | Each task's wait has its own bound, and an unfinished task still fails the run |
| That bound allows a suspended arm's trial interval for a zone's tasks; an operator's retry resets a backoff | Both are documented, and apply only to new features |
| 14 regression scenarios deleted | Their author found no seed on which they fail without their fix. The review did not repeat that search |

The other changes are stricter or neutral. The sweep's generator and the event feed's check are new, and were not read.

## Second review

| Change | Verdict |
|---|---|
| 11a6e5c and ba0d236: an item that lies untouched in the bin is placed | Undone. It [hid a stall of the arm](fuzzing.md#the-arm-that-never-released-its-item) |
| 11a6e5c: the first command may equal the journal's | Narrowed. It trusted any command that the product had journaled, and now needs one that the simulator saw |
| 11a6e5c: the servo's resolution; the end of the drain | Accepted. Each now has a test |
| ba0d236: the simulated program reports no pick for another attempt than its item's | Accepted. It is what the manual asks of an integrator, and the check of the feed is unchanged. 250 seeds of its scenario did not repeat the failure, so it has no regression scenario |
| 606d1b6 | It changes no check. One unit test moved from two workers to three, with a new one for two, because the rule changed |
| A grasp after a confirmed cancellation was excused if a restore could have erased the task | Now only in histories of 0.2.0. The hold makes a cancellation wait for erased permits |

## Third review, up to c7fa1ec

No checker or limit changed. Three unit tests followed a changed rule, and each earlier form fails on the new code or, for the last, should by reading:

| Test | Change |
|---|---|
| `AnsweredProbesHaveABudgetBehindAQueue` | Deleted with the budget. `AQueueDelaysTheFirstProbe` tests the rule that replaced it |
| `RepeatedSilenceShedsNoRobot` | It starts on a busy link, because an outage no longer lowers the demand on a link with spare airtime |
| `TwoTrialsWithoutAResultStartAQuarantine` | The brain now starts that quarantine, so the scripted one does too. `LastTrialIsConclusive` tests the real one |
