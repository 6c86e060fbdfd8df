# Scheduling and failover: what each mechanism gains

Method: `benchmarks/mechanisms/compare_variants.py --seed 7` at `b0078a8`, virtual time, one run
per row. One tick is 0.03 ppm in `peak_500` and 0.09 ppm in the 50-brain scenarios, so differences
under about 2 ppm are one or two unlucky robots.

| scenario | variant | avoidable_fallback_ppm | latency_p99_ms | plan_age_p99_ms | chunk_rate_hz | mode_switches_per_robot_minute | owner_changes_per_robot | recovery_max_ms | task_completion_fraction | violation_count |
|---|---|---|---|---|---|---|---|---|---|---|
| extra/bad_wifi | default | 110 | 108 | 426 | 8.69 | 0.0394 | 0.17 | 511 | 1 | 0 |
| extra/bad_wifi | early_resend | 54.4 | 112 | 392 | 9.44 | 0.0213 | 0.132 | 435 | 1 | 0 |
| extra/bad_wifi | no_request_on_link_return | 120 | 109 | 426 | 8.69 | 0.0489 | 0.153 | 745 | 1 | 0 |
| extra/bad_wifi | fixed_delay | 54754 | 92.5 | 690 | 6.1 | 3.71 | 5.55 | 10943 | 1 | 191 |
| extra/grey_failures | default | 2.13 | 69.2 | 231 | 9.84 | 0.00213 | 0.177 | 717 | 1 | 0 |
| extra/grey_failures | no_seed_witness | 1.42 | 69.1 | 229 | 9.84 | 0.00213 | 0.177 | 702 | 1 | 0 |
| extra/grey_failures | no_priorities | 0.443 | 69.4 | 231 | 9.84 | 0 | 0.174 | 247 | 1 | 0 |
| extra/grey_failures | no_refusal_before_compute | 0.177 | 69 | 238 | 9.82 | 0 | 0.224 | 237 | 1 | 0 |
| extra/grey_failures | no_rate_reduction | 1.24 | 69.4 | 231 | 9.84 | 0.00106 | 0.177 | 712 | 1 | 0 |
| extra/grey_failures | no_rebalancing | 0.443 | 72.5 | 232 | 9.83 | 0 | 0.0844 | 242 | 1 | 0 |
| extra/heavy_tail | default | 14.1 | 122 | 347 | 9.22 | 0.00338 | 0.157 | 660 | 1 | 0 |
| extra/heavy_tail | no_phases | 14 | 124 | 350 | 9.23 | 0.00564 | 0.158 | 521 | 1 | 0 |
| extra/heavy_tail | early_resend | 38.2 | 123 | 368 | 9.41 | 0.0147 | 0.179 | 531 | 1 | 0 |
| extra/heavy_tail | fixed_delay | 11.6 | 87.5 | 362 | 8.85 | 0 | 0.316 | 359 | 1 | 0 |
| extra/heavy_tail | no_priorities | 127 | 136 | 371 | 9.38 | 0.0395 | 0.166 | 925 | 1 | 0 |
| extra/heavy_tail | no_refusal_before_compute | 17.4 | 121 | 349 | 9.18 | 0.00564 | 0.189 | 391 | 1 | 0 |
| extra/large_batch | default | 70.2 | 206 | 393 | 9.79 | 0.00507 | 0.253 | 748 | 1 | 0 |
| extra/large_batch | no_splicing | 66 | 206 | 393 | 9.79 | 0.00507 | 0.253 | 626 | 1 | 0 |
| extra/long_wan | default | 1.06 | 168 | 316 | 9.84 | 0 | 0.13 | 300 | 1 | 0 |
| extra/long_wan | fixed_delay | 399277 | 96.3 | 441 | 4.59 | 0.0202 | 0.299 | 55174 | 0.602 | 565 |
| extra/long_wan | no_splicing | 1.51 | 168 | 316 | 9.84 | 0 | 0.126 | 300 | 1 | 0 |
| overload_150 | default | 0.917 | 72.3 | 304 | 6.33 | 0 | 0.000667 | 128 | 1 | 0 |
| overload_150 | no_phases | 3.25 | 122 | 330 | 6.32 | 0.001 | 0 | 391 | 1 | 0 |
| overload_150 | early_resend | 1.08 | 79.8 | 276 | 6.4 | 0.001 | 0 | 154 | 1 | 0 |
| overload_150 | no_rate_reduction | 18134 | 142 | 383 | 6.6 | 0.198 | 0.00133 | 40393 | 0.999 | 0 |
| overload_300 | default | 353708 | 77.4 | 439 | 3.18 | 0.574 | 0.00167 | 31257 | 1 | 0 |
| overload_300 | no_refusal_before_compute | 355043 | 82 | 462 | 3.16 | 0.578 | 0.00467 | 29820 | 1 | 0 |
| overload_300 | no_shedding | 17920 | 137 | 698 | 3.3 | 1.48 | 0.001 | 47685 | 0.999 | 0 |
| peak_500 | default | 0.0278 | 69.2 | 225 | 9.85 | 0.000333 | 0.0449 | 289 | 1 | 0 |
| peak_500 | no_phases | 0.167 | 76.9 | 230 | 9.84 | 0.000333 | 0.0476 | 274 | 1 | 0 |
| peak_500 | no_standby | 0.0278 | 69.2 | 226 | 9.84 | 0.000333 | 0.02 | 376 | 1 | 0 |
| peak_500 | early_resend | 0.0556 | 69.4 | 216 | 9.85 | 0.000333 | 0.0487 | 294 | 1 | 0 |
| peak_500 | no_request_on_link_return | 0.861 | 69.2 | 226 | 9.84 | 0 | 0.0478 | 311 | 1 | 0 |
| peak_500 | fixed_delay | 0 | 70.1 | 234 | 9.85 | 0 | 0.0431 | 294 | 1 | 0 |
| peak_500 | no_priorities | 0.0556 | 69.4 | 224 | 9.85 | 0.000333 | 0.048 | 266 | 1 | 0 |
| peak_500 | no_refusal_before_compute | 0.361 | 69.1 | 233 | 9.83 | 0.000333 | 0.0653 | 326 | 1 | 0 |
| peak_500 | no_rate_reduction | 0.278 | 69.2 | 226 | 9.85 | 0.000667 | 0.046 | 260 | 1 | 0 |
| peak_500 | no_rebalancing | 0.472 | 70.7 | 227 | 9.84 | 0.000333 | 0.0229 | 266 | 1 | 0 |
| peak_500 | random_placement | 0.278 | 73.4 | 229 | 9.78 | 0.001 | 0.0322 | 256 | 1 | 0 |
| rack_failure | default | 0.278 | 65.7 | 225 | 9.84 | 0 | 0.408 | 242 | 1 | 0 |
| rack_failure | no_standby | 2.12 | 69.9 | 231 | 9.74 | 0.000833 | 0.2 | 793 | 1 | 0 |
| rack_failure | no_priorities | 0.174 | 65.8 | 224 | 9.84 | 0 | 0.409 | 206 | 1 | 0 |
| rack_failure | no_rebalancing | 0.139 | 69.2 | 227 | 9.83 | 0 | 0.2 | 212 | 1 | 0 |

`extra/double_failure`, same seed: default 0.09 ppm, `no_standby` 17 ppm, `no_seed_witness` 339 ppm.

## Choices

- **Phases against plain deadline batching.** Evenly spaced arrivals cut p99 from 77 to 69 ms at 90%
  load and from 122 to 72 ms at 150%. They gain nothing under heavy tails. On. Aligning groups of
  robots to batch starts was not built: it needs a guard time for Wi-Fi jitter and idles the worker.
- **Standby grants against a ledger round.** We expected a large gain on one crash and found none:
  the ledger round takes about 90 ms more (376 against 289 ms to recover), which fits a 500 ms
  horizon. The standby pays when the failure also takes the ledger's leader or the seeds: 2.1 against
  0.3 ppm for a rack, 17 against 0.1 for five brains. It is also the only failover without a quorum.
  On.
- **Early resend against waiting.** Resending at the start time lowers the plan age by 9 ms, and
  halves fallback on bad Wi-Fi (110 to 54 ppm). Under heavy tails it nearly triples it (14 to 38),
  because a stalled brain gets extra requests when it can least serve them, and at 150% load p99
  rises by 7 ms. Off; it is kept as a variant. A request is sent early only when a probe shows that
  the link is back and the chunk is about to expire, which gains 0.8 ppm in `peak_500`.
- **Adaptive delay.** A fixed 100 ms is as good on the required scenarios and fails completely on a
  long WAN or bad Wi-Fi. The floor that a missed deadline raises first decayed by 1.5% per chunk,
  which balances at 10% missed deadlines; 0.15% halved the refusals under heavy tails (33,957 to
  18,107) and cut them by two thirds on bad Wi-Fi.
- **Priorities.** No effect on the required scenarios; 14 against 127 ppm under heavy tails. On.
- **Refusal before compute.** 8 ms of plan age and a third fewer handovers at 90% load. On.
- **Rate reduction.** 0.9 against 18,134 ppm at 150% load. On.
- **Shedding.** Without it the rate at 300% load sinks to 3.3 Hz for all, and fallback is 20 times
  lower (17,920 against 353,708 ppm). It stays on because `min_rate_hz` is the operator's statement
  of the lowest useful rate; without it plans are 698 ms old, mode switches are 2.6 times as frequent
  and some robots starve for 48 s.
- **Seed witness.** A robot that lost both brains at first waited for its periodic sync to find a
  live route: 85 ppm at a 500 ms horizon and 64 at 800 ms. Probing a seed from the second silent
  round gives 4 and 0. Probing twice a period in long outages was tried and reverted: it raised the
  packets sent into a dead link by 60% and gained 2 ppm in one scenario.
- **Leaving an owner that fails requests.** After three failures in a row this caused 0.5 owner changes
  per robot on bad Wi-Fi, where no brain is at fault. The threshold is now the horizon less three
  periods: 0.16.
- **Splicing the chunk in flight.** Task completion was 0.88 with large batches and 0.945 on a long
  WAN, and 1.0 after this change. **We credited the wrong change:** the toy gripper became tolerant of
  a brief reversal in the same merge, and the variant without splicing also completes every task. Its
  own gain is the largest step at a chunk boundary, 0.88 of the velocity limit instead of 0.99. It
  stays because the committed motion that a policy is given should be true.

## Further scenarios

First results, in the order of fixing: `load_waves` 736 ppm and `heavy_tail` 2.2 owner changes per
robot (both the rebalancing loop, see `placement.md`); `bad_wifi` 0.19% late chunks (the delay
floor); `overlapping_faults` 61 ppm (a robot that returned from an outage to a dead owner still
probed at the slow rate). `slow_policy` was written at 160% load by mistake, and was halved.

Three miss the limits that we guessed for them, and we left the limits as they were:

- `large_batch`, about 70 ppm. A batch takes 90 ms, so `d` is about 250 ms, the whole time that a
  scene change is excused. Only preempting a batch could help.
- `heavy_tail`, 9.2 Hz against 9.3. About 3% of requests fall into a stall and are refused.
- `load_waves`, 11 to 45 ppm by seed against 25. Its pool briefly runs at 180% load; the fallback was
  not traced.

## Two of those misses had a cause in the brain

**Wrong guess:** that only preemption could help `large_batch`. The histories showed that the request
after a scene change waited up to 90 ms for a batch, and the next periodic request replaced it
meanwhile, with a later start time. In `load_waves`, robots moved to brains that had not yet noticed
their own slowdown. Those brains shed at once, and the gap between shedding at 99% and readmitting at
94.5% kept the robots local for the whole 6 s.

| Avoidable ppm | `load_waves`, seeds 1-4 | `large_batch`, seeds 1-2 |
|---|---|---|
| Before | 342, 48, 16, 8 | 73, 92 |
| A standby that fits a robot at `min_rate_hz` takes it from a shedding owner | 139, 109, 36, 8 | |
| **Kept:** up to 125%, shed only after one horizon | 6, 5, 2, 8 | |
| Both, and the next row | 4, 8, 6, 10, with half as many handovers again | |
| **Kept:** a robot in fallback keeps its waiting request if the next batch meets its deadline | | 20, 39 |

Dropping the second row was premature. After the robot's pacing changed, more robots moved in the first
half second of the slowdown, and brains with 35 robots shed for 5 s beside brains with 27.

| `load_waves`, seeds 1-10 | Mean ppm | Worst | Over 25 | Owner changes per robot |
|---|---|---|---|---|
| No move to avoid shedding | 89 | 320 | 6 | 0.08-0.11 |
| Move from any owner above the readmission load | 21 | 51 | 3 | 0.22-0.29: noise in the capacity crosses that one threshold |
| **Kept:** move a robot that is shed, or whose owner is above the shedding load | 12 | 34 | 1 | 0.09-0.16 |

## Sudden slowdowns and long links at a 500 ms horizon

Fourteen more configurations (25 brains, 84-90% load, seed 3) showed three weak cases. Traces showed
that a refused robot raised `d` by only 15% a period while its chunk ran out, that it carried the
slow owner's expected hold time to the new owner, and that probing began only at the start time.

| Avoidable ppm | Before | Long `d` after any two missed chunks, short `d` in fallback | Long `d` after one refusal | Chosen (seeds 3, 4) |
|---|---|---|---|---|
| Two brains 5-8 times slower | 289 | 84 | 190 | 40, 70 |
| A rack 3 times slower | 105 | 0 | 9 | 0, 0 |
| 20-35 ms WAN, crash and pause | 77 | 51 | 20 | 32, 17 |
| 2% loss | 30 | 49 | 21 | 36, 30 |
| `extra/bad_wifi` | 95 | 367 | 120 | 119, 115 |
| `extra/large_batch` | 71 | 129 | 128 | not rerun |
| `peak_500` plan age p99, ms | 229 | 233 | 249 | 229, 230 |

Shortening `d` for a robot in fallback failed: the extra missed deadlines cost more than the earlier
start gained. A long `d` after one refusal made every stall age the plans. The chosen rule gives the
brain the rest of the running chunk only when a deadline was missed and at most half the horizon is
left, and lets two refusals in a row count as three failures. It costs about 20 ppm on bad Wi-Fi, and
0.2 more handovers per robot under heavy tails.

## A slow policy whose time is mostly fixed could not learn its capacity

A sweep of 300 random small scenarios (2-50 Hz, horizons of 0.3-3 s, batches of 2-220 ms) missed P4 during the cold start
of a 180 + 0.2 ms policy at 75% load. The cost model starts from an assumed slope of 15% a robot, which limited batches to
3 of 32. Batches of 1 to 3 say little about the slope, so the brain measured 15 Hz of its 172 for 3 s, and shed. The size
limit now assumes a time that is lower by `k` standard errors of the fit. Capacity still uses the fit itself.

8 brains, 80% load, one crash, mean of seeds 1 to 3. Each cell is the cold start in ms / avoidable ppm.

| Policy, horizon, jitter | Before | k = 1 | **Kept:** k = 2, beyond an error of 5% |
|---|---|---|---|
| 40 + 0.5 ms, 500 ms, 0.3 | 778 / 276 | 884 / 424 | 884 / 403 |
| 70 + 0.3 ms, 500 ms, 0.1 | 1,696 / 688 | 1,453 / 671 | 1,194 / 672 |
| 70 + 0.3 ms, 500 ms, 0.3 | 1,884 / 5,942 | 1,172 / 6,194 | 1,045 / 7,148 |
| 120 + 1 ms, 800 ms, 0.3 | 2,090 / 19,322 | 1,589 / 17,477 | 1,499 / 11,449 |
| 180 + 0.2 ms, 1 s, 0.1 | 2,776 / 2,696 | 2,172 / 2,428 | 1,971 / 2,438 |
| 180 + 0.2 ms, 1 s, 0.3 | 3,513 / 22,345; P4 missed in 2 of 3 | 2,258 / 18,918 | 2,133 / 18,430 |

Both variants met P4 in all 72 runs of the 24 configurations. The 40 small scenarios had a geometric mean of 9.3 ppm
before and 9.7 after, and 15,000 fuzz seeds had 33 and 34 recoveries above 900 ms, with the same longest one. The high
fallback that remains in the lower rows was not traced; a wait and a batch take most of half the horizon there.

## A new owner was told too short a round trip

The control run of the planted bugs failed: `tests/planted_bugs/distant_pool.toml` broke P5 without any bug. Its round trip
of 206 ms leaves no time for a batch, so each request must be refused. Two rules for fast recovery made a robot report 50 or
125 ms to each new owner, which then sent late chunks, and the robots changed owners about twice a second. Removing either
rule alone left the violation. A robot now reports its window's shortest round trip until the new owner has answered, and
the bound of a quarter of the horizon is gone. The scenario was in no CI stage; `VirtualRunTest` now has it.

## The last two missed limits

Virtual time, seeds 1-4, on copies of the scenarios with 10 brains, the same load and no faults.

**`large_batch`.** Each of 14 traced gaps followed a scene change or a roaming gap. `d` was 220 to
266 ms for turnarounds of at most 206 ms, and a robot in fallback waits for all of it. Its margin was 15%
of the turnaround, but a miss costs it one period, however long the turnaround is.

| Margin in fallback | Mean ppm |
|---|---|
| As with a chunk | 28.3 |
| 0.1 period, without the floor of missed deadlines | 23.2 |
| 0.2 period, without that floor | 21.5 |
| **Kept:** 0.2 period, with that floor | 20.6 |
| As with a chunk, but priority only below `d` plus three periods of coverage | 28.0 |

The full scenario gained less. Its own seed fell from 29.1 to 24.7 ppm, but seeds 2-5 gave 32, 16, 31 and
25 against 34, 26, 28 and 22, so the mean of five, 25.8 against 27.7, is still above the limit. What remains is
lost requests after a scene change and long roaming gaps, each followed by a `d` of about 220 ms.

**`heavy_tail`** still misses. Of 10.01 requests a second, 9.22 get a chunk, 0.37 are refused, and 0.43
are lost or replaced by the next request. Wrong guess: a noisy capacity lowers the rate; the measured load
is below 0.92 for 95% of the time, and the robots do send at 10 Hz. The single worker is stalled for about
6% of the time, and only a longer queue, which needs a longer `d`, serves those requests. Every option
bought rate with latency, and none reached 9.3 Hz:

| Option | Rate, Hz | Latency p99 | Plan age p99 | ppm (noise about 10) |
|---|---|---|---|---|
| **Kept:** no change | 9.14 | 122 ms | 357 ms | 11 |
| Requests that would miss the next batch go before the priority classes | 9.21 | 128 ms | 360 ms | 19 |
| Six fast answers bound neither the quantile nor the floor | 9.21 | 131 ms | 370 ms | 16 |
| The floor decays three times slower and is not bounded | 9.24 | 138 ms | 382 ms | 33 |
| Priority only below `d` plus four periods of coverage | 9.25 | 131 ms | 391 ms | 16 |
| The same, three periods | 9.28 | 134 ms | 386 ms | 13 |
| The same, two periods | 9.28 | 135 ms | 385 ms | 17 |

## Special cases

Each was disabled alone at `17e3ee6`. The columns count the runs whose longest recovery exceeds the given
time, among the 1,720 runs of slow schedules in [recovery_margin.md](../link/recovery_margin.md). Differences of
about five are noise.

| Disabled | 1.0 s | 1.4 s | 2.0 s | Decision |
|---|---|---|---|---|
| Nothing | 219 | 20 | 3 | |
| The round trip is capped by the newest answers | 219 | 20 | 3 | Deleted |
| Repeated refusals select the longest `d` while the chunk still lasts | 220 | 20 | 3 | Deleted |
| A late chunk keeps the refusal count | 213 | 17 | 3 | Deleted |
| A refusal in fallback advances the next request | 219 | 23 | 0 | Deleted |
| A young cost fit rescales after three fast batches | 216 | 19 | 2 | Deleted. It also caused 6 of the 9 false shifts in a `heavy_tail` run |
| Samples above the horizon are ignored | 220 | 20 | 3 | Kept: the only bound on a sample after a pause of the robot, which these schedules rarely hold |
| All six, with the new margin in fallback | 217 | 21 | 0 | |
| One much faster answer ends the recent maximum | 224 | 20 | 3 | Kept: see the row of all nine |
| The reported round trip follows the newest answers | 214 | 21 | 3 | The same |
| A new owner discards the recent samples | 213 | 25 | 3 | The same |
| All nine, with the new margin | 265 | 35 | 2 | These cases overlap, so single ablations understate them |
| Six fast answers bound the quantile | 225 | 18 | 3 | Kept for the plan age ([design_point.md](../../measurements/design_point.md)) |
| They bound the floor | 214 | 25 | 4 | The same |
| In fallback, `d` follows the newest answers | 233 | 22 | 3 | Kept |
| Repeated refusals in fallback select the longest `d` | 206 | 32 | 8 | Kept |
| The overdue timeout follows the newest answers | 217 | 27 | 3 | Kept |
| Shedding and policy failures count as refusals | 211 | 25 | 7 | Kept |
| The refusal of an advanced request is ignored | 205 | 25 | 3 | Kept: 0.28 instead of 0.09 owner changes under heavy tails |
| An extra request when a shorter `d` ends the fallback sooner | 230 | 32 | 5 | Kept |
| The wait for an accepted chunk counts as fallback | 229 | 24 | 3 | Kept |
| An overestimating brain calibrates without a pause | 233 | 30 | 3 | Kept |

With the five deletions and the new margin, 40 varied scenarios gave the same geometric means as before
(9.7 ppm, plan age 278 ms, 10.89 Hz). `peak_500`, seeds 1-4, gave 0.53, 0.47, 0.28 and 0.42 ppm against
0.25, 0.81, 0.42 and 0.47, and `peak_800` gave 0 for both at seed 1.
Fuzz seeds 7000001-7020000 pass before and after, with 4 and 5 recoveries above 1 s, and 1,278 ms at most.

**A flag for "shed" instead of a raised load** was not built. The value passes from the owner through the
robot to the standby, and an older robot would drop a new field, so the raised load would have to stay
beside the flag: two mechanisms for one rule.

## Outside the assumptions

100 random scenarios at 10 Hz with a WAN delay of 40-120 ms, access points of 3-30 Mbit/s and loads of 50-250% were run
after that fix. 16 broke P4, some P5 too. Their settings, not traces, suggest the causes: an access point with less
airtime than its robots' traffic, or a round trip and a batch near or above half the horizon. The guarantees now name
the first as an assumption too. Robots do not lower their rate for a saturated access point, which would be the next
thing to try.

`camera.toml` missed its 25 ppm at seed 2 on the final source (25.3). Seeds 1-12 have a mean of 11.8 ppm there and 12.2 at
`17e3ee6`, with two seeds above 25 in both, so the last changes did not cause it.
