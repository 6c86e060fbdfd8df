# Even batches, even phases and shorter margins

Follows [fresher plans](fresh_plans.md). Figures are from virtual time. "Age" is the working arms' plan age at p99, in ms.

## Problem

`busy_fleet` had an age of 253 against a target of 230, and `noisy_link` 330-342 against 310. "A tenth" is a tenth of `busy_fleet` without faults, for 15 s.
There 4.3% of the ticks were older than 230 ms: 3.8% before a slow chunk, 0.26% in a roaming gap and 0.22% after a lost chunk.

A log of each batch showed the cause. With 20 working arms, batches of 3 keep up, and take 44 ms. The sizes that ran were 2, 4, 7 and 8 at p10, p50, p90 and p99.
A free worker took the whole queue. The next workers then found one or two requests, and their low throughput built the next long queue.
Idle arms were 2% of the computed requests, so their share was a **wrong guess**.

## Options, each by itself

| Change | Workload, seed 1 | Before | After | Kept |
|---|---|---|---|---|
| A batch takes the planned size, and 0.4 of the excess | A tenth | 253 | 237 | |
| The same with 0.25, or none of it | | 253 | 231, 229 | Yes, as 1 / (workers + 1) |
| The planned size and one more | | 253 | 237 | No |
| Requests arrive at equal intervals | | 253 | 249 | Yes |
| The same in place of postponing | | 253 | 252 | No |
| A stagger that rises with the load | | 253 | 254 | Only with even batches |
| Tasks level the load from 0.5 in place of 0.8 | | 253 | 255 | No |

Only even batches gain much alone. On top of them, in 10 s of the whole `busy_fleet`:

| Change | Before | After | Kept |
|---|---|---|---|
| Even batches | 253 in the whole file | 230.1 | Yes |
| Equal intervals | 230.1 | 227.1 | Yes. In a tenth of `fleet`, the latency p99 falls from 68.9 to 66.0 ms |
| The stagger | 227.1 | 224.4 | Yes, with several workers. With one, `fleet`'s age rose by 8 ms |
| Tasks level the load from 0.5 | 227.1 | 224.6 | No: a task then waits up to 50 ms on a half-empty pool |
| An own assignment counts for those of the other sites too | 224.6 | 225.3 | No |
| Two copies of a working camera arm's chunk | 225.3 | 220.8 | Yes |

**Tasks stay uneven,** at 14 to 23 working arms a brain, because all sites act on one report for 250 ms. With a report every 50 ms and leveling from 0.5, a tenth had
218 and 202 against 226 and 215 (seeds 1 and 2). That is the most that fresher loads could gain, for five times the reports. The owner could instead add its load to each
sync that it forwards; that was not built.

Two restrictions came from tests. With one worker, a smaller batch only delays the rest. At a rate below the nominal one, shifted phases cost coverage in a wave of activations.

## Margins

In `noisy_link` the unused margin was 59 ms at the median and 134 at p99. The tail came from the 8% of the requests whose robots had stopped asking for copies, after
a small rise of their congestion level, and from the noise of a jitter that is estimated from 32 samples.

| Change, in 15 s with even batches | Age, seeds 1 and 2 | Late chunks | Kept |
|---|---|---|---|
| None | 325, 316 | 0.02% | |
| Copies also at a low congestion level | 313, 303 | 0.02% | Only if the request's packets have independent delays |
| And a jitter that averages 100 more samples | 317, 302 | 0.02% | No |
| And 7 jitters in place of 8 | 306, 291 | 0.01-0.02% | No: with both on all links, sweep seed 5 violated P5, and `contended_cameras` had up to 0.5% late chunks |
| Copies and 7 jitters, only with independent delays and without congestion | 291, 279 | 0.05% | Yes |

Quantiles of the samples themselves were not built. A late rate of 0.05% needs thousands of samples, which take minutes at 10 Hz.

The shorter margins cost little on machines that stall. In two runs of `busy_fleet` on 90 machines, 0.05% of the working arms' chunks were late by under 10 ms.
Such a chunk preceded 1 of 3,550 and 105 of 3,787 fallback ticks.

## Several workers need a smaller reserve

`saturated_far_pool` planned for 96.5% of the capacity, and reached 94.4-95.0% at 8.84-9.18 Hz (seeds 201-204). The rate varies with the number of working arms.
Planning for 99% everywhere gave 8.95-9.29 Hz, but also used up the reserve of a single worker and of the packet limit. The reserve now falls with the square root of
the number of workers, while the rate is at least twice the safe one: 95.8-96.6% at 8.94-9.28 Hz, with 0-62 ppm against 11-24.

## Results

At commit baa9b3eb, which also has [eviction](eviction.md) and changes to link control. The earlier figures are from other seeds.

| Scenario, seeds 301-303 | Before | Now | Target |
|---|---|---|---|
| `busy_fleet`: age, ms | 253 | 217, 218, 218 | 230 |
| Its latency of all chunks, p50 / p99, ms | 77 / 145 | 68 / 115-117 | |
| `noisy_link`: age, ms | 330-342 | 285, 299, 292 | 310 |
| `throttled_brains`: age, ms | 354-375 | 309, 328, 308 | 350 |
| Its working arms' ppm | 70-230 | 16, **33**, 5 | 25 |
| `saturated_far_pool`: Hz | 8.79-8.93 | 9.07, 9.10, 9.19 | 8.9 |

## `min_rate_hz` as a floor

With 80 + 4b ms, `max_batch = 16` and `min_rate_hz = 10`, nine arms run at 8.0-8.2 Hz without fallback. A floor was built by limiting batches to the minimum rate's period.
Only four or five arms then fit, and the fallback was 175,000-311,000 ppm (two seeds). In a later run, 3 of the seeds 1-6 violated P4. The definition of P4 counts the capacity
at `max_batch`, by which this brain is 81% loaded, so it requires that all nine are served. **A floor and that definition exclude each other,** and the floor was not kept.
It changed nothing in six scenarios with slow or large batches, and failed no further seed of the fuzzer's 1-1,500.

Where all robots fit at the minimum rate, it is a floor without that rule: `CoverageTest.MinRateIsAFloorWheneverAllRobotsFitAtIt` passed on the unchanged planner.
For held arms the ledger could withhold tasks in place of shedding. That was not built: it would halve the picks of a policy whose fixed cost is just under the default minimum's period.
