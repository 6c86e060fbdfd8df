# Planted bugs

## Problem

The simulations passed thousands of seeds, and nothing showed that they could fail.

## Form of a bug

| Option | Verdict |
|---|---|
| Compile-time switches in the source | Rejected: the product would contain its own faults |
| Unified diffs | Rejected: their context lines were being edited every few minutes |
| One short `find` text that must match once, white space ignored | Chosen. All edits applied unchanged after 20 minutes of other commits |

## What the first runs showed

- **A catch can be for the wrong reason.** In the first run, `fleetsim fuzz` "caught" four Raft bugs only
  because the cluster did not recover. That shows nothing about the safety checks, so such failures no longer count.
  With that rule the core's simulation still finds a breach of safety for all four, by seed 12.
- **The whole-system fuzzer is weak for consensus.** In 1,000 seeds it showed no breach of safety for three
  of those four, and it needed 720 seeds for the fourth. It also missed the commit of an earlier term's
  entry in 600. It sees only outcomes, whereas the core's simulation checks each vote and commit. Both are
  needed.
- **Two recovery bugs are caught only by scripted tests.** For the superseded acknowledgement, the random
  simulation gave 20 failures to converge before any wrong commit. Spin finds both.
- **Late chunks were hard to cause.** With deadlines and shedding removed, `overload_300` still had no
  violation. With deadlines removed and every batch 8 times slower, only 3.7% of chunks were late, below
  the checker's 25% in a window. It shows at once when the round trip is the cause: 200 ms of WAN and a 60 ms
  batch, at a 500 ms horizon.

## A planted bug that the product outgrew

`slow_ledger_retry` was missed in 2,000 seeds after the robot got a second, shorter retry bound for the time in which it has
no usable brain. The edit raised only the first bound, so the calls that decide P4 no longer backed off. It now raises both.

`stale_tail_acknowledged` became much harder to hit: the Raft simulation needed 674 seeds instead of 4, which is more than
CI's 200, and `fleetsim fuzz` found no breach of safety in 2,000 seeds (16 failed to recover) where seed 720 had been
enough. The cause was not traced. A unit test of `Follower` now catches it directly, and replaces `fleetsim fuzz` among
its required detectors.

## In CI

One source copy, and 2,000 control seeds for each detector, took about 10 minutes on 16 cores. Now each four cores get
a copy, a detector stops at its first catch, and only that seed is repeated without the bug: 30 bugs took 257 s with
two copies on a loaded host, with a warm compiler cache.

## Mutants

Five Raft rules could be deleted together without a failure. `find_surviving_mutants.py` then removed single statements
and operands, with 4 to 8 seeds of the simulation instead of 200, so it overstates the survivors.

| Files | Mutants | Survived |
|---|---|---|
| Election, follower, leader, log, reads, replication, validation | 356 | 124 |
| Task transitions | 173 | 49 |

Most Raft survivors change only timing. Those that can change a result included a candidate's vote for itself, the sync of
that vote, the synced index after a truncation, and every guard of `start_attempt` and `release_attempt`, which the leader's
own checks hide unless two commands race. A third run, on recovery and membership, showed that the test of
`recovery_round_continues` had stopped catching it within an hour of other changes. A whole group rarely produces these
orders of events, so the new tests script each message to one node, or apply commands to the state directly.

A build for each mutant made such runs rare. Now one build holds them all, behind a run-time index: 879 mutants of
`src/raft` took 9 minutes on 3 cores of a loaded host, with the scripted tests only.

| Files | Mutants | Survived | After new tests |
|---|---|---|---|
| `src/raft` without `timing.cpp` | 879 | 277 | 192, with 6 seeds of the simulation too |
| Task transitions, retries, the hold and robots' knowledge, under `ledger_test` | 306 | 94 | 48 |

The test of a candidate's vote for itself had passed without the rule, because the recovery before it stores the same
vote. No scripted test covered a truncation's write, a higher own incarnation, or the sync before a forced generation is sent.
Four more tests followed the last Raft run. By reading, the other Raft survivors change timing, memory use or status
text, or remove one of two redundant guards. The ledger's are mostly timestamps, status fields, size limits, alarms and
the exact bytes of older ledger versions.

The run was repeated for 0.4.0, and its survivors were read for those that can lose or repeat a pick. It used one test
program each, so a survivor can still fail a test of replicas, of the API, or a case.

| Files | Mutants | Survived | After new tests |
|---|---|---|---|
| `src/raft` without `timing.cpp`, under `raft_test` without its simulation | 980 | 229 | 210 |
| 11 files of `src/ledger/state`, under `ledger_test` with 13 new tests of transitions | 642 | 188 | 159 |

The new tests in `history_rules_test.cpp` cover joining a restore, the survey, competing forced recoveries and the
records in a recovery reply. `purge_rules_test.cpp` covers what a purge keeps, reused ids and repeated resolutions. Each
new test failed on at least one mutant. `feed_cursor_test.cpp` then killed 7 of the 26 survivors in
`site_history.cpp`. `Node::has_outlasted_generation` has no test in `raft_test`; `OldReplicaTest` exercises it.

## Spin with five members

| Bounds, with 2 terms and 1 restart | States | Time |
|---|---|---|
| Any candidates, no entry | 363,400 | 4 s |
| One candidate, one entry | 4,761,840 | 57 s |

Without the discarding of a restarted member's vote, the first gives two leaders in one term.
