# Audit of the promises

`fleetsim`'s checker was written together with the product, so the two can share a mistake. The audit
in `tests/audit` ([manual](../docs/audit.md)) was written without reading `src/sim/checker`, by a
model that had written none of the product. The README did not exist yet.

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

Not audited, and left to their own tests: priority order, 429 limits, `resolve`, roles and TLS, key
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
