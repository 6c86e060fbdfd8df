# Promise audit of 0.5.0

The author wrote none of the product, and worked from the brief and the manual of b3d2116c. Product code was read only to
explain the findings. [The earlier audits](promise_audit.md) cover 0.1.0 to 0.4.0, and [tests/audit](../../tests/audit/README.md) says how to run this one.

## Promises and their checks

H is a check of `fleetsim`'s history, C one of the audit's HTTP client, K the contract probe, and F the mode `fleet`, whose arms, policy and
operator record themselves. "Not checked" means not by this audit; most of those have a test or a check in `fleetsim`.

| Source | Promise | Check |
|---|---|---|
| Brief, P1 | A tick runs an unexpired chunk of the current epoch, or the fallback | H `P1.expired`, `fenced_epoch`, `unrequested`, `not_arrived`. F `P1.arm_expired`, `arm_outlasted_horizon`, `arm_foreign_chunk` |
| P1 | The tick never waits | K `P1.blocked`. That it allocates nothing: not checked |
| Brief, P2 | Issue order; epoch and sequence never decrease, across reboots and blank disks | H `P2.run_order`, `request_order`, `before_start`, `after_start`, `boot_without_majority`. F `P2.arm_order`. K |
| P2 | Outputs and state stay within their attempt | F `P2.arm_foreign_outputs`, `arm_foreign_state` |
| Outputs | A state is empty in the first call of another version | F `P2.arm_foreign_state` |
| Outputs | A state survives a failover | Not checked: only that none is foreign |
| Brief, P3 | A pick is saved only by a majority | H `P3.saved_without_majority`, `permit_without_majority`. K |
| Brief, P3 | A saved pick survives crashes and power cuts | H `P3.saved_pick_lost`, `feed_changed`, `picked_reverted`. C `P3.api_pick_lost`. F `P3.arm_pick_lost` |
| Brief, P3 | No pick is executed twice | H `P3.executed_twice`, `no_permit`, `permit_reused`, `permit_after_grasp`. F `P3.arm_executed_twice`, `arm_permit_reused` |
| Brief, P3 | No pick is counted twice, or without its grasp | H `P3.counted_twice`, `saved_without_pick`. C `P3.api_counted_twice`. F `P3.operator_counted_twice`, `operator_wrong_count`, `arm_saved_without_pick` |
| P3 | A moved item ends `picked` or `in_doubt`; a journal resolves the doubt | H `P3.moved_item_unaccounted`, `outcome_lost`. F `P3.arm_item_unaccounted`, `arm_pick_lost`. K |
| P3 | The gripper closes only with a permit | H `P3.no_permit`, for the simulated arm. Declared sensors and two grippers: not checked |
| Brief, P4 | Cloud control within 2 s of a recovery, also of a WAN or after a preemption | H `P4.slow_recovery`. F `P4.arm_slow_recovery`. The limit above a turnaround of 200 ms: not checked |
| Brief, P5 | An overloaded brain sends no late chunks | H `P5.late_chunks` |
| Brief, P5 | An accepted task is never lost; a 429 changes nothing | H `P5.task_lost`, `accepted_without_majority`. C `P5.api_task_lost`, `api.refused_but_applied`. F `P5.operator_task_lost`. K for the queue limits |
| Brief, P6 | An epoch has one brain; a paused brain is fenced | H `P6.two_brains`, `grant_without_majority`. F `P6.arm_two_owners` |
| P6 | The owner is of the robot's pool | Not checked |
| P7 | No late chunk, and none of an old scene | H `P7.late_chunk`, `old_scene`. F `P7.arm_old_scene` |
| P7, video | No chunk comes from a frame without its reference, or from another arm's pixels | H `P7.undecoded_reference`, for the simulated codec. F `P7.arm_wrong_picture`, for VP9 |
| Video | A brain of 0.4.0 gets JPEG | F: its policy runs for new arms. Its images are not compared |
| P8 | A bad robot, task, client or gripper is isolated | K for a task that is always given back. The rest: not checked |
| Brief | The reconnection of 300 robots spares the others; no flapping at 80% load | H recomputes fallback, latency and late chunks, and applies each scenario's limits. `bystander_p99_ratio`: not checked |
| API | Reads are linearizable; an id has one content and one outcome; statuses | C `api.stale_task`, `stale_feed`, `two_contents`, `two_outcomes`, `cancelled_but_executed`, `unexpected_status`. F `api.*_status` |
| API | Idempotency keys, groups, the event feed, long polls, request limits | Not checked |
| Access | Roles, revoked tokens and keys | K. Secret rotation and policy isolation: not checked |
| Quorum | What stops and what continues without one | H `*_without_majority`. K |
| Recovery | Restores, forced recoveries, old and corrupt disks | K. Reinstatement and `ledger choose`: not checked |
| Zones | A brain joins without an edit, and may vanish | H and F apply all checks under joins and preemptions. F `run.not_exercised` requires chunks of joined brains |
| Zones | A warehouse works without its WAN | H `P4.slow_recovery` and F `P4.arm_slow_recovery`, which a WAN outage does not suspend |
| Zones | Nearest first; the autoscaler's requests; shares between sites | Not checked |
| Second radio | An arm keeps working when its access point fails | The same two checks, which that outage does not suspend. F uses two real interfaces |
| Second radio | The budget of a metered interface | Not checked |
| Rollouts | An attempt keeps one version, unless its brain fails or cannot serve it | F `rollout.mixed_attempt`. A fault within 2 s, a `go_local` in the attempt, or a gap of 200 ms between two chunks, excuses a change |
| Rollouts | Attempts name their versions | F `rollout.wrong_version` |
| Rollouts | A rollout ends, and only a worse version is stopped | F `run.not_exercised`, `rollout.good_version_stopped`. That a bad one is stopped: not checked |
| Takeover | It is an epoch that no brain has; no policy steers until the release, through silence and leader changes | F `P6.arm_two_owners`, `P2.arm_order`, `P6.takeover_policy_ran`, `takeover_foreign_command` |
| Takeover | A second operator gets 409; `force` displaces the first; an ended session cannot start again | F `api.second_takeover_status`, `displaced_step_status`, `ended_takeover_status` |
| Takeover | The arm gets no new task; its pick counts once | F `takeover.new_task`, and P3's checks |
| Stuck arms | Pauses, and the events `stuck` and `help_requested` | Not checked |
| Retention | An id means one task, for good | F `purge.id_accepted_again`, `content_forgotten`, `state_changed`, and P3's checks |
| Retention | Only expired tasks leave; counts and a current consumer's feed are whole | F `P5.operator_task_lost`, with an open task in each purge; `P3.operator_wrong_count`, `operator_feed_gap`. The archive file: not checked |
| Upgrades | Brains mix with 0.4.0 and serve its SDK; its data and journals open | F: all checks across a rolling upgrade with crashes. SDK 0.3.0: not checked |
| Clocks | No promise compares two machines' clocks | F: brains restart with offsets of -2 to +4 days |
| Traces, timings, recordings, caches | | Not checked |

## Design

- **Why a second recorder.** A history has no model version for a chunk, its codec is a model, and takeovers and purges exist in it only in
  virtual time. So `fleet` uses the SDK, VP9 and the HTTP API as a user does.
- **Tags in the outputs.** The policy returns what it saw as the chunk's outputs, so the arm's record alone decides P1, P2, P6 and P7. A brain's log
  would be lost in a power cut, as the second finding shows. The cost: chunks of 0.4.0, and those that SDK 0.4.0 runs, have no tags, and only their order and duration are checked.
- **Sequences, not clocks,** order a takeover's observations and the arm's ticks. Only P4 and the excuse of a version change use the faults' times.
- **Images.** A frame has 64 blocks, of which about three change in each frame, by 64 levels or more. The limit is 32, and the largest error measured was 2.
- **Purges need a day.** Restarts with random clock offsets make tasks expire all through the run. That is what revealed the first finding.
- **Against the external harness's loose checks:** counts are compared after purges, a moved item may not end `failed`, a picked task needs its grasp,
  and no operator's requeue excuses a second execution. Any 429 is still accepted.

## The question for separate machines

Does all that a client or an arm was told survive real power cuts, which drop unsynced writes: picks, tombstones, takeovers,
rollouts and the arms' own journals? Does it during an upgrade from 0.4.0? One machine cannot answer that, because a killed
process keeps its page cache.

Eight virtual machines with 20 cores in all, at MTU 1,500:

| Run | Faults |
|---|---|
| `fleet`: 4 listed and 3 joined brains, 28 arms | During the upgrade, power cuts of one and of three brain machines. Then of one, of three, twice of all four, of the joined brains' machine, and twice of both robot machines. Three partitions, a preemption, and 12 s with 15% loss, reordering and duplicates. No second interface |
| `zones_and_power`: 15 brains, 235 simulated arms | Power cuts of one edge machine and twice of all three, and a partition of the cloud. Emulated: an access point's outage with a second radio, a WAN outage, joins and preemptions. Video and a rollout |

## Findings

| Finding | Kind | State |
|---|---|---|
| [A step of the wall clock rolls a good version back](../bugs/0.5.0/bug_clock_step_lengthens_cycle_time.md) | Wrong answer | Fixed |
| [`--resume` reports P7 for correct video](../bugs/0.5.0/bug_resume_deletes_picture_log.md) | False report of `fleetsim` | Fixed |
| [An attempt changes its version without a fault](../open/bug_attempt_mixes_versions_without_fault.md) | Rare; the ledger reports it correctly | Open |
| Of several rollouts of a scenario that wait at one time, the last displaces the others, and the run passes | `fleetsim` | Fixed: each waits until its pool's previous one has started. The case is `waiting_rollouts_are_skipped` |

Mistakes of the audit itself:

- Its first version had no check on a rollout's stop. The first finding was seen in the record by eye, and the check came afterwards.
- Its operator took the 404 of a brain of 0.4.0 as the answer to a release, and so left an arm taken over. The API says to repeat such a request on another brain.
  It now does, and such an answer after the upgrade is a finding.
- `rollout.mixed_attempt` had no excuse for a brain that refuses its arm, which the manual allows. Seed 80556598 failed it, with 7 or 8 arms on a canary
  that carries 6.6. The arm did not record refusals then, so that case is undecided. It does now. A refusal was the cause of the one mixed attempt in a virtual run of that load.
  A second reader accepted the excuse: the guide stated that exception before the check was written.
- The client's record of the first `fleet` run on separate machines (seed 730411) was deleted before it had been copied. That run has no verdict.

## Runs before the last fixes

The last four rows have the first finding's fix. Local runs shared 32 cores with a load average of 40 to 80.

| Run | Seed | Ticks | Saved picks | HTTP calls | Result |
|---|---|---|---|---|---|
| `zone_faults`, virtual | 52711 | 2,825,000 | 3,668 | | No finding |
| `zone_faults`, real | 954362636 | 2,824,912 | 4,155 | 22,767 | No finding |
| `zone_faults`, stalled | 954362636 | 2,824,904 | 3,443 | 28,243 | No finding |
| All seven, virtual | 138599237 | | | | No finding |
| `fleet`, without the lost disk | 954362636 | 1,184,530 | 3,527 | 42,389 | Two good versions stopped |
| `fleet`, one round of faults | 1 | 593,951 | 1,875 | 23,097 | One good version stopped |
| `fleet`, separate machines | 730412 | 2,040,314 | 4,621 | 43,322 | One good version stopped. 171 takeovers, 1,280 purged ids submitted again, 9 ended rollouts. 5 of 3,973 attempts changed version, each in a fault |
| `zones_and_power` | 48211 | 6,107,810 | 8,422 | 26,666 | The second finding, and no other |
| The same after its fix | 48211 | 6,107,801 | 8,350 | 19,563 | No finding. 13% of the ticks were late |
| `fleet` | 909250559 | 1,245,597 | 3,809 | 45,189 | No finding |
| `fleet` | 80556598 | 1,234,925 | 3,891 | 48,811 | One mixed attempt, undecided |
| `fleet` | 965163876 | 1,136,145 | 3,504 | 43,738 | No finding |
| The same fleet for 420 s, without faults or upgrade | 1 | 2,117,508 | 6,873 | 33,422 | The third finding |

## Runs after the last fix

At 0962aefb, with new seeds. [The README](../../tests/audit/README.md#results) has their sizes. The separate machines had the faults above.

| Run | What it exercised |
|---|---|
| `fleet`, separate machines | 69,419 video chunks, 13,047 chunks of joined brains, 194 takeovers, 1,230 purged ids submitted again, 7 ended rollouts. 6 of 4,355 attempts changed version, each with an excuse |
| `zones_and_power` | The longest recovery under P4 took 869 ms, and 4.6 s with the time without a quorum or capacity, which was 2.1%. 2 tasks ended `in_doubt`, after 20 robot restarts. 0.01% of the ticks were late |
