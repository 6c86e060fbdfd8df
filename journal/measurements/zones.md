# Zones and autoscaling in virtual time

`fleetsim run scenarios/limits/FILE --virtual --seed N`. Each row is one run, and none violates a promise. The limits are in parentheses.
The rules were tuned on seeds 1 and 2.

| `edge_cloud` | Seed | Working arms, ppm (25) | Worst site, ppm (100) | Hz (8.8) | Workers (450) | Failover p99, ms (650) | Worst site's picks in 10 s (80%) |
|---|---|---|---|---|---|---|---|
| Commit 0bd8d777 | 21 | 19.2 | 32.8 | 8.96 | 430 | 533 | 86% |
| | 22 | 16.5 | 29.0 | 9.01 | 426 | 524 | 95% |
| | 23 | 12.8 | 25.6 | 9.01 | 429 | 526 | 85% |
| 7aa37e9a | 41 | **28.1** | 35.9 | 9.10 | 435 | 525 | 87% |
| 5606b75f, and a quick trend without noise | 51 | **25.2** | 46.2 | 9.10 | 430 | 482 | 89% |
| | 52 | **29.2** | 53.8 | 9.06 | 430 | 515 | 83% |
| 2d3b8cd6 | 61 | 23.9 | 40.1 | 9.10 | 434 | 503 | 87% |
| | 62 | 19.1 | 42.3 | 9.06 | 422 | 508 | 90% |
| | 63 | **26.5** | 33.3 | 9.07 | 428 | 505 | 85% |

| `daily_ramp` | Seed | Working arms, ppm (25) | Hz (8.7) | Workers (56) |
|---|---|---|---|---|
| Commit 8105f5bb | 11 | 2.1 | 9.65 | 52.1 |
| | 12 | 0.9 | 9.70 | 54.7 |
| | 13 | 5.0 | 9.68 | 51.6 |
| 201a7906 | 41 | 5.9 | 9.73 | 52.8 |
| | 42 | 2.7 | 9.65 | 52.0 |
| | 43 | 4.1 | 9.64 | **56.6** |
| 5606b75f, and a [quick trend without noise](../decisions/placement/autoscaling.md#the-quick-trend) | 43 | 10.9 | 9.65 | 52.1 |
| | 51 | 11.9 | 9.75 | 53.2 |
| | 52 | 21.5 | 9.57 | 52.5 |
| | 53 | 5.7 | 9.60 | 52.8 |

Its fallback is higher in the last four runs. They include a bug that paced a robot's first request after a roaming gap, which is fixed since. Whether that is the cause was not checked.

## What remains

In ppm of all arms, of which about 18.5 meet the limit for working arms.

| Run | Total | The first 2 s of the two `wan_degrade` faults | Trial moves into the faulty zone | The rest |
|---|---|---|---|---|
| `edge_cloud_10x`, seed 31 | 25.2 | 13.1 | 1.1 | 11.0 |
| `edge_cloud`, seeds 61-63 | 14.5-20.2 | 3.9-7.4 | 0.5-1.1 | 10.1-12.3 |

On seed 63, 98% of the fallback before those faults followed a roaming gap: the next chunk starts 300-450 ms after the gap, and 250 ms are excused. A robot with video probes a silent link
only every 50-150 ms. Placement has no part in that. Why the rest is higher than at commit 0bd8d777 was not traced.

The faults cost what robots lose before they leave by themselves. The leader learns of dropped large packets only from those failovers. A robot's bound on its wait for a chunk cut a 12 s excerpt with both faults
from 150-181 ppm to 37-49, on three seeds. Not built: a brain that sees most of its requests fail at once could say so in its replies to probes.

## Steps on `edge_cloud`

Other parts of the product changed between the runs, and so did the seeds. [The decision](../decisions/placement/zones.md#evacuation) has the cost of each fault.

| Step | Seed | ppm | Hz | Workers |
|---|---|---|---|---|
| JPEG frames of 6 kB | 2 | 43 | 8.90 | 463 |
| Video; evacuate a zone on the robots' path faults | 2 | 78 | 8.87 | 464 |
| Evacuate within a second; a stricter trend | 2 | 27 | 8.83 | 423 |
| Desire brains for a load of 0.82 | 11, 12 | 31, 22 | 9.01, 8.96 | 434, 429 |
| The robots' shorter failovers, and more frequent held chunks | 13 | 16 | 8.99 | 431 |
| A robot leaves a path that loses more probes than its standby's | 21-23 | 13-19 | 8.96-9.01 | 426-430 |

## Earlier steps, on seed 1

These used JPEG frames of 6 kB in place of video.

Other parts of the product changed between the runs, so a row is not the gain of its change alone.

| Step | ppm | Hz | Workers |
|---|---|---|---|
| All brains from the nearest region | 43 | 8.17 | 565 |
| Near regions share the request | 83 | 8.85 | 478 |
| A steadier forecast, and fewer false path failures | 63 | 8.91 | 456 |
| Fill to 0.8, and a smaller first replacement | 125 | 8.83 | 427 |
| Leave a zone with packet loss; desire brains for a load of 0.84, not 0.87 | 44 | 8.90 | 438 |

Filling to 0.8 put more arms on the region with 30% loss. Leaving such a zone was also measured alone, in a quarter of the fleet with only that fault
for 10 of 16 s: 430 ppm became 87, and 9.56 Hz became 9.36.

## `edge_cloud_10x`

Seed 11 at commit 8105f5bb, once: 40,000 arms, 60 sites and 590 brains at the start. It took 8,485 s of CPU time, 45 minutes on 6 threads of a busy host, and 8.5 GB.
No promise was violated, and all 899,905 picks were saved once. **It missed two of eight limits, and the limit on directory state.** That commit lacks the robot's rule
to leave a lossy path. The fallback was not traced.

| | Limit | `edge_cloud_10x` | `edge_cloud`, same commit, seed 13 |
|---|---|---|---|
| Working arms, ppm | 25 | **25.6** | 15.6 |
| Worst site, ppm | 100 | **108** | 19.7 |
| Hz | 8.8 | 9.22 | 8.99 |
| Workers | 4,500 | 4,211 | 431 |
| Failover p99, ms | 650 | 475 | 542 |
| Worst site's picks in 10 s | 80% | 82% | 86% |
| Messages a second from a brain to others: mean, maximum | Double | 249, 2,455 | 221, 2,073 |
| Brains that report to a site within 10 s: mean, maximum | Double | 54, **241** | 31, 35 |

The last two rows are from `--trace` and `benchmarks/peer_traffic.py`. The directory grows only late in the run:

| Time, s | Mean | Maximum | |
|---|---|---|---|
| Until 75 | 27-30 | 64-68 | Through the WAN outages and preemptions |
| 85 | 40 | 82 | A region has 30% loss from 82 to 92 s |
| 105 | 103 | 202 | The other drops large packets from 98 to 108 s |
| 125 | 143 | 238 | No fault |

[That is fixed](../decisions/placement/zones.md#joining). Seed 31 at the first version of that fix, before the robots' bound on their wait for a chunk, took 6,789 s of CPU time and 8.6 GB.
It had no violation, and met all limits but one: **33.2 ppm** (25), 71.5 at the worst site, 9.25 Hz, 4,203 workers, 498 ms and 84%. The mean directory was 30 over the run, and 36 in its worst 10 s;
the largest was 80. A brain sent 226 messages a second. `edge_cloud` has 30, 37 and 215-219. The run was not repeated on later commits.

| Working arms, ms | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| Uplink | 8.4 | 35 | 40 | 442 |
| Queue | 6.9 | 23 | 46 | 196 |
| Model | 72 | 100 | 114 | 188 |
| Downlink | 5.6 | 32 | 36 | 691 |
| Observation to arrival | 107 | 152 | 194 | 696 |
| Arrival to start | 21 | 32 | 42 | 319 |
| Power-on to the first chunk, all arms | 563 | 876 | 954 | 1,554 |
| WAN lost to the next owner's first chunk, all arms | 312 | 376 | 479 | 846 |

Up to the 99th percentile, these are about those of `edge_cloud`. The model takes two thirds of a chunk's time.

## 10,000 joins

`benchmarks/join_churn.py`, once, on a host with twice as many runnable threads as cores. Real processes join 40 at a time, and half of them are killed. The leader listed all 40
after 0.3-0.5 s (median). Each sample was taken 15 s after the last brain had gone.

| Joins | 2,000 | 4,000 | 6,000 | 8,000 | 10,000 |
|---|---|---|---|---|---|
| The leader's anonymous memory, KiB | 6,984 | 7,136 | 7,144 | 7,204 | 7,332 |

It had 97-98 descriptors, 310 lines of metrics and no joined brain in its status each time. A run of 200 joins gained 252 KiB in a minute, so this growth
does not follow the joins; its cause was not traced. Reading the code found one leak that this run cannot show: while a site had a quarantine, its leader kept an entry for each brain that had reported.

## Summary before the last fixes of 0.5.0

`fleetsim run scenarios/limits/FILE --virtual --seed N`, on three seeds that were not used for tuning. No run violates a promise.

| Scenario | Avoidable fallback of working arms, ppm | Their rate, Hz | Mean workers |
|---|---|---|---|
| `edge_cloud`: 4,000 arms with video lose a WAN and a region, and have preemptions and silent packet loss | 19, 24 and 27; its limit is 25 | 9.06-9.10 | 422-434 |
| `daily_ramp`: 800 arms through an eightfold rise | 6-22 | 9.57-9.75 | 52.5-53.2 |
| `edge_cloud_10x`: 40,000 arms at 60 sites, on one seed | 33, before the robots' faster failovers | 9.25 | 4,203 |

At ten times the size, a brain sends 5% more messages, and a site knows as many brains on average.
The journal has each run. With real processes on shared virtual machines, once each, no promise was violated:

| Scenario | Machines | Working arms, ppm | Hz | Workers | Brains' CPU time for a chunk | Largest brain |
|---|---|---|---|---|---|---|
| `edge_cloud` | 90 | 259 | 8.85 | 467 | 394 us | 77 MiB |
| `edge_cloud_10x` | 250 | 175 | 9.14 | 4,581 | 329 us | 80 MiB |

Both miss the limits on fallback and workers. Most of the fallback is of arms whose own machines stalled.
