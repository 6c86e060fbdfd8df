# Rollouts

New weights meant restarting the brains that hold the ledger. A failover could change the model in mid-pick, and nothing
recorded which model had run.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where the new version runs | Beside the old one on every worker, one batch at a time. It costs memory, and placement is unchanged | Draining whole brains needs spare brains, and two canary brains for a standby |
| Who names the version | The ledger for each attempt, and the robot in each request | A brain's own choice does not survive a failover |
| Where commands are declared | The configuration file | The API: an admin token could run anything on a brain |
| Canaries | Arms in the order of their owners, so that few brains split batches | A hash of the robot id mixes every brain's queue |
| A crashed canary | Its brain answers the same requests with the stable version | A failover takes the crash to the standby; a leader may be absent |
| Several sites | One record for each; brains relay a stop by the rollout's id | A global coordinator |

Slowness is measured against a copy of the brain's cost model from before the candidate's first batch, so unequal machines do not
count. Failed picks use a likelihood-ratio test at four standard errors, because it is repeated every second. Its false-alarm rate
was not measured.

## Results

Virtual time, at 80% load. `rollout_fleet` moves 4,000 arms in three stages and back at once. The runs are from several builds
of this change.

| Wi-Fi | Rollout | Avoidable fallback, ppm |
|---|---|---|
| Default | No | 0.91 (seed 1) |
| Default | Yes | 0.57 (seed 1) |
| No roaming gaps: the scenario file | Yes | 0, 0, 0 and 0.57 (seeds 1-4) |
| No gaps and no loss | Yes | 0 and 0 (seeds 4 and 5) |

Seed 4 missed the limit of 0, by 50 ms of one arm; [see below](#the-limit-of-0-and-roaming-gaps). With default Wi-Fi the p99 latency rose from 79 to 85 ms.

With 320 arms, on seeds 1-5, both sites rolled each defective version back:

| Defect | Avoidable fallback, ppm | Attempts on it | First stage to rollback, seed 1 |
|---|---|---|---|
| Crash | 0 | 0 | 0.4 s |
| Hang | 0, and once 52.5 | 0 | 0.6 s |
| 50% slower (measured as 49%) | 0 | 2-9 | 2.0 s |
| 80% failed grasps | 0 | 3-12 | 3.0-3.6 s |

One run of the crash with real processes, on a busy host, had 2.5 ppm and at most 15 ms for an arm.

## What the fuzzer found

A quarter of the seeds roll out up to three versions, some defective. Of seeds 1-3000, 17 with a rollout failed at first. The causes below
were inferred from each seed's scenario and rollout events, and fixed in groups, so no fix has a gain of its own.

- A site whose only arm was offline or disabled needed no attempts, and made a raising version stable.
- Refusals counted only after a chunk from the same brain, so a held or moved arm never stopped a version that refused everything.
- A canary's crash in a trial batch quarantined the arm.
- A task from before ledger version 3 had no version, and followed the canary stage.
- A third of a 2 s horizon was too long a wait for a hung canary.

A first guess, that brains without a directive were the main cause, still left 11 such failures below seed 1943. Its changes stay: a brain loads
a task's version on demand, and treats a version that only robots name as a canary. The last sweep was cut off after about 2,200 seeds, with three
failures under a rollout. Those pass on the final build. One of them, 2169, had no fix of its own: a bad input that fails a canary's batch can
probably fail one more batch than P8 allows.

## The limit of 0 and roaming gaps

With the default link restored, two of eight runs on two builds missed, and each by one arm:

| Seed | ppm | Trace |
|---|---|---|
| 1 | 0.74 | Gaps of 392 and 240 ms, 58 ms apart. Neither is long enough for an excuse. It was 4.7 s after the rollback, and a later build, which resends after a gap, passes |
| 5 | 1.1 | A scene change 6 ms into a gap of 280 ms. The excuse ends after 250 ms, while the link is still down |

No design avoids the second, so the file keeps its gaps off. Without gaps, seeds 1-5 have 0 ppm at 460f866. The earlier
0.57 ppm of seed 4 did not recur, and its cause stays unknown. `canary_crash` had 0 ppm in six runs with real processes on a quiet
machine, so its one run with 2.5 ppm is probably the busy host's.

## A site without canaries

A site with no arm in the pool completed its stages without an attempt. That made the version stable on the brains that it shared, so
a later crash was no canary's failure: the other site's arms were quarantined instead. `canary_beside_an_empty_site.toml` had
154,531 ppm and a P4 violation.

| Option | Result |
|---|---|
| Brains ignore the stable version of a site without online robots, while another site has it as a candidate | Built (f440a00), and passed the scenario. But a pool without any arm still adopted an untested version, which a joining arm then got (fuzz), as did a site with only released SDKs |
| **Such a site waits until a brain reports that the version is stable at another site** | Chosen. It also replaced the rule on `expected_robots`. A fleet with only released SDKs needs `--min-attempts 0` |

## False and missed stops

All three P9 failures in about 18,000 seeds were sound versions that had been stopped as too slow.

- Batches of 4 ms with stalls of 50 ms were "281%" and "1171%" slower. The margin assumed a lognormal time. Each batch now counts with the median of the last 7.
- Without stalls, one was "80%" slower, probably against a cost model with few samples. A reference now needs 10, and three of its
  standard errors count for the candidate, in place of one. A version that is 20% slower measures as 16-18%.
- The capacity rule took the load from brains that had not run the candidate, and so never fired once all had. Real runs completed a
  version 20% slower at 92% load. The leader now keeps each brain's capacity from before. With a first stage of 100%,
  `canary_overload.toml` went from 0 of 5 seeds stopped to 5 of 5. Wrong first scenario: at 200 tasks an hour, idle arms count at
  their minimum rate, the pool could carry the version, and the rule rightly stayed silent.
- A robot that the stable version had refused did not count against a canary until its next chunk, which a defective canary never sent during a task.
- Tried and removed: a canary's exception blames no robot. A bad input then failed three batches, against P8's two. Testing a suspect
  input on the stable version covers the case.
- A stop rewrote an open attempt's version, so the picks that a defective version had made named the old one. The replacement is now a field of its own.
- Not fixed: an outage expires permits, and at 100% only the new version has attempts. The ledger cannot tell that from a version that
  never grasps, and a false rollback is the safe error.

## Command times

Medians of 5 on real brains, at a load average above 60; `rollout` and `rollback` are ranges of two calls.

| | 1 site, 4 arms | 40 sites, 1,000 arms, 64 versions, 65 pools |
|---|---|---|
| `model status` | 52 ms | 97 ms |
| `model rollout`, `model rollback` | 29-37 ms | 274-449 ms, one commit for each site in turn |
| `get_model` | 0.3 ms | 1.6 ms |
| A site's status | 0.6 ms | 1.8 ms |

## Attempts that outlast a rollout

**Seed 600108404: a stopped version returned.** A brain knew of another brain's stop only from the current directive. When the next
rollout replaced that directive, the brain loaded the stopped version again for the requests that still named it. The chunk that it had
just computed with the stable version also lost `is_version_aborted`, so the robot went from v2 to default and back to v2. A stop is now
remembered like the brain's own failure, until a directive names the version again. In 600 small scenarios whose second rollout starts
0.2-1.1 s after a canary's bad input, P9 failed in 113 before and in none after. Not covered: if the next rollout is of
the stopped version itself, a request in flight can still get it.

**Seed 600179375: a task without a version.** A task from before ledger version 3 runs the `old_version` of the newest rollout. Unlike
other tasks, it did not delay a second rollout, whose `old_version` is another one. It now does. Not fixed: only online robots delay a
rollout, so such a task can still change version if its robot is offline when the second one starts.

## 4,000 arms with real processes

One run of `rollout_fleet` on one 32-core machine, seed 1, exits 0: all six sites complete and roll back, with 0 avoidable and
479 total ppm of fallback. 0.58% of the ticks were late.
