# Audit of the promises

`fleetsim`'s checker was written together with the product, so the two can share a mistake. The audit
in `tests/audit` ([manual](../../tests/audit/README.md)) was written without reading `src/sim/checker`, by a
model that had written none of the product. The README did not exist yet. A
[second audit](#second-audit) added it, the operator procedures and separate machines, and a
[third](#third-audit) what stops without a majority. A [fourth](#fourth-audit) followed the scheduling by demand.

## What is promised

| Source | Promise | Audit check |
|---|---|---|
| Design, P1 | A tick runs an unexpired chunk of the current epoch, or the fallback | `P1.*` |
| Design, P1 | The tick waits on no network, disk or lock | Not visible in a history |
| Design, P2 | Chunks run in issue order; epoch and sequence never decrease, across boots with a blank disk too | `P2.*`, `P1.fenced_epoch` |
| Design, P3 | A saved pick survives the loss of a minority, and is never executed or counted twice | `P3.*`, in the history and over HTTP |
| Design, P3 | Saved means synced by a majority | Only by its effect: empty and stale disks, and real power cuts |
| Design, P4 | Cloud control within 2 s of a recovery, with two exceptions | `P4.slow_recovery`. It also counts a power-on after the warmup as a recovery |
| Design, P5 | `go_local` instead of late chunks; no accepted task is lost | `P5.*` |
| Design, P6 | An epoch names one brain, and owners never interleave | `P6.two_brains`, `P1.fenced_epoch` |
| Design, P7 | A late chunk is dropped; no chunk runs after a scene change | `P7.*` |
| guarantees.md | The gripper closes once per permit; a moved item ends `picked` or `in_doubt` | `P3.no_permit`, `P3.permit_reused`, `P3.moved_item_unaccounted` |
| guarantees.md | Wall clocks only label records; a restart of all replicas recovers by itself | All checks, under `clock_jump` and a kill of `replicas:SITE` |
| api.md | Any brain serves any request; task and pick reads are linearizable | `api.stale_task`, `api.stale_feed` |
| api.md | Requests are idempotent; other content under the same id gets 409 | `P5.api_created_twice`, `api.two_contents` |
| api.md | A pinned task runs only on its robot; a cancelled task does not run | `P3.wrong_robot`, `api.cancelled_but_executed` |
| api.md | The feed has no gap, never changes and lists a task once; counts agree with it | `P3.api_*`, `api.stale_feed` |
| scenarios.md | The definition of `avoidable_fallback_ppm` | `report.headline` |

Not audited at first: priority order, 429 limits, `resolve`, roles and TLS, key
revocation, membership changes, backup, restore and forced recovery, drain without fallback,
fragmentation, joint limits, and the other keys of `report.json`.

## Runs

The two audit scenarios have 600 arms on 20 brains and 472 arms on 21, at 90% load, with 15 and 13
faults. The machine had 32 shared cores and a load average of 50 to 100.

| Runs | Result |
|---|---|
| Virtual time: both scenarios, at least 5 seeds each | No promise violated |
| Real processes with the HTTP client: both scenarios, 2 seeds each, 34,613 calls | No promise violated. Avoidable fallback: 23.0 and 17.4 ppm in `ledger_faults`; 9,764 and 9,950 ppm in `control_faults`, which has 35% loss on one access point and loses a rack |
| 5 brain machines and 1 robot machine: both scenarios, and an earlier history with real power cuts | No promise violated. Histories only: the audit's HTTP client did not run there |
| 9 runs with SIGSTOP of the robot hosts, and 3 on one core (one is both): about 24,000 picks | No grasp without a permit and no double pick. P4 fails there, as it assumes CPU time |

The recomputed headline equals the reported one in every run that was checked after the corrections
below.

## The double pick on a starved host

It did not recur. To learn whether these runs can show it, the fix of commit 28a836c was disabled in
a scratch build, so that a permit is spent while the gripper still brakes. The first stalled run of
that build (300 arms, 1.2 s picks, 90 s) failed `P3.saved_pick_lost`. With ticks 100 to 300 ms apart,
the gripper reached the item in a fallback tick, and the ledger assigned the task again. That matches
the original symptom, and is evidence, not proof, that the two earlier fixes cover it.

## Findings

None was in the product.

| Finding | Cause | Fix |
|---|---|---|
| `fleetsim`'s final read failed with 400 | It did not percent-encode the `after` cursor, which mattered when another client's id ended a page | Encoded, with a regression test |
| The final read omitted the audit's tasks | The document said "every task"; it lists the ids that start with `task-` | Document |
| `tick_count` differed by up to 127 | Skipped ticks after a power-on and before a power-off were not specified. Only whole periods count | Document |
| The headline differed by 467 ppm in a real run, then by up to 60 of 5.4 million ticks on a stalled host | Which time of a late tick decides its excuse, and when it fences an epoch, was not specified | Document |
| Grasped tasks ended `assigned` | The grasp followed the final read, which the rule did not mention | Document |

Two guesses about the headline were wrong: that a tick counts at its scheduled time, and that every
tick of a run counts no earlier than the first one's clock reading. The checker's author then stated
the rule in words. Three rules were thus aligned with `fleetsim` rather than derived independently:
the first tick's excuse, its fence, and partial periods.

## Second audit

It was written from the documents by a model that wrote none of the product. Of `src/` it read only
the simulator's changes, for the review below, and no check derives from them.

| Source | Promise that the first audit left out | Check |
|---|---|---|
| Design, P1 | The tick does not wait | `P1.blocked_ticks`: voluntary context switches around each `compute_command` of the audit's own arm. A fallback that sleeps is the control |
| Design, P2 | Order across blank disks, also seen without `fleetsim` | `P2.backward_ticks`, across a forced recovery and a restore too |
| Design, P3 | Saved only by a majority | `P3.saved_without_majority`, `P5.accepted_without_majority`, and real power cuts |
| Design, P5 | Overload ends in `go_local`; queues refuse | `overload_faults.toml`, up to 240% load; `P5.queue_limit`, `P5.pinned_queue_limit` |
| README | A brain can die at peak load without an arm stopping; a pause or a zombie costs no tick | `single_faults.toml`, with a limit of 0 ppm on the recomputed figure |
| README | Without a majority, arms move, no pick is saved and no arm boots | The same scenario; `P2.boot_without_majority`, `api.read_without_majority`, `P3.statuses_without_majority` |
| README | Its figures mean what scenarios.md defines | `report.*`, for ten keys |
| README, api.md | `in_doubt` and `resolve` | `P3.doubt_not_resumed`, `P3.resolve`, `P3.resolved_once` |
| api.md | Priority, attempts, paging, batches, roles, revocation | `api.*` in `contract_checks.py`; TLS by the client on separate machines |
| operations.md | A replica's replacement and a rolling restart cost no tick | `operations.toml` |
| ledger_operations.md | Corrupt disks heal; restore and forced recovery reuse no number | `P3.feed_after_corruption`, `ledger.*` |
| robot_integration.md | Commands respect the joints' limits | `robot.joint_limit` |
| protocol.md, large_messages.md | Fragments, replays and forgeries change nothing | All checks, in `overload_faults.toml` |

The probe's checks compare a response with a constant, so their mutation tests show little more than
that the comparison runs. Only the blocked tick and the corrupt disk were seen to fail on a real cause.
That no new permit is issued without a majority had no check of its own until the third audit.

### The final read on separate machines

| Option | Verdict |
|---|---|
| Keep the cluster up with `--keep-running` | `fleetsim` refuses it together with `--host` |
| Read during the drain | Not built. The client's feed would be shorter than the history's, and the comparison weaker |
| Cut the power again, start the brains by hand, then read | Chosen. Every answer that the client got must then survive one more loss of unsynced data |

### Findings

| Finding | Cause | Fix |
|---|---|---|
| **Product:** after a real power cut two brains exited for good, with "belongs to brain , not to brain 19" | Their `brain_id` files were empty. The documents promise that a corrupt disk needs no action. No answer was wrong | 8f8c990. The probe now overwrites every file of each replica in turn, and failed before the fix |
| **Simulator:** why those files were empty | The copy for `disk = "stale"` was not synced, and the power cut came 64 s later | 846add5 |
| The audit passed a record whose final read had timed out | It did not require one | `run.no_final_read` |
| `P3.feed_changed` | The audit's error: a long poll overlapped the final empty page and saw a later pick | Only a page that ended before that one began counts as a loss |
| `go_local_count` differed by 1 | The audit's error: a reply arrived in the boot after its request's | Replies count across boots |
| A task ran again after a reboot with a blank disk | The probe's error: it had not used the permit, and closing the runtime gives an unused one back | The probe uses the permit; the task then ends `in_doubt` |
| `audit.short` failed from c4cfeee to cf70a81 | The audit's error: its task ids lacked the new `run_id`, so the final read omitted them | The prefix `task-1-` |

### Runs

| Run | Result |
|---|---|
| 4bdc183: 12 virtual, 4 real, 4 stalled and 1 operations run (seeds from 211375770), and 1 on separate machines (27449) | No finding: 87,220 picks, 100,430 calls |
| Separate machines, e87143f | Exit 2 at 83 s, by the first two findings |
| The same seed, with a `sync` after the stale disks' return | No finding: 24,115 picks, 31,671 calls. The run at 4bdc183 has no such `sync` |
| `ledger_faults`, real, cf70a81, at a load average of 55 with 42% late ticks | 943 misses of P4, and no other finding. At 4bdc183 on idle cores it has none, and 7.7 ppm |
| Four other real runs of the fault scenarios on that busy host, two of them stalled | No finding |

### Review of the test changes, e87143f to 4bdc183

| Change | Verdict |
|---|---|
| `scenarios/`, the fuzz generator, the planted bugs | Unchanged |
| Existing assertions and regression seeds | None removed or loosened; two time limits are shorter |
| The checker skips other clients' tasks | Only with `run_id`, which `--cluster` sets. No scenario or seed of the gates has it |
| CI turned every missed limit of its two real runs into a warning (cd50358) | Rejected: virtual time runs neither the server nor RocksDB. It now does so only if the run reports `late_tick_fraction` above 0.001. **That is still weaker than before** |
| The drain outlasts replays (b883d6d) | As strict: the deadline is the same, and only the early end moves |
| A paused brain does not count as recovered (4bdc183) | Accepted: a lost disk counts until its member has recovered. It is more lenient only if a brain is paused between its recovery and the simulator's next poll |

## Third audit

A model that wrote none of the product listed the promises afresh from the documents, and compared
them with the checks. It read nothing in `src/`.

| Source | Promise without a check | Check |
|---|---|---|
| guarantees.md | Without a majority, no new permit, assignment or grant | History: `P3.permit_without_majority`, `P6.grant_without_majority`. Probe: `P3.permitted_ticks_without_majority`, `P3.assigned_ticks_without_majority`, `P3.outcomes_without_majority` |
| guarantees.md | Without a majority, one failover still works | A further kill in `single_faults.toml`, still with a limit of 0 ppm |
| guarantees.md | A restarted replica does not count until it has recovered | `P3.statuses_during_recovery` |
| robot_integration.md | An outcome is reported until it is saved, across restarts | `P3.outcome_lost`. Before, the history's checks accepted `in_doubt` for any unacknowledged pick |
| guarantees.md, api.md | A started attempt is not reassigned; an attempt never repeats | `P3.superseded_permit`, `P3.permit_after_grasp`, `P3.attempt_of_two_robots` |
| api.md | A late report counts once, and sets `alarm` if it contradicts the operator | `P3.late_report`, `P3.contradicted_report` |
| api.md, history_format.md | Counts are exact; no read lags the feed | `api.counts`, `api.state_counts`, `P3.read_behind_feed` |
| cli.md, ledger_operations.md | A revoked key stays revoked; a second bootstrap is refused | `api.revoked_key_after_enrollment`, `ledger.second_bootstrap` |
| Design, P1 and P7 | Expiry and scene changes, seen without `fleetsim` | `P1.expired_ticks`, `P7.old_scene_ticks` |

The old scenarios for one machine spent 7.2 s without a majority. `quorum_faults.toml` adds 19.4 s.
Still unchecked: long polls, the end of a permit's duration, that one site's loss leaves another
unaffected, and that a forced recovery is refused under a leader.

### Permits without a majority

| Option | Verdict |
|---|---|
| Reject any permit that arrives in the interval | Not built. A leader may repeat a committed permit until it steps down, and a history has no time of the request |
| Reject it from 1.15 s into the interval | Chosen for histories. It cannot see a leader that answers before its commit |
| Pause both followers, and request at once | Chosen for the probe. The request provably follows the loss, so it needs no tolerance |

### Whether the checks can fail

Each new check rejects a mutated record. Three planted bugs were also applied, without reading their
edits, and run through `quorum_faults.toml` in virtual time and through the probe.

| Cause | History | Probe |
|---|---|---|
| The probe pauses only one follower | | 591 permitted ticks, 582 assigned ticks and 1 saved outcome, against 0 |
| `permit_before_commit` | `P3.permit_after_grasp` 94 times, and older checks | 11 checks, among them both late reports. **Neither check of permits without a majority fails** |
| `started_task_requeued` | `P3.permit_after_grasp` 75 times, and older checks | 10 checks |
| `recovery_from_any_majority` | Nothing, after the second correction below | `P3.statuses_during_recovery` alone |

### Findings

None was in the product.

| Finding | Cause | Fix |
|---|---|---|
| `chunk_rate_hz` was 10.0 against 9.983 in a run of 600 chunks | The audit counted a chunk at its clock reading. scenarios.md says the scheduled time | 87f181e |
| 2,290 answers "without a majority" with a planted bug | The audit treated a brain as paused after a kill had replaced it. They first looked like a detection of the bug | 87f181e |
| 111 answers "without a majority" on separate machines | The procedure. The history dates the fault at 92.69 s, but its three machines sent their last replies at 92.70, 93.07 and 93.45 s. Every finding lies between 92.89 and 93.45 s, and none in the remaining 8 s | The manual now requires a simultaneous loss. The checker and its tolerance are unchanged, and the run was repeated with the same seed |

The repeated run isolates the three machines before their power cuts, which gives their disks up to
about a second to sync. The cuts of one machine and of all five have no such delay.

### Runs

The runs at 56d5fd5 are in `docs/audit.md` of e194939. While the checks were written, 7
virtual runs, real runs of `quorum_faults` and `single_faults`, and the second audit's record from
separate machines had no finding. `audit.short` passed in 91 s on 2 cores beside two busy loops.

## Fourth audit

It followed the redesigns of the scheduler, the link control and the failover. Its author wrote none of the
product, but had reviewed the changes to `src/sim/checker` before writing these checks.

| Outdated rule | Now |
|---|---|
| P4 was suspended at any load above 100% | Only while the minimum rates do not fit with a tenth to spare |
| An item could be dropped, or stay in the gripper | `P3.item_dropped`, `P3.item_not_placed` |
| 240% load stood for shedding. It now costs about 600 ppm of fallback | It stays, and checks P4. `shedding_faults.toml` adds 540% load, with about 300,000 ppm |
| No whole machine was paused | A further fault in `power_and_network.toml` |

### Findings

| Finding | Cause | Fix |
|---|---|---|
| `P4.slow_recovery` 49 and 68 times on separate machines, and never in `fleetsim` | The audit and the document. The traced arm's owner, its standby and the ledger's majority were all behind one partition, and the audit counted that majority as a quorum. The old suspension had hidden this | A quorum must be connected to a brain that robots reach, as in `fleetsim`. The same records were checked again |
| `fleetsim` reports 20 items as never placed "without any fault", in 3 of 6 stalled runs | Its deadline counts the host's stalls. All 20 arms were restarted after 0.5 to 1.1 s of cloud control | `stalled` omits that finding, and keeps the audit's own check, which counts cloud ticks. `fleetsim` is unchanged |
| A recomputed `idle_chunk_rate_hz` was 10.787 against 10.776, in a run of 12,000 ticks | [The audit's own denominator](#the-rates-of-each-activity) | The comparison was first deleted, which was wrong. It is back, and exact |

### Runs

Besides those in [the manual](../../tests/audit/README.md#results), at 1ce2d71 and with the corrected quorum:

| Run | Result |
|---|---|
| 6 real runs and 1 operations run | No finding: 23,467 picks, 41,939 calls |
| Separate machines, with each external fault 30 s late by mistake | No finding in the history: 24,310 picks. The HTTP record was not kept |
| The same seed, with timely faults | No finding: 24,340 picks, 31,750 calls |

The programs listed as 9de61bc may include the next change, to a brain's warm-up. Their contract probe
used the Python SDK of 1ce2d71.

The fuzzer's seeds from 10^12, which CI omits, have turnarounds of 200 to 650 ms. Of the first 10,000:

| First violation | 1ce2d71 | 9de61bc |
|---|---|---|
| A recovery above 2 s | 29, up to 2,974 ms | 103, up to 3,255 ms |
| Open work after the drain; in the one traced seed, only a backlog | 16 | 3 |
| An item is never placed | 5 | 0 |
| An item is dropped | 3 | 0 |
| Late chunks (P5), or fallback from a bad input (P8) | 0 | 7 and 1 |

9de61bc also replays packets on long links. Of its 111 failures other than open work, 87 pass without
replays, and 91 fail with the product of 1ce2d71 too.

### Review of the test changes, 4aaa687 to 49f4ef7

| Change | Verdict |
|---|---|
| The fuzzer's default seeds omit turnarounds above 200 ms (a01547b), and bad inputs at horizons above 1 s (49f4ef7) | **Weaker than P4.** Both ranges are within its assumptions, and were moved because they failed |
| The physical arm's speed: 4% over 20 and 100 ms, instead of 20% over 100 ms | Stricter, except that two commands after a blocked arm's release are skipped. One late command raises the limits for 250 ms, to at most 84% and 20% |
| The openpi benchmark reads its pixel from the last velocity | As strict: every chunk, with the same tolerance. A unit test asserts the positions |
| The checker: P4's suspension, unplaced items, cancelled tasks, erased picks | Stricter |
| The checker: a chunk no longer ends a quarantine; first failures of distinct arms may fail a task; a requeue lasts from its first request; an acknowledgement may repeat; a second reset may rewind the feed | Looser, each for one bounded case |
| Fragment counts, the batch size, the scene hold, the longest delay, the distant pool | As strict, with the new design's values |
| A driver's read delay is tested at 300 ms instead of 1 s; probes and late chunks during the start are not counted; a robot in fallback offers itself after three refusals instead of two | Looser |
| Tests of a delay that rises after refusals, and of balancing through probes | Deleted with their mechanisms |

## The rates of each activity

The audit divided an activity's chunks by the time between `activity` events, and the report by its ticks. An event
has its tick's clock reading, while a tick counts at its scheduled time, and the ends of the measured time, of an
outage and of a boot are off the tick grid. Each such edge moves up to one tick. The failed run had 12,000 ticks, so
an error of 0.1% is about six ticks; in a full-size run the edges cancel.

That run's history was not kept, so the cause was confirmed on a new real run of `short.toml`, of 32,048 ticks:

| `idle_chunk_rate_hz` | Value |
|---|---|
| `report.json` | 6.50783498560921 |
| The deleted comparison, by durations | 6.506926236344066 |
| By scheduled ticks | 6.50783498560921 |

All three rates are now compared without the tolerance of 0.1%.

## Fifth audit

A reading of the safety changes since b14f337, real runs, and [150,000 fuzzer seeds](../decisions/testing/fuzzing.md#seeds-from-200000001).

| Finding | Cause | Fix |
|---|---|---|
| **A pick was saved that nobody made** | An id that was submitted again after its purge started at attempt 1. A robot answers an attempt among its last eight with the old outcome | A first attempt is above every purged one. A fix in the robot would have missed the released SDKs |
| The same after a reinstatement | The report of a purged pick was ignored only while no task had its id | It is always ignored. The released SDKs report no feed position, so theirs is not recognized |
| The API went from 3 replicas to 1 unasked | Only the CLI checked | The route checks. It allows the removal of members that are down, which every release's `declare-lost` needs |
| No unit test noticed an ignored `is_reinstated` | | A test that the mutant fails |
| A false P3 after a robot's pause | The cell recorded a grasp only after the pause, so the simulated operator requeued the task | The grasp completes during the pause |
| `P1.not_arrived` once accepted its mutation | A tenth of the requests now get two replies, and it removed one. That run's history was not kept | It removes every copy |
| `avoidable_fallback_ppm` was 4,486 against the audit's 4,490 | `fleetsim` let the second copy of a late chunk cover 15 skipped ticks, although robots discard it | Only a first copy covers. That history now gives 4,490 |
| `overload_faults.toml` had no `go_local`, against a minimum of 1,000 | Idle arms slow down enough for the brains to carry all, at 288 ppm | The scenario sets `min_idle_rate_hz = 5`, and keeps its limits |

The last two were the only findings of six real runs and one of `operations` just before e707e2e, on seed 538013692.
[The manual](../../tests/audit/README.md#results) has the runs after the fixes. The fuzzer purges no task, so it could not find the first two.
