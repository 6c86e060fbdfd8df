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
