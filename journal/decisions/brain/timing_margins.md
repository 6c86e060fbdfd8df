# Timing margins: the last misses of the late start

This is the record of the unreleased commit 1cf4112a, with its figures. [The port](timing_port.md) says which rules the product has.

Follows [lost chunks](lost_chunks.md). Figures are from virtual time unless stated; ppm is fallback, as a mean and a maximum.

## Causes and changes

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| P5 in fuzz seeds 600002560, 600005925, 600005958: a burst of late chunks every 4 s | The clock mapping steps by a window's drift (8 ms at 2,000 ppm) when samples expire. For one round trip, robots still state margins from the old mapping | The brain adds the step to the margin for one horizon | 3 of 3 fail | 0 of 3, and no P5 in 23,000 other seeds |
| `slow_call`, 20 seeds | A periodic request that was sent inside a roaming gap blocked the retry for a turnaround after it | A probe reply that lacks the request ends its timeout | 1,778; 2,603 | 1,736; 2,627 |
| | Probes asked only for that lost request's chunk, and not for the lost chunk before it. A request that crossed a resent chunk did not continue it | Ask for the oldest unanswered sequence, and chain to the new stamp | 1,736; 2,627 | 1,517; 2,152 |
| `jittery_accelerator_working`, twice the fallback with real processes | Probably the time that a real batch adds: 1 ms more for each batch gives 798 against 389, and 3 ms more round trip gives 412 | None of its own | | |
| The same scenario, 6 and 8 seeds | In a backlog, extra requests for new tasks took the slots of robots about to expire, because one sort key let a wait outweigh coverage | Robots that cannot wait for the next batch go first | 389; 809 | 208; 348 |
| `load_waves`, rate | The reserve for activations left 9% of the capacity idle in the slow phase | Reserve only for fixed starts | 8.99 Hz | 9.07 Hz |
| Sweep seed 711201, P5 | When one access point failed, every brain gave its capacity to the other robots at once, and flooded their link | The capacity of robots that leave is released over 4 s | 0.82% late | 0.03% |
| Sweep seeds with long routes and full links | Each probe resent a chunk in flight, with its copies: up to five packets for one request | One resend a round trip, without copies | 30 of 93 selected seeds fail | 26 |
| `slow_call` after the changes to link control, 5 seeds | Probes backed off from the first unanswered one, so a gap's end showed 100 ms late | Back off only in an outage | 2,043; 2,978 | 1,735; 2,480 |
| | A slow policy's long period also spaced an active robot's probes in an outage, by up to 375 ms | A third of that interval, unless the link may have collapsed | 1,946; 2,973 | 1,469; 1,897, on 8 seeds |
| `grey_failures` seed 1 | A second stall followed the first, and showed only after another hang timeout | A late batch after an overrun is a stall | 36 ppm | 0 |

A scene change now waits for a running batch that ends within 125 ms, for P8. That costs those scene changes in `slow_call` 60-130 ms.

With real processes on one idle 8-core virtual machine, seeds 11 to 13, after the first five rows: `jittery_accelerator_working`
has 170-421 ppm, `slow_call` 1,406-1,922 avoidable, and `one_jittery_link` 19-68.

## Tried without gain

| Change | Result |
|---|---|
| Also invite critical robots past queued ones; uninvited robots send after 0.6 intervals | 380-405 against 435 ppm with 1 ms more for each batch: within the noise of 8 seeds |
| Count a request as critical by its own deadline too | Fixed starts then pass robots about to expire, in a wave of activations |
| Limit the idle rate's growth to a factor of e in 2 s | `load_waves` falls to 8.81 Hz |
| Stagger by a whole interval; with a splice at 1.5 deviations | 17 and 18 against 21 of the selected seeds fail, but about 30 and 27 against 28 of all 2,000. Tuning on failing seeds only selects noise |
| Halve the postponement | `slow_brain` 390 against 131 ppm |
| A safe margin of 8.5 jitters | Three more seeds pass, but `bad_wifi` has 0.087% late chunks, near its limit. Nine were chosen |

## Released SDKs

Their start is fixed. The brain announced a hold time of three batches, 276 ms, but planned the rates for two, so from 39 arms
on one accelerator without jitter every chunk started after its predecessor's expiry. It now allows for the third batch only within
the coverage. With the robots of `b14f337` and real processes, two seeds each:

| Arms; jitter | Brain of `b14f337` | Current brain |
|---|---|---|
| 40; none | 0 | 0-13 |
| 42 and 44; none | 0 | 232-274. Before the change 44 had 101,000, on a busy host |
| 28; default | 0 | 1,205-1,509 |
| 36; default | 2,917-4,299 | 2,819-4,944 |

The old brain's 50 arms need its slot table, which held a request for one batch and not two. That is the second scheduler that the
design rules out. The fallback at 28 arms is from lost packets: such a robot retries only after its whole start delay, and
a period and two delays of 335 ms exceed the horizon. Untried: drop the third batch whenever it prevents a retry.

## Ablations

Each mechanism was switched off by itself, on 16 timing and capacity scenarios with five seeds, and on about 95 sweep seeds.

| Outcome | Mechanisms |
|---|---|
| Deleted | The late deadline of a joining idle robot; the shorter wait for an invitation at short coverage; the batch jitter in the safe idle period; the cost model's two resets after a change of speed |
| Deleted for current robots | The activation reserve. `dense_fleet` fell from 28 to 12 ppm avoidable; `vla_fleet`'s plan age rose from 401 to 418 ms, and `deferred_chunks`' active rate fell from 7.0 to 6.8 Hz |
| Kept, with a gain | Postponing (`vla_fleet` 401 against 439 ms); staggering (sweep 469 against 484 ms); idle arms behind working ones (`dense_fleet` 208 against 216 ms); awaiting replies and pacing by them (`slow_jittery_policy`); the weight of scene changes and no wait for uncovered robots (`scene_changes`); filling the earlier batch and idling no worker (`jittery_accelerator_44`); the single-batch shift (`long_stalls`); the wait for a backlog (`one_jittery_link`); waiting for the last invited robot (`mixed_brains`) |
| Kept without a gain here, because these runs lack their case | Two deadline rules for fixed starts; late real timers; the brief overload; exploration of padded sizes; stalls in the capacity; the faster calibration and the retry after a delay, for P4; the uplink's queue in the margin; the safe period of short chunks |
| Kept with a mixed result | The tolerance around a due time: `aligned_guard_time` is faster without it, but its plans are older |

## Out of reach

**Size.** The two directories have about 10,000 lines and 156 named constants, besides literals, against aims of 4,100 and 60. The
deletions remove under 50 lines. The planner, the dispatcher, the queue, the request cycle and the path estimator have 1,250 lines
and 20 constants. The rest is link control, fault isolation, model versions, failover, the ledger's session, admission and codecs.

**The sweep** passed 1,972 of seeds 710001-712000, before the changes to link control and the release of capacity. Five of the 28 violated P4 or P5.
At `76e0e44`, 33 seeds that had failed were run again: none violates a promise, and 20 still miss a limit. Seeds 1-300 have one miss.
The full range was not repeated, so 99% is not shown. The misses are mostly of these kinds:

- Rate or plan age, 1-4% beyond the limit, where a batch takes about a period. A request waits for its predecessor, and the
  postponement then costs rate. Both changes to the postponement and the stagger moved failures between seeds.
- Full FIFO links with 120 or more arms and routes of 80-160 ms, where copies and link control alternate.
- Owner changes and task waits with `idle = "hold"`, which are not traced.
