# Telling jitter from congestion

## Problem

With 10 ms of jitter and unlimited airtime, a tenth of the frames were under 7.2 kB of 20. On separate machines they were under 11 kB.
Percentiles of the robots' samples showed why: a threshold on a noisy mean stopped the slow start, and each stop cost about 7 s.
Some robots were stopped even at 2 ms of jitter, and then also probed slowly after a failure.

## A signal that separates them

A queue delays all packets of a request together. Jitter moves its last packet far more than its first, which is the earliest of many.
The packet jitter is the mean change of the last packet's transit time, less that of the first.

| Scenario | Jitter, p50, ms | Packet jitter, p10 / p50 / p90, ms |
|---|---|---|
| A third of `noisy_link` | 8.7 | 4.6 / 7.3 / 9.5 |
| `saturated_access_point` | 6.8 | 0 / 0.7 / 2.4 |
| `contended_cameras` | 2.7 | 0.6 / 1.0 / 1.6 |
| `contended_two_streams` | 2.3 | 0.8 / 1.2 / 1.9 |

## Single changes

Virtual time. A third of `noisy_link` and of `two_racks`, seed 1: frame at p10 in kB, and working arms' avoidable ppm.

| Change, cumulative | `noisy_link` | `two_racks` |
|---|---|---|
| None | 7.9; 169 | 15.2; 137 |
| Packet jitter raises the target | 13.0; 58 | 15.2; 22 |
| The recovery crosses the unit in which nothing falls faster, and large requests recover at 0.32, not 0.28 | 20; 0 | 20; 0 |

**That made the contended cells worse,** so commit 1cf4112a's steeper target and proportional recovery were ported too.
Means of seeds 1-3: avoidable ppm, and working arms' Hz.

| Variant | `cameras_hold` | `wave` | `interference` | `two_streams` |
|---|---|---|---|---|
| Before | 139; 9.32 | 2,363; 5.01 | 525; 6.10 | 6,051; 9.20 |
| The changes above | 199; 8.97 | 4,237; 4.92 | 2,247; 5.88 | 7,264; 8.98 |
| Packet jitter above 2.5 ms only, the steeper target, the proportional recovery | 109; 9.68 | 164; 5.14 | 215; 6.32 | 5,813; 9.28 |
| **And the faster recovery** | 91; 9.70 | 210; 5.28 | 366; 6.40 | 6,004; 9.35 |
| And a delay before the first probe, a proportional gain of 3, no ramp for a new task | 95; 9.68 | 451; 5.24 | 425; 6.55 | 6,040; 9.31 |

These four were added together, on seeds 1-2:

| Change | Effect |
|---|---|
| The boot delay reaches 800 ms at a minimum size of 12 kB, not 3.5 kB | Cold start with 5 kB: 1,150 to 720-750 ms |
| A held request is overdue after 1.5 round trips, not after a batch; an active arm with size left probes every 75 ms | `two_racks`: longest recovery 701 to 449 ms. `camera_300`: working arms 692 to 309 ppm |
| A sample rises by at most three targets above its predecessors | With a 40 ms pause in every twentieth reply, a unit test reaches the full size in 13 s. Virtual time has no such pauses |

`saturated_access_point` then missed its 100 ppm on one or two of five seeds, at the ends of roaming gaps. An active arm now probes every 100 ms in the first
750 ms of a silence: 0-104 ppm became 0-24.

## Too close to a stall

Two or three seeds had hidden how often a contended cell stalls. Means of avoidable ppm, with the runs that missed a limit:

| Variant, cumulative | Seeds | `contended_cameras` | `contended_interference` |
|---|---|---|---|
| Those probes on every link; a standby's delay never counts as a queue | 5 | 207 (0) | 23,649 (3) |
| The probes only without peaks of delay; a standby's delay counts on a busy link | 5 | 1,210 (2) | 1,955 (1) |
| Outliers count in full after a queue has shown; probes every 75 ms only before an arm yields size | 7 | 579 (1) | 304 (0) |
| **The target doubles 2.3 times, not 3** | 7 | 204 (0), at 7.6 Hz against 7.9 | 365 (0), at 6.1 Hz against 6.3 |

## Results

Seeds 11-13, full size, virtual time.

| Scenario | Frame at p10, kB | Working arms' ppm | Failover p99, ms | Cold start, ms |
|---|---|---|---|---|
| `noisy_link` | 20 | 5-14 | 677-806 | 741-834 |
| `two_racks` | 20 | 12-31 | 706-996 | 711-818 |

On seed 11, `busy_fleet` has 38 ppm (working arms 4), 20 kB, a plan age of 265 ms, a failover p99 of 545 ms and a cold start of 1,136 ms.

The last arms of `two_racks` are idle ones that lose both brains while still in their slow start, and so probe every 250-400 ms. Probes every 100 ms after
8 s without a peak of delay cut the longest recovery from 1,141-1,443 to 1,006-1,142 ms, but not the failover's p99 (754-849), and
`contended_two_streams` missed its rate on one seed. They were not kept. A held arm also needs up to its period of 400 ms to notice any failure.

## Timing rules of 1cf4112a

Means of seeds 1-8, avoidable ppm.

| Rule | `slow_call` | `jittery_accelerator_working` | Kept |
|---|---|---|---|
| None | 1,356 | 280 | |
| No extra request for a permit at short coverage | 1,356 | 149 | Yes |
| A retry after a resent chunk | 1,468 | 459 | No |
| Faster probes of a slow policy's arms in an outage | 1,387 | 280 | No |

The ledger's silence in a later boot no longer counts as an outage; it was not measured alone. The margin of nine jitters was not ported, because 0.4.0
adds one jitter on a lossy link instead. Nor were the continuous early probes and the bounds of 1 s on a stall, which
[had to be undone](../../bugs/0.4.0/bug_slow_recovery_on_long_routes.md) once. [The budget for probes](../../open/limit_collapsed_cells.md) is open.

## Stalls of a host

On separate machines, the quarter of the arms with the most late ticks sent 10 kB of 20 at p10. `benchmarks/wifi/measure_host_stalls.py` reproduces that with stalls of
8-60 ms. Each cell is the frame at p10 in kB, from one run.

| Stalls of | Before | The emulator corrected | Own stalls discounted | Both |
|---|---|---|---|---|
| The robots' real processes, 2 a second | 10.0 | 12.3 | 11.3; 13.9 | **20.0** |
| The robots, virtual time, 5 a second | 8.1 | | | |
| The same, 10 a second | 5.0 | | 20.0 | |
| The brains, virtual time, 2 to 10 a second | 20.0 | | | |
| The path, virtual time, 2, 5 and 10 a second | 20.0; 15.5; 9.5 | | 9.5 at 10 | |

- **The robot's own stalls** show as gaps between its ticks. Kernel timestamps would miss a stalled virtual machine. A sample that overlaps a gap counts as the value nearest to the mean that the
  gap leaves possible, so a longer queue still shows.
- **The link emulator** dated packets that it read after a stall to the stall's middle, so some skipped their delay. One such reply lowered the base delay by 3 ms for 30 s.
  Virtual time does not have this fault, which is why it needed more stalls.
- **A brain's stall** is part of its hold time, because it reads kernel timestamps.
- **The median of three samples** gave 20 kB with 10 stalls of the path a second, but [cost contended cells their limits](recovery_tails.md#what-failed).

The [next run on machines](../../measurements/busy_fleet.md#commit-8105f5bb) showed a second kind: a path that adds 1-3 ms to most packets. The delay of the first 3 s, which a robot measures near its
minimum demand, no longer slows the recovery. A temporary patch stalled the virtual path for 5 ms in a share of the time, and for 30 ms in a tenth of that share. Seeds 1 and 2:

| Noise floor | p10, kB, at a share of 30% | At 60% | `contended_cameras`, mean of 4 seeds |
|---|---|---|---|
| None | 14.4; 12.4 | 8.2; 7.0 | 120 ppm, 8.04 Hz |
| The mean while the size is at its minimum | 20; 20 | 10.5; 8.9 | 225 ppm, 7.75 Hz: it includes the cell's own queue |
| The mean of the first 3 s | 15.2; 20 | 9.4; 11.1 | 161 ppm, 8.04 Hz |

That still stalled a cell on one of five seeds each of `contended_cameras` and `contended_interference` (2,190 and 11,477 ppm). **The floor now applies only once the size
rises.** On seeds 1-8 they then have 71-252 and 160-464 ppm, against 41-282 and 118-421 without any floor. Robots with a fixed size get no floor: with one, `contended_reboot`
had 1,443-4,253 ppm against 1,031-1,156. The frames with emulated noise are then 17.6 and 18.2 kB at a share of 30%.
