# Fuzzing the operator's procedures

## Problem

Replication held under every fault of the fuzzer, yet restores, reloads and membership changes had lost or
repeated picks. The fuzzer performed none of them, and its checker could not judge a history with a restore.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Form of a procedure | Steps that are polled between windows, through the HTTP API and `replica/offline.h`. The fault ends when the procedure does | A fixed duration: under other faults a procedure has none |
| What a reset may lose | What was confirmed after the backup began, or after the first commit that a survivor's disk lacks | Everything before the reset, which would pass an empty backup |
| Feed positions | Each carries the generation of its own cursor | One feed per generation. That was the first attempt, and gave a false violation in 600 seeds: a retained pick keeps its cursor |
| Permits | A confirmed requeue is compared with each robot's permit at that instant | Waiting for a second grasp, which also needs the first robot to get chunks without reaching the ledger |
| Regressions | Scenario files. All 65 gave the history hash of their seed | Seeds, which change with the generator |

## What it found

With permit durations still taken from the leader's file, 3 of 4,000 seeds showed a requeue under a valid
permit. On the first rules for [histories](../ledger/histories.md), 55 of 3,000 seeds failed. Each cause below has a file
in `tests/sim_virtual/regressions`.

| Cause | Fix |
|---|---|
| After a correct restore, delayed messages of the stopped generation made every replica quarantine its store. This was most of the failures | Only a leader's answer to the current incarnation proves a running quorum |
| A delayed duplicate of `set-members` undid a later change | Compare the target members and the voter change count. The target alone is not enough: it went from A to B and back |
| A disk from before a restore blocked the restart of all replicas | A recovering member yields to a majority in later generations |
| A new member without a store started no replica, so a recovery waited for it for good | A recovery request that names the brain starts one |
| With that fix, removed replicas kept reopening each other | No such start for 5 s after a close |
| A forced survivor restarted, and waited for a member of the earlier generation | That member counts as having answered |
| A removed follower of an earlier generation stayed unready | Every message of another generation is answered |
| No status showed a leader once all configured replicas were replaced | A removal notice tells the router the members |
| The members went from {0} to {1} to {2}, and 2 was restored. Brain 0 had missed its removal and asked only brain 1, which had no replica; the restored leader knew neither | A member without a leader for 2 s announces itself to the configured replicas and former members, as a leader does |

Errors of the model: two forced recoveries stopped each other's survivors; the operator did not repeat an
enrollment that a restore had erased; the drain ended on a status from before a restore.

A `disable` that had timed out and was handled late undid a later enrollment, because the brain read the
generation for its compare-and-swap itself. We first took that for an error of the model, and let the operator
wait out the timeout. But the API promised otherwise, and no wait bounds a paused brain. Clients now send the
generation that they have read. It is in the body, because brains of the previous release refuse an unknown
query parameter.

## Not checked

A task that a reset erased may run twice, and the checker does not read the alarm that must follow. After a
revocation it checks the next boot, but not how soon the running boot loses its chunks.
