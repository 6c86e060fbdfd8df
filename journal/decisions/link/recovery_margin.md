# Margin on P4

## Problem

Six of 100,000 fuzz seeds missed the 2 s of P4 ([fuzzing.md](../testing/fuzzing.md)). Any change of behaviour
reshuffles the histories, so fixing those six proves nothing: 100,000 fresh seeds pass only if the true
rate is near one in a million. That rate cannot be measured by counting failures at 40 ms a seed.
Neither the generator nor the checker's rules were changed.

## Method

- `fleetsim fuzz --slow-recovery-ms N` lists the seeds whose longest recovery exceeds N. In 51,000 seeds,
  386 exceeded 1.0 s, 144 exceeded 1.2 s, 44 exceeded 1.4 s, 16 exceeded 1.6 s and 1 exceeded 2 s. Slow
  seeds are therefore plentiful, and their traces show the same causes as the failures.
- To measure a fix, the fault schedules of slow seeds were run again with other values of the scenario's
  `seed` key. That is a paired sample, dense in slow recoveries, that takes 10 s. A temporary patch did
  this, and printed every message of the slowest robot.
- To find rare causes, the same patch skipped the seeds without a given kind of schedule. 16,000 runs
  then stood for the wide slowdowns among 2,000,000 seeds.

## Changes, in order

Each row includes those above it, and counts the runs whose longest recovery exceeds the given time.
Differences of a few runs are noise.

The 391 schedules that had exceeded 1 s, four times each (1,564 runs):

| Change | 1.0 s | 1.4 s | 2.0 s |
|---|---|---|---|
| None | 585 | 111 | 16 |
| Raft: heartbeats repeat small unacknowledged entries, and come every 10 ms to a silent follower. One stall raises the election timeout to at most 300 ms. Round trip and sync samples are bounded. Votes are requested every 15 to 30 ms | 466 | 54 | 4 |
| Replica: a failed store reopens after 100 ms instead of 1 s. A lost snapshot request or grant call is repeated after 20 or 30 ms instead of 200 or 500 ms. Leader queries back off to 100 ms instead of 320 ms | 141 | 29 | 5 |
| Robot: ledger calls go only to brains that answer probes. Leadership goes to the follower that answered last | 111 | 24 | 9 |
| Robot: a refused robot asks for the longest delay at once, and ignores samples above the horizon. Brain: the cost model no longer overshoots a shift | 95 | 9 | 0 |
| Robot: eight witnesses are probed at once. A leader with a stalled disk hands over after 400 ms instead of 1 s | 87 | 12 | 1 |
| Robot: in fallback, and for the overdue timeout, only the newest answers count | 77 | 11 | 1 |
| Robot: the reported round trip follows the same samples | 57 | 5 | 0 |
| Placement: a refused robot gets a standby with room at once | 54 | 4 | 0 |

Single schedules, or the 16 with the slowest policies:

| Change | Runs | Before | After |
|---|---|---|---|
| Four snapshot chunks per request on a slow link | 60 of seed 12887 | 37 above 1 s | 1 |
| A robot in fallback leaves a failing owner after three failures instead of seven, and repeats its offer to a new standby | 960 | 328 above 1 s, 5 above 2 s | 225, 1 |
| The brain that forwarded the call becomes the owner, not the standby | 150 of seed 215291 | 11 above 1 s | 3 |
| A leader that steps down says so with a pre-vote | Seed 200461 | 1.1 s without a leader | Not reproduced by other values of `seed`; a scripted test bounds it at 400 ms |
| A member with the newer log campaigns when it refuses a candidate | 150 of seed 216694 | Longest 1,708 ms | Below 1,600 ms |

The remaining tail was almost all slowdowns of most brains. Among 2,000,000 seeds these still held two
failures, 1065891 and 2507348. Their 145 schedules above 1 s, 15 times each (2,175 runs):

| Change | 1.0 s | 1.6 s | 2.0 s |
|---|---|---|---|
| None | 670 | 67 | 21 |
| A new robot gains standing by waiting. In 1065891 each request replaced the last before it was refused, so the robot had no answer for 1.5 s | 671 | 67 | 21 |
| Placement: a refused robot gets a brain that has run a batch; a brain that reported a hang is suspect for 3 s; a lost brain is the last resort | 613 | 37 | 7 |
| Batches may take 1.35 times a batch of one. At 125 + 10 ms a robot and an 800 ms horizon, the size had been 1, and the capacity a fifth of what fits | 594 | 32 | 4 |
| The calibration interval counts from the end of a batch. A worker with 300 ms batches had never been idle | 579 | 35 | 3 |
| A young cost model rescales after three batches below 0.7 of its prediction | 570 | 30 | 4 |

The wide slowdowns among the next 2,000,000 seeds (16,268 runs) then held one failure, 3947020. The
ledger's counts lacked the robots of a site without a leader, so it saw no brain with more room. It now
also uses the counts that the brains report: 3 of 100 runs of that schedule failed before, and none after.

## Unselected seeds

Runs were stopped when the code changed, so the counts of seeds are rounded down.

| Commit | Seeds | 1.0 s | 1.2 s | 1.4 s | 1.6 s | Failed |
|---|---|---|---|---|---|---|
| `c17b222`, before | 51,000 from 1 | 386 | 144 | 44 | 16 | 1 |
| `0e8e350` | 35,000 from 200001 | 21 | 3 | 1 | 1 | 0 |
| `7547ae6` | 90,000 from 400001 | 51 | 11 | 2 | 0 | 0 |
| `39d411f` | 49,000 from 500001 | 29 | 7 | 1 | 0 | 1, the simulator's (504407) |
| `b883d6d` | 59,000 from 600001 | 29 | 6 | 0 | 0 | 0 |
| `8921660` | 68,000 from 1 | 30 | 9 | 1 | 0 | 0 |
| `79d13d4` | 1-100000 | 75 | 21 | 3 | 0 | 1, the simulator's (59812) |

The rate of one in a million in the guarantees is an estimate. It rests on one failure among the wide
slowdowns of 2,000,000 seeds, and on none in 11,474 lossy and 23,293 multi-fault schedules, selected
from 1,500,000 and 500,000 seeds.

## What did not work

- A shed robot that retried after 100 ms at first, instead of 400 ms: 225 to 220 of 960 runs above 1 s,
  and the shed subset was no longer stable in its test. Dropped.
- Counting the owner's answers as evidence against a silent standby: 40 to 38 of 150. Dropped.
- Marking a seed brain as silent when a call through it timed out: with one reachable brain, every
  other call then went to a dead one. Only probes count now.
- A snapshot retry interval from the fastest answer so far: under loss, the first answers include
  retries. The interval now follows the size of the previous chunk.
- The longest delay after a single refusal raised the fallback of robots that return from an outage
  together, so it takes two.
- Faster leader queries and early retries saturated the replicas with 650 brains in one site. Both rates
  now shrink with the size of the subset.
- The repeated entries were first limited by their size in memory, which counts 96 bytes more per entry
  than the disk's reader does. A segment from disk was then never repeated, and seed 1611 of the Raft
  simulation did not converge in 15 s over a link that reorders. The limit is now the encoded size.
- The first guess, that lost heartbeats inflate the election timeout, was a small part. Pauses inflated
  it more, and fixed retry intervals outside Raft cost more than elections did.

## What remains

- A brain that has never run a batch has no input to calibrate with, so it learns of a hang only from a
  robot: 0.42 of the horizon each. Five in a row exceed 2 s at a horizon of 1 s.
- If every brain needs 300 ms, give or take 30%, and the horizon is 800 ms, the checker counts their
  capacity, but a chunk is in time only if its worker is idle and not unlucky.

## Fresh seeds

Seeds 5000001-5100000 at `4bdc183` had one failure, of a kind that the estimate above did not cover. In
5052840 all replicas were paused for 2 s, and the leader died meanwhile. Each follower's first input was the
disconnection, which set the election deadline 5 ms ahead. The next input detected the stall and added all
of it to that new deadline, so a pause of any length would have been served twice. Every input that can set
the deadline now detects a stall first, and that seed's longest recovery fell from 2,058 to 458 ms.

With that fix (`7da7a26`), seeds 6000001-6100000 all pass, and the longest recovery is 1,516 ms.

## The known limit, traced again

The 391 and 179 schedules that had been slow, and the 145 wide slowdowns listed twice, were each run with
two new values of `seed` (1,720 runs, 1,430 distinct). At `17e3ee6` three runs missed P4; two are the same run.

- Schedule 72391 (2,173 ms): all eight brains were 30 times slower while a robot booted. It was shed or
  refused by four in a row, and one shed retry cost 400 ms.
- Schedule 2234769 (2,296 ms): the robot met two hung brains that had never run a batch, 0.5 to 0.6 s
  each, and then three scene changes in 140 ms voided its first chunks.

The root of the second is that an idle brain has no input to test its policy with. A synthetic input
lacks the tensors that a real policy requires, so it would fail and take a healthy worker out of service.
A robot could send one observation to each new standby; that is a protocol change and was not built. The
limit stays, and the guarantees now state these counts instead of the estimated rate.

## Low rates and long horizons

The fuzzer uses 10 Hz and horizons up to 1 s. Scenarios at 2 Hz with horizons of 2 and 3 s missed P4,
because two times grew with the horizon and the 2 s do not: the interval between probe rounds (120 ms at
3 s), and the `d` after repeated refusals (1.5 s). They are now at most 40 ms and 500 ms, their values at
a horizon of 1 s, so no fuzz history changes. The two were measured only together.

| | Before | After |
|---|---|---|
| 50 random scenarios with horizons of 1.5 to 3 s, geometric means: avoidable ppm | 2.2 | 1.6 |
| Plan age p99 | 650 ms | 633 ms |
| Longest recovery | 149 ms | 126 ms |
| 2 Hz, 3 s, 280 ms batches, one crash, 60 seeds: runs that miss P4 | 3 | 2 |
| Mean avoidable ppm | 19.9 | 13.7 |

The last two rows' "after" also includes the changes of [scheduling.md](../brain/scheduling.md#special-cases).
Two kinds of miss remain, and are now an assumption of P4:

- With `d` at 655 ms, a failover takes 1.5 s and the old chunk covers it. A scene change just before the
  new chunk starts then costs another `d`, and the checker counts from the crash: 2,043 and 2,185 ms.
- An owner that is four times slower still answers probes, and each request replaces the previous one
  before it is refused. Three failed requests take over 1.5 s at 2 Hz. That scenario took 2,962 ms before
  and 3,521 ms after, each counted from an earlier roaming gap; 1.4 and 1.6 s of it were fallback.

With these changes (`efa9857`), seeds 7020001-7120000 all pass. Four recoveries exceed 1.4 s, and the
longest is 1,626 ms.
