# The tails of failovers, link returns and power-ons

All figures are from virtual time.

## Problem

On seeds 101-103, `busy_fleet` had a failover p99 of 639-742 ms (target 400) and a cold start of 884-1,033 ms (800). `two_racks` had 752-1,149 ms (650).
A temporary patch printed every message of every robot, and a script split each failover into its waits.

| `two_racks`, seed 101, median / maximum in ms | Arms | To the next request | To the first probe | To the move | To the chunk | To its start | Total |
|---|---|---|---|---|---|---|---|
| Held, standby alive | 80 | 203 / 423 | 43 / 150 | 77 / 113 | 13 / 135 | 16 / 172 | 361 / 710 |
| Held, both brains lost | 19 | 217 / 414 | 46 / 127 | 186 / 874 | 15 / 146 | 14 / 89 | 557 / 1,498 |
| Working, standby alive | 156 | 42 / 199 | 50 / 156 | 102 / 170 | 99 / 176 | 21 / 73 | 327 / 475 |
| Working, both brains lost | 63 | 35 / 98 | 45 / 150 | 178 / 670 | 123 / 193 | 22 / 89 | 424 / 942 |

The seven slowest arms were all among the tenth whose slow start noise had stopped. They treated the silence as a collapse of their cell: probes 250-400 ms
apart, a stall of large requests, and 90 ms more margin. No arm waited long for the ledger.

## Changes

| Wait | Rule |
|---|---|
| Probes that are slowed for a cell without any queue | They are slowed only while `may_collapse`: during the time of a slow start, after a peak, or with a mean delay over 4 s above 2 ms |
| One seed for each round, when four in a row were in the failed racks | All seeds at once, after a round trip without a reply |
| A ledger call through a standby that was known to be silent | It takes the next route |
| 30 ms between the rounds that confirm a failure | A quarter of a round trip, once only the standby replies |
| A held arm's period of 400 ms | 200 ms. It also enters an outage with 600 ms of coverage, which was about half of `busy_fleet`'s avoidable fallback |
| An idle arm's late start of 320 ms | Not after a failover |
| Probes up to 1.5 periods apart in an outage | At most one period |
| 0-200 ms before the first request, after a boot that was already spread | Only if the boots' spread is below 200 ms |
| 90 ms of margin for the first chunk | In proportion to the minimum size, from 30 to 250 ms |

| The first 9 s of `two_racks`, seed 101 | Avoidable ppm | Failover p99, ms | Longest recovery |
|---|---|---|---|
| None | 412 | 947 | 1,502 |
| Only the held period | 438 | 978 | 1,091 |
| Only the probes, the seeds, the route and the start | 4 | 649 | 753 |
| Both, with the mean delay as the criterion | 3 | 511 | 280 |

| Cold start of `busy_fleet`, ms | Seeds 101-104 |
|---|---|
| None | 1,033; 958; 884; 873 |
| Only the spread | 769; 893; 879; 758 |
| Only the margin | 958; 878; 879; 909 |

Sweep seed 83 powers on 91 arms with 39 kB on one slow cell. With the margin limited to 90 ms, 6 of 48 reruns violated P5, as 2 of 12 did before these changes; with 250 ms, 1 does.
A longer spread of the first requests did not help (2 of 12). Its cold start of about 5 s still misses its limit.

The confirming rounds and the probes in an outage were added together: the failover's p99 of a quarter of `busy_fleet` went from 414 to 362 ms on seed 101.

## What failed

| Option | Result |
|---|---|
| Fast probes for 100 ms wherever no peak of delay has shown | `contended_interference`: 261-12,954 ppm against 162-438. A cell collapses without a peak |
| No link without a mean delay counts as busy | That also lifts the limit on idle arms' periods. `contended_cameras`: 6.5-7.2 Hz against 7.5-7.9 |
| The mean delay decides during the slow start too | `contended_two_streams` overshot and violated P5 on seed 1: the mean lags by 4 s |
| A queue is forgotten when the mean falls | `contended_two_streams`, mean of 8 seeds: 6,690 ppm against 5,940. Remembering it gives 6,070 |
| The median of three samples drives the slow start | Fewer stopped arms, but `contended_cameras_hold` missed its limits on two of three seeds |
| A copy of the first chunk | At most 60 ms at a cold start. Small requests are then copied too: `access_point_recovery` had 1,617-3,125 ppm against 0-54 |
| The confirming rounds ignore link control after one prompt reply | `contended_reboot`: 2,184-4,115 ppm against 1,079-1,113 |

## Results

Seeds 201-203, which no experiment had used. The [scheduler](../brain/fresh_plans.md) changed meanwhile too.

| Scenario | Avoidable ppm | Of working arms | Failover p50, ms | p99 | Longest recovery | Cold start |
|---|---|---|---|---|---|---|
| `busy_fleet` | 2-3 (25) | 1-3 (10) | 240-251 | 320-337 (400) | 282-355 (500) | **859-1,082** (800) |
| `two_racks` | 2-6 (50) | 1-9 (25) | 310-316 | 526-549 (650) | 214-321 | 607-1,014 |

**The cold start misses its target because of roaming gaps.** It is the maximum over 4,000 arms, about 30 of which meet a gap during their boot. On the
three seeds, the last arm's gap ended at 895, 393 and 696 ms; the second also lost its first chunk. The first cannot meet 800 ms by any protocol that spreads boots.
Without gaps the cold start was 649-695 ms on seeds 101-102. Retries of a boot are 225 ms apart, because a silent cell can be a collapsed one.

Seeds 301 and 302 of `busy_fleet` later missed the failover's limit, on a newer commit; their values were not kept. Its p99 is the maximum of about 54 arms.

**Cost.** A pause of an owner for 120 ms now moves more of its arms: 1.48 owner changes for each of 30 arms in nine pauses, against 0.33. A pause of 60 ms moves none.

## A path with random loss

With 30% loss behind one WAN, robots stayed with their owner until they fell back, because each chunk that passed reset the count of failures. After the move, the first request
waited 140 ms behind the paced remains of earlier ones. 900 video arms, a sixth of their chunks from that zone, 5 s of loss; avoidable ppm on seeds 1-3:

| Variant, cumulative | ppm |
|---|---|
| None | 328; 385; 516 |
| A message to a new destination goes first (measured by discarding the remains) | 190; 154; 162 |
| **A sign test on the probes that owner and standby lose in the same rounds** | 3-62 |
| The new path does not inherit loss, pacing and margins; a full standby is accepted | 0-29. Neither gained alone, at this load or a third more, so neither was kept |

## P4

Ten fuzzer schedules that had violated P4, and three regression scenarios, were run with 12 values of `seed` each: 58 of 156 runs violated it. Six of the ten have a policer below the
nominal demand, and most others a round trip of 300 ms.

| Cause | Rule | Gain by itself |
|---|---|---|
| A boot, a probe and a request took a round trip each | The probes of the seeds measure the route, unless requests are large | 58 to 43 of 156 |
| Rounds 10 ms apart on a long route exhausted a policer | At most eight rounds are in flight | 9 to 1 of 12 on seed 6165; 58 to 54 in all |
| Lost requests below 3.5 kB lowered no size | They lower it, but shed no robot | 33 to 23 of 112 |
| Requests at the minimum size still exceeded a policer, with parity or a policy state | Half of the rate after three losses in a row | 33 to 27 of 112 |
| At a horizon of 2 s, a brain deferred the trial that shows its stall until the coverage ended | Brain and robot also respect P4's limit, unless the policy is slow | `stall_at_long_horizon`: 7 to 0 of 8 |

[The rate and the remaining causes](../../open/open_fuzzer_failures.md) are listed with the open failures.

## Seeds 301 and 302 at d153a8b1

| Virtual time | 301 | 302 | Target |
|---|---|---|---|
| `busy_fleet`: avoidable fallback, ppm | 7.3; working arms 10.5 | 4.5 | 25; 10 |
| Its failover p99, ms | 546, not traced | 367 | 400 |
| Its cold start, ms | Met | 1,029 | 800 |
| `two_racks`: working arms' ppm; failover p99, ms | 5.4; 527 | 12.3; 511 | 25; 650 |
