# Independent review of the checks' changes since 0.2.0

## Problem

Release 0.2.0 passed some checks because they had been loosened. Each later change to the checker, the fuzzer, the
audit, the sweep's limits and CI, up to 3519d39, was therefore read by a reviewer who had not written it, against
`docs/guarantees.md` and the scenario contract. The reviewer also changed the fault isolation, and wrote the one
new exemption below, which has had no second reader.

## Undone

| Loosening | Now |
|---|---|
| P8: one more failed batch for each brain fault | One in total, as promised. This exposed most of the causes in [fault_isolation.md](../decisions/brain/fault_isolation.md#counting-every-failed-batch) |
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

## Second review: the older allowances

A model that wrote none of the checks read each remaining allowance against the promise that it checks.

| Allowance | Verdict |
|---|---|
| A grasp after a confirmed cancellation, if a reset can have erased the task | **Undone,** except for histories of 0.2.0. The hold makes a cancellation wait for erased permits. `AnErasedPermitDoesNotExcuseAGraspAfterACancellation` |
| 96b5f5b: a deposed leader repeats an inherited commit | Accepted. The entry needs a majority of disks, an earlier commit, and every voter of the new generation. A test refuses it without either of the last two |
| The permit test offers no item within `latency` + 100 ms of the last | **Narrowed** to declared sensors, for which `docs/picks.md` states it. The others had 100 ms that no promise gives |
| 7ffd5ad: that test exempts the item under an old journal's first command | Kept, as a documented limit. Without it, 4 of the 7 sensor types grasp without a permit, on seeds 24, 48, 76 and 98 |
| A second ledger from old disks is "beyond the assumptions" | No check allows it. The limit is real, and has [its own entry](../bugs/0.4.0/bug_second_ledger_from_old_disks.md) |
| A second grasp around a requeue, or after a reset | Accepted. The first needs an item that moved after the operator's request and before its confirmation. The second needs an erased permit and a robot accepted by name. Both are stated assumptions of P3 |
| ab91375: a resolution whose request spans a reset | Accepted. It excuses only the refusal of the retry; a second feed entry is still reported |
| 0fb8269: a chunk during a quarantine | Accepted. The excuse ends at the last refusal, and at the quarantine's longest length |
| A repeated acknowledgement | Accepted. It needs an earlier acknowledgement and a restart or reset, and the task must still end `in_doubt` or be in progress |
| A second reset rewinds the feed | Accepted. Only for the first entry of a page, and a task that the consumer has not received |
| A driver's read delay of 300 ms instead of 1 s | Already restored |
| Late chunks during the start are not counted | The checker counts them: its windows begin with the warm-up. The unit test that the earlier review meant was not identified |
| 44e9073, 71020ed: a paused arm's contact and grasp are dated 150 ms after its last command | Accepted. They correct the simulated fingers, which follow their last command, and change no check |
| Failing seeds and scenarios listed as expected | They remain open bugs. An entry now matches a whole line, and a seed prints every kind of finding, so it hides no other failure |
| A missed limit was a warning on a busy host | Already undone: the script is deleted, and CI's `audit` stage checks the timing |
| The `stalled` audit drops "never placed" | Accepted. The audit's own `P3.item_not_placed` remains, without the stalls' time |
| 8aed8a5: `go_local` is expected at the brain | Accepted. The robot must still fail over and move, and must receive it if the server is dead |
| 1417101, d074612: two scenarios became harder | Accepted. They had stopped reaching the refusal and the planted bug |
| f3120f6: `overload_300` needs no `go_local` | Accepted. Its limit on fallback fell from 430,000 to 20,000 ppm, and three other scenarios require refusals |
| TSan ignores LZ4; sanitizers run fewer seeds | Accepted. Only RocksDB calls LZ4, and the `test` stage runs every seed |
| 14 regression scenarios deleted | As above: the search was not repeated |

## Second review: changes to tests since 0.3.0

The cases that had an original outside the repository were compared with it by their syntax trees. Apart from the rows
below, they differ only in layout and in added helpers. The later cases were compared only with their first commit.

| Change | Verdict |
|---|---|
| `old_forwarder_repeats_write` accepts a refusal without effect | Accepted: the promise is "at most once", and the case checks the state after a refusal. **Narrowed:** the control, an upgraded forwarder, could pass by refusing too |
| `UpgradeTest` changes members through an upgraded brain | Accepted. The old forwarder is now refused, which `OldForwarderTest` asserts. The assertions are the same |
| `OldReplicaTest` | New since 0.3.0, and no line of it was ever removed |
| `openpi_threshold_inverted` accepts a refusal | Accepted. Either direction is wrong for some users. It needs the specific message, and the control must close the gripper. Such a configuration needs an upgrade step |
| The openpi tests name the server by its host | As strict. A certificate for another name is still refused |
| `RestartClosesWiderFingersOnlyDuringTheAttempt` widens the fingers before its last restart | The old form was wrong: it required the release of an item that the previous restart had kept. **Added:** with an unchanged width, the grip stays |
| The handover test and the openpi examples set `grippers_share_item` | Accepted. The old default let one permit move two items. It has new tests and an upgrade step |
| `LeaseTest`: a brain with a later revocation version no longer keeps it | The old rule blocked revocations after a discarded history. The deposed leader that it guarded against has its own test |
| `OverloadTest` sheds 14 robots instead of 12 | As exact. Refusals now count against the packet limit, which costs those two |
| `RobotKnowledgeTest`: the first reply after a restore has a membership | As strict, with the new rule's value |
| The upgrade tests add 0.3.0, and keep two tests to the earlier releases | Accepted. Both are about what 0.3.0 already has |
| `open_error_quarantines_store`, the CSV cases, the released journals, `test_restart_check.py`, `.ci/run`, `scripts/test.sh` | Stricter |
| `packet_limit_starves_active_arm` may end with `ERROR` in CI | **Weaker than a fixed bug's case should be.** Its precondition, 4 to 62 shed arms, depends on the host's speed, and the entry also accepts any other error. A `FAIL` still fails CI, and two tests of `BulkReceiverTest` hold the rule |
| `openpi_nan_from_start_quarantines_arms` allows 2 s of fallback instead of no quarantine | Accepted. The manual of 0.3.0 already has a quarantine last until the next warm-up fails, so the first form required more than the promise. The bug's 7.5 s fail the new form too. A healthy arm can still be quarantined briefly |
| `test_revocation_outlives_a_restore` waits for two kinds of file | As strict. Only its wait changed, to exclude the `.minimum` files |
| `foreign_exception_aborts_controller` links the least nested library | Stricter. It could link an installed copy of earlier code |
| `OldForwarderTest` expects `STATUS_OUTDATED_FORWARDER` instead of `STATUS_OVERLOADED` | Stricter: the status has no other cause. It still checks that nothing was applied |

## Third review: purges in the checker, and the promises' text

The reviewer (a model) wrote neither change.

| Change | Verdict |
|---|---|
| d0973d4 excuses reads of purged tasks, gaps in the feed after a reinstatement, and a 409 for an id whose purge a reset has erased | Accepted. Each needs a purge or a reinstatement, which no earlier seed or scenario had. The purged picks are checked by their number, and each gap by what the consumer has read |
| d0973d4 accepts two feed entries of one purged task | Accepted. Each needs its own physical grasp, and the second grasp is judged separately |
| d0973d4 does not check for skipped picks if a reset follows the consumer's last page | **Weak,** in runs with purges only: that consumer may have been refused with 400, and nothing checks the refusal |
| d0973d4: a refused resolution no longer explains a pick | Stricter |
| `guarantees.md` since 0.3.0 | No promise is narrower. It drops the two faults of P3, names more evidence against old disks, and names the two uses of the wall clock that it had omitted |
| 73bb11d6: the simulated consumer reads again from 0 when a 400 says so, and skips the picks that it has processed | Accepted. It is the documented procedure, and the consumer is now checked after the refusal too. Nothing checks that the refusal was necessary |
| 73bb11d6: a final read that shows the earlier task of a reused id counts as missing for the later one | Stricter: the earlier task's `picked` could pass for the later one's |
| A wider excuse in the event feed's check, for a purge that a restore has erased | Not made. The two findings that it would remove stay visible |
| 7f1ae994: `KeyOfAnotherOrARefusedRequestSuppressesNothing` became two tests | Accepted. Its first half asserted a bug, the late effect of a refused write; the rest is unchanged |
| `slow_exception_keeps_broken_worker` has no limit on fallback, unlike the tester's script | Accepted. Tests assert no wall-clock speed; it requires the replacement, no quarantine and the recovery |
