# A full cell of video

All figures are from `scenarios/limits/video_cell.toml` in virtual time: working arms' rate, their mean size as JPEG, and their avoidable fallback.
The limits are 9.3 Hz, 27 kB and 300 ppm. The session changed during this work, so only neighbouring rows compare.

## Problem

With the link control of JPEG, seeds 1 to 4 had 9.5-9.7 Hz, 18-21 kB and 950-1,650 ppm, and one violated P5. The outage leaves a backlog, so all 160 arms work for 9 s after it.

## Where the airtime goes

Share of the time, with each access's interframe space, preamble and acknowledgement. The rest is idle or backoff.

| Phase | Requests/s | Frames | Chunks | Small packets | Collisions | Sum |
|---|---|---|---|---|---|---|
| 105 arms work, before | 1,050 | 36% | 17% | 9% | 5% | 67% |
| 160 arms work, before, at 15 kB | 1,510 | 46% | 22% | 4% | 12% | 84% |
| 160 arms work, after, at 26 kB | 1,380 | 50% | 21% | 3% | 14% | 88% |

The access point's own backoff takes another 67 us for each of its 1,480 accesses, or 10%. So the cell is full, and 160 arms cannot have 10 Hz at any size.
Halving the size saves about a sixth of an exchange, while the controller assumes a half. It therefore gave up all quality for little.

## What was tried

Seeds 1 to 4. Each row adds to the previous one that was kept.

| Step | Hz | kB | ppm | Kept |
|---|---|---|---|---|
| Twice, or four times, the target delay at all levels | 9.5-9.6; 9.0-9.6 | 20-23; 18-23 | 1,300-2,800; 960-13,700 | No |
| Twice the target, and 13% of the rate before the size | 8.6-9.2 | 22-26 | 1,300-10,300 | No |
| A request waits for a reply that is due | 9.6-9.7 | 19-24 | 860-1,240 | Yes |
| Four times the target at all levels, and one more unit before the size | 8.8-9.5 | 28.5-29.2 | 1,800-15,400 | No: idle arms returned to their full rate |
| The same above the idle level only. Small first frames, a probe each period and a short margin after an outage | 9.25-9.55 | 26.7-28.0 | 1,360-3,290 | Yes |
| The wait applies with spare airtime too; the first frame is really small | 9.3-9.6 | 27.3-28.0 | 840-1,160 | Yes |
| Arms with a chunk wait 250 ms after an outage | 9.3-9.5 | 27.4-28.1 | 530-680 | Yes |
| In an outage, syncs travel with probes, and held arms are slow | 9.3-9.5 | 27.3-27.9 | 36-317 | Yes |
| No rounds to all seeds | 9.4-9.5 | 27.5-28.1 | 4-210 | As one in 1.6 s |

Later variants, each against the rules of its time:

| Variant | Result |
|---|---|
| No extra unit before the size | 24.9-26.5 kB against 27.5-28.5 |
| No parity on a full cell | 8.8-9.2 Hz and 29.5-29.7 kB against 9.3-9.5 and 27.5-28.5; a violation on every seed. Parity is 13% of a frame's airtime, but a resend delays the reply |
| A wait of at most 100 ms | Violations on 4 of 8 seeds, against none with 200 ms |
| No wait after the outage | 101-1,584 ppm on 8 seeds, against 19-778 |
| A margin of 65 ms for the first chunk, not 90 | 5 of 16 seeds pass, against 13: a late chunk costs a whole exchange |
| The longest margin from the second chunk on | Violations on 0 of 16 seeds, against 2 |
| Held arms and ledger calls at 400 ms, not 300 | 15 of 16 seeds pass, against 13 |
| Probes that back off in any silence | Recoveries of 2.4 s |
| Held arms send no requests in an outage | No difference |

## Wrong guesses

- **A higher target is enough.** Video has a feedback that JPEG lacks. A reply that misses the next request makes that frame 41% larger.
  With four times the target, frames grew from 7.5 to 13.5 kB within 300 ms and the cell stalled.
- **Key frames collapse the cell after an outage.** At 40% of the quality they take a fifth of the first 100 ms. Probes, syncs and their replies took half.
- **A robot knows that its cell is nearly full.** At 75% of the airtime the delay is below the jitter, and most levels are 0. When a brain failed, 8,900 probes
  a second stalled the cell for 700 ms. The rules therefore depend on the codec, and not on the level.
- **The rules cost nothing on a free link.** `camera.toml` with video had 123 ppm and a plan age of 615 ms, against limits of 25 and 350. Idle arms that send
  frames now probe at their own period, and a fixed size gets no extra unit: 16 ppm and 222 ms. `noisy_link` still fails over in 410 ms, against 331 as JPEG.

## Result

Seed 1 has 9.42 Hz, 29.0 kB, 159 ppm and a recovery of 352 ms. The seeds 401 to 424 were not used for tuning.

| Seeds 401-424 | Least | Median | Most | Limit | Seeds that miss it |
|---|---|---|---|---|---|
| Hz | 9.34 | 9.57 | 9.67 | 9.3 | None |
| kB | 26.7 | 28.8 | 29.4 | 27 | 413 and 424 |
| ppm | 16 | 77 | 234 | 300 | None |
| Recovery, ms | 326 | 625 | 1,005 | 1,000 | 403 and 407 |

None of them violates a promise. Two of 18 other new seeds, 203 and 301, violated P5 shortly before the last commit: in the 5 s of the brain's failure, 6-7% of one or two
brains' chunks were late. Those in the tuning set with the most working arms, such as seed 5, still have up to 675 ppm.

After the release's other fixes, seed 1 is unchanged, and 19 of the 24 pass without a violation. Seed 414 now has 400 ppm and 26.9 kB, and seed 403 recovers in 1,055 ms.

## Late chunks when a brain dies

Seed 301 violated P5. At 70% of the airtime, 95% of its robots had a level below 0 and a margin of 30 ms. The 27 robots of the dead brain probe, the
access point's queue passes that margin, and the others probe too. The queue reaches 80-140 ms within two periods. Each margin followed the previous sample, so
a robot had up to four late chunks in a row.

The **P5 ratio** is the worst brain's late chunks over what the checker allows; above 1 is a violation. These are medians and maxima over 12 hard seeds, whose noise is about 0.2.

| Step | Hz | kB | P5 ratio | Kept |
|---|---|---|---|---|
| Before | 9.47 | 27.4 | 0.40, 1.07 | |
| Alone: no committed motion while the newest chunk awaits its start (500 bytes a request) | 9.49 | 28.1 | 0.55, 1.00 | Yes, and in all rows below the next four |
| Alone: a task's acknowledgement and its reply share an access | 9.44 | 28.0 | 0.77, 1.07 | Yes |
| Alone: held arms always at their minimum rate | 9.41 | 27.9 | 0.65, 1.12 | No: a full cell has already slowed them |
| Alone: suspect the owner 80 ms later | 9.44 | 27.6 | 0.49, 0.71 | No: it delays every failover |
| Alone: also wait for a reply that is due within 40 ms | 9.47 | 27.8 | 0.28, 0.99 | No: a later trial gained 0.1 kB |
| Always 50 ms of margin | 9.52 | 28.2 | 0.03, 0.41 | No: 30 ms more plan age and 75 ms more failover on a free link |
| The peak delay predicts a queue of 90 ms | 9.50 | 28.0 | 0.04, 0.51 | No: stalls of a real host raised the start delay from 75 to 100 ms |
| The newest sample and the mean predict it; rounds overlap until a reply is overdue | 9.46 | 28.4 | 0.29, 0.80 | The prediction |
| Rounds overlap only on a slow path, and four times the target instead of five | 9.52 | 28.0 | 0.19, 0.45 | Yes |
| The first request after an outage ignores the queue before it | 9.54 | 28.0 | 0.17, 0.38 | Yes |
| Replies to syncs wait for a chunk after an outage | 9.54 | 27.8 | Not measured | No: no less fallback |

- **Saving airtime made P5 worse.** More robots then see no queue, and meet the failure with the shortest margin.
- **A robot cannot see it coming.** The long-term mean delay was 0.8 ms before seed 301's failure, and -0.4 ms in a quarter-full cell, both with a deviation of 0.5.
- **JPEG has the same fault.** In `contended_two_streams` the prediction lowers the ratio from 0.52, 1.17 to 0.20, 0.32 on 9 seeds. With the mean it also raised the plan age of
  `camera_300` from 327 to 367 ms on seed 2, so JPEG uses the newest sample alone. The worst share of late chunks is then 0.54% on 6 seeds, against 0.95% on 9.

| Seeds 4001-4048, not used for tuning | Least | Median | Most | Limit | Seeds that miss it |
|---|---|---|---|---|---|
| Hz | 9.33 | 9.61 | 9.72 | 9.3 | None |
| kB | 26.9 | 29.0 | 29.6 | 27 | 4047 |
| ppm | 0 | 38 | 292 | 300 | None |
| Recovery, ms | 308 | 476 | 960 | 1,000 | None |

Of the seeds 3001-3048, 3031 and 3047 miss, with 404 and 424 ppm, and 3031 with 26.8 kB too. Seed 5 has 586 ppm. No seed violates a promise.

What stands in the way is the full cell above. The seeds that miss the size work for about 80% of the time, not 70%. When all 160 arms return from an outage together,
their probes, syncs and first frames take 200 ms of the cell, and the last 40% start after the 250 ms that are excused. Untried: small frames in place of the outage's probes.

## Failover against JPEG

Each round of probes waited for the previous one's reply. The figures are the mean of the runs' median failover, in milliseconds.

| Link | JPEG | Video, before | Video |
|---|---|---|---|
| `noisy_link`, 6-8 seeds of 15 s | 367-372 | 411 | 371 |
| 20 arms a cell, 6 seeds | 230 | 226 | 241 |

Overlapping rounds on the quiet link too gave 233 ms, but a P5 ratio of 0.56 in `video_cell`, and was not kept.
