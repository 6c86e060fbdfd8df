# One deadline for a robot without chunks

All figures are from virtual time, unless they name machines.

## Problem

About 12 fuzzer seeds in 10,000 violated P4, and [five special rules](recovery_tails.md#p4) had not lowered that. On separate machines, most of `edge_cloud`'s
avoidable fallback followed its two `wan_degrade` faults. Traces of every message of 30 such arms showed one cause: **each decision waited for a count of evidence, and nothing bounded the time for it.**

| The count | What made it slow |
|---|---|
| Five to eleven unanswered rounds before a failover | Link control put a round trip between rounds, and one reply of a dying owner reset the count |
| Three failed requests before a move | With video each takes over 200 ms, so the move came 0-80 ms before the coverage ended |
| Lost requests before a smaller size | Each step takes two round trips, and each move reset the count |
| The round trips before a probe | One old sample of 1.4 s delayed the first probe by a second, and only a probe could replace it |

## Method

A new seed rarely fails, and a failing one passes after any change of timing. So 57 schedules whose recovery had exceeded 1.6 s were each run with 16 other values of `seed`.
The rules were developed on these 912 runs, so new seeds are the test.

| Rules, cumulative | P4 violations in 912 runs | Recoveries above 1.8 s |
|---|---|---|
| None | 39 | 119 |
| After 500 ms without a reply, any standby and the minimum size | 31 | 100 |
| Timeouts wait at most 250 ms for a queue that does not show now; an expected surge delays no retry beyond 400 ms, and withholds no copy on a long route | 28 | 91 |
| The size needs no confirmed loss, and the pacing ends with the first reply | 13 | 90 |
| The deadline of the coverage, below | 11 | 75 |

The rules of one row were not separated. They replace the timeout for pending requests and the detector's own record of transfers.
The pacing after three losses stays, because a short horizon needs it sooner.

## The deadline of the coverage

760 video arms, 40% of them served by two regions; 8 s around the fault. Working arms' avoidable ppm, seeds 1-4:

| Variant | 30% loss | Packets above 1,000 bytes lost |
|---|---|---|
| P4's deadline only | 7; 12; 13; 81 | 397; 250; 142; 72 |
| Also a move when two turnarounds of coverage remain | 11; 30; 0; 9 | 13; 31; 9; 77 |
| The wait starts with the oldest request that has not arrived | 5; 0; 9; 5 | 113; 62; 84; 160 |
| **And includes a request that followed a probe's reply** | 0; 48 | 0; 152 |

In the third row the arms of one traced run moved 350 ms before their coverage ended. They then waited up to 390 ms for one of only five edge brains.
Whether the earlier move causes that was not found. `edge_cloud` itself, cut to 14 s around both faults, went from 216 to 38 ppm on seed 1 with that variant.

## Wrong guesses

- **A timer can declare the failure.** It fires in every outage, and the standby's first reply then moves the arm. The failure is declared at a probe's reply, unless that ends a silence of both brains.
- **Any 250 ms without an arrival blame the owner.** Short roaming gaps then moved arms: 0.11 owner changes for each arm of `lossy_link`, against 0.005, and 0.2 in `contended_interference`, against 0.04.
- **One unanswered request after a probe's reply suffices.** On a route of 300 ms it is still in flight: `long_wan_crash` had 0.7-1.0 changes, against 0.3. The wait is at least two turnarounds.
- **A wait that times out is a fault of the path.** A stalled policy then gave the advice to check the MTU, and could evacuate a zone. Only confirmed losses name the path.
- **The oldest request that has not arrived always starts the wait.** A chunk that was resent after a gap moved the start back to before the gap.
- **500 ms without a reply are unusual.** At 2-5 Hz, one lost request and the next one's turnaround take that long. Five seeds of the workload sweep exceeded their owner changes; seed 36 had 0.56, and now has 0.
  A second request now gets its own time. This came after every figure in this file.
- **A transfer in progress excuses the owner.** A path with a small MTU passes each request's last fragment, so the brain keeps asking for the rest. It excuses only an owner whose probes wait too.
- **The longest pacing costs nothing.** Kept until the fallback ended, it added 250 ms to each request, and one schedule went from 2 to 8 violations in 16.

## A late chunk in fallback

`noisy_link` had 31 and 48 ppm on seed 501, at two commits. Most of it followed scene changes whose first chunk was 1-3 ms late. The request in flight continued that chunk, so its chunk was dropped too.
With spare airtime, a late chunk now causes a request at once. 200 arms with 10 ms of jitter and a scene change every 2 s, seeds 1-3: 146, 154 and 132 ppm, against 156, 350 and 274.
That was measured with the condition of no queue, in place of spare airtime.

## Contended cells

A full cell stalls for about 250 ms now and then, and each change of timing picks other seeds. Two intermediate versions failed a seed of CI that way.

| Scenario | Before | After |
|---|---|---|
| `contended_two_streams`, seeds 1-32, violations of P5 | 1 (seed 26) | 1 (seed 2). It passes with [the margin for a forming queue](video_cell.md) |
| `contended_cameras` | Not measured | 1 of the seeds 6-25 misses a limit at 5606b75f. Seed 1 then missed two, until the wait no longer reached back across a gap |

In the first, the robots stood at 20-50 ms of queue for 2 s, at levels at which nothing falls. A proportional term that skips those levels did not help:
9.14 Hz against 9.38 on seeds 1-12, and also one violation.

`camera_300` misses its bystander ratio of 1.2 by up to 0.035. During the outage, the other access point's arms take over the tasks and send 40% more requests, and they still do in the 2 s after it.

## One path that recovers

If all of an arm's paths have failed, it tries one brain after another, 2 s apart. No backoff meets 2 s for any number of brains. That needs probes of a request's size to all of them,
and a way to ask the ledger for one brain. Neither was built.

## Cold start and failover of `busy_fleet`

Both limits apply to the last of many arms, and a roaming gap decides them. Its length is exponential, with a mean of 120 ms.

- **Cold start.** After its gap, an arm waited up to 225 ms for the next boot call, and then 113 ms for the boot, a probe, a chunk and its start. Calls now follow each other after 100 ms at first.
  Of seeds 401-424, 14 meet 800 ms, against 10. On three seeds the last arm is as late as before, at 1,103-1,316 ms.
  Boots without any spread would pass about nine seeds in ten, by calculation, but 300 arms need that time on one contended cell. A first request without an observation would skip the policy's check of the input.
- **Failover, seed 301: 546 ms.** No brain answered the arm for 330 ms after its owner had paused. It moved 65 ms after the first reply, and the chunk started 123 ms later.

## Results

No experiment had used these seeds. 501-503 preceded the last three fixes. A miss is bold.

| Scenario | Seeds 501-503 | 601-603 | Limit |
|---|---|---|---|
| `busy_fleet`: working arms' ppm | **11.2**; 7.3; 2.1 | **13.2**; 4.2; 1.0 | 10 |
| Failover p99, ms | 346; 366; 366 | 325; 379; 330 | 400 |
| Cold start, ms | **1,038**; 624; **817** | 621; 705; 756 | 800 |
| Longest recovery, ms | 481; 369; **513** | **519**; 334; 326 | 500 |
| `noisy_link`: working arms' ppm | **31**; 0; 4.8 | 1.8; 2.9; 18.5 | 25 |
| `two_racks`: working arms' ppm | 0; 9.2; 11.2 | 6.4; 3.8; 0 | 25 |
| Failover p99, ms | 518; 538; 542 | 526; 497; 549 | 650 |

The last arm of seed 501 had no link until 896 ms. The other misses of `busy_fleet` were not traced.

## On machines

| Finding at b8ca1118 | Cause |
|---|---|
| 85 arms of one machine fell back together, 60% of that seed's avoidable ticks | The machine ran no tick for 105-110 ms. Above 100 ms the runtime voids its chunks, by design |
| A failover's p99 of 579-904 ms | The histories of those arms were not read. Emulated stalls of the path gave 518-715 ms: noise keeps some links at risk. A held arm then requests every 300-400 ms, waits 120 ms for the reply, and 250 ms after one lost probe. [Faster probes](recovery_tails.md#what-failed) harmed contended cells |
