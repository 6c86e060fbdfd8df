# Scheduling by demand, and aligning requests to batches

## Problem

An idle arm cost as much as one that grasps, and an evenly spaced request waits for up to one batch before its
own. The release had 35,000 ppm at 4.8 Hz in `dense_fleet`, 182,000 ppm in `one_accelerator_48`, and 356,000 ppm
at 300% load.

All figures are from virtual time, one run each, seed 1 unless seeds are named. "Scaled" is the scenario with a
third to a fifth of its brains and robots, and no faults. The robot's session, link control and placement changed
at the same time, so compare only figures of one row or table. No real-process run was made for this entry.

## Results

The rows marked * were run before link control's redundancy and the last four scheduler changes.

| Scenario | Result | Limits |
|---|---|---|
| `dense_fleet` * | 51 ppm; active 12 ppm, 9.68 Hz, plan age 209 ms | Met |
| `vla_fleet`, seeds 1-2 | 97, 109 ppm; active 4.81 Hz, plan age 405, 400 ms | Met |
| `one_accelerator_48`, seeds 1-5 | 0 ppm, goodput 0.96. Also 0 ppm with 46 and 50 arms, seeds 1-3 | Met |
| `one_accelerator_10`, seeds 1-5 | 5.53 Hz, plan age 274 ms | Met |
| `overload_600` *, `overload_300` *, `overload_150` * | Active 196 ppm; 211 ppm; 0 ppm | Met |
| `scene_changes`, seeds 1-3 | 12.4, 12.6, 12.95% fallback | Met, narrowly |
| `extra/heavy_tail` * | 22 ppm, 9.4 Hz; 32 ppm one change earlier | Marginal |
| `extra/large_batch`, seeds 1-3 | 21, 25.3, 39 ppm | Seed 1 only |
| `extra/load_waves`, seeds 1-2 | 11, 30 ppm | Seed 1 only |
| `slow_call`, seeds 1-5 | 2,300 to 3,700 ppm, and too few picks on four seeds | Missed |
| `mixed_brains`, seeds 1-5 | 2,900 to 5,900 ppm | Missed: 300 |

## Each mechanism alone

`benchmarks/mechanisms/variants.toml` has these edits, except the last.

| Removed | Scenario | With | Without |
|---|---|---|---|
| Rates by activity | Scaled `vla_fleet` | 33 ppm, 4.84 Hz | 72,000 ppm, 2.92 Hz |
| Alignment | `one_accelerator_10`; `_48`; scaled `large_batch` | 274 ms; 0; 28 ppm | 359 ms; 64,000; 85 ppm |
| Scene changes lower the idle rate | `scene_changes` | 12.4% | 16.0% |
| A batch waits for a probed request | `scene_changes` | 12.4% | 13.0% |
| One long batch counts as a change of speed | `mixed_brains`, seeds 1-3 | 4,100, 4,200, 4,900 ppm | 6,100, 5,300, 7,800 |
| Capacity reserved for activations | Scaled `vla_fleet` | 387 ms, 76 refusals | 394 ms, 129 |
| A longer hold time for idle robots | The same | | 389 ms, 306 |
| Priority classes | The same | | 387 ms, 59 |
| The measured excess of the hold time | The same; a wave | 387 ms; 92 ppm | 387 ms; 93 ppm |
| A backlog lowers the rates | The same; a wave | 387 ms; 92 ppm | 388 ms; 60 ppm |
| A mean for each batch size | Times {1: 42, 4: 76, 8: 121} ms, `max_batch` 6; 8 | 700; 2,750 ppm | 2,640; 2,910 |

The wave is 900 tasks at once for 530 arms on 8 brains. **The measured excess and the backlog feedback show no
gain alone.** Both were added against the retry storms below, before their cause was found. They were not removed
together, or tried on real processes; do that, and delete them if nothing changes.

The scheduler has 36 tuned constants without fault isolation, 15 of them in the cost model. The aim was about 20.

## What failed

- **Returning to the phase after a refusal.** A refused idle robot retried, and then sent again at its phase, as
  little as 0.3 periods later. Each refusal added work, and a brain planned for 85% refused dozens of requests a
  second. Limiting the correction to 0.3 periods cut the refusals of scaled `vla_fleet` from 3,100 to 2,000.
- **Aligning everything.** Slots that do not divide the period vary each robot's period by as much as they save:
  scaled `wide_batch` had 282 to 321 ms against 260. They are used only when even spacing leaves no time for a retry.
- **Wrong guess: that `wide_batch` needs a better schedule.** Margins from 0.5 to 2.5 standard deviations all gave
  258 to 264 ms. Wi-Fi loses 1.4% of the chunks, which puts the 99th percentile into the second period. Two copies
  of each message gave 224 ms, so the fix is in link control.
- **Staggering the starts of four workers:** 483 to 503 ms of plan age against about 470. **Shrinking a batch for a
  tight deadline** and **limiting a phase shift to 5%** changed nothing beyond noise. A longer announced hold time
  helped, with the wait modelled as `2 / (workers + 1)` of a batch instead of `1 / workers`.
- **The robot also tracking the brain's overruns.** It has about eight samples in the warm-up of
  `one_accelerator_48`, and kept the cold start's backlog: 10 to 460 ppm on four seeds against 0.
- **Overbooking a full slot.** The displaced robot's retry displaced the next one, for 20,000 ppm. A robot now takes a
  later slot, and keeps its reservation when an extra request is refused.
- **A retry reserve that excluded the tenth slot.** With 46 arms, 45 settled on nine slots and one starved. Only a
  sweep over the number of arms showed it; the unit test now covers 36 to 50.
- **Suspending a refused robot until its slot:** 42,000 to 72,000 ppm, because the robot's delay backoff never ended.
- **A second, higher idle minimum with time for a failover at any delay.** Within noise in `mixed_brains`. Deleted.

## `mixed_brains`

Half of the brains become twice as slow at once. A batch then takes 300 ms of a 1 s horizon: the first slow batch is
late, the requests behind it cannot be met, and the third request has 400 ms of coverage. It is often a retry,
whose delay includes the wait for a slot and exceeds that. Most of the fallback is in the first 2 s. Bounding rates
by the batch interval, and following the change after one batch, took it from 8,000-16,000 ppm back to about the
release's 4,500. One run, seed 3, also violated P3: an arm dropped its item 1.5 s after the slowdown. That was not
traced. Next to try: the robot should compute its wait from the known slot times instead of assuming a whole one.
