# Link control

All figures are from virtual time. The scheduler and the session changed during this work, so only figures within one row
compare. [shaped_link.md](shaped_link.md) has runs through the kernel, and [contention_model.md](contention_model.md) the cell.

## Problem

The [first controller](#the-controller-of-020) was built on one FIFO queue. In the contention model, 300 arms never
finished their boot: all five `contended_` scenarios had 91-99.8% fallback, because boot calls and probes alone kept the cell
collapsed. It also measured only the uplink, where a cell shows almost nothing.

## The signal

Fixed loads in the cell: 75 active and 225 idle arms, 12 kB, no path jitter. Means in ms.

| Active rate | Uplink delay | Downlink delay | Change of the uplink delay between requests |
|---|---|---|---|
| 4 Hz | 0.8 | 0.8 | 0.7 |
| 7 Hz | 1.4 | 3.2 | 1.4 |
| 8 Hz | 1.8 | 7.9 | 1.9 |
| 9 Hz | 2.5 | 63 | 3.0 |
| 4 Hz, with 8 ms of path jitter | 1.5 | 8.8 | 6.7 |

Samples of a stable queue 100 ms apart are as independent as jitter, so no statistic of the round trip tells the two apart.
The uplink does: path jitter shows in both directions, and contention mainly in one. On a FIFO link this also accepts a
fluctuating queue, and reacts only to a standing one.

## What was tried

A throw-away closed-loop model with 33 workloads and a random search gave the first values. It chose 7.9 Hz with no fallback,
and the same values had over 100,000 ppm in `fleetsim`: the model lacked boots, seed probes and retries, which cause the collapses.
Below, "cameras" is `contended_cameras`, shortened to 25 s where a row has several seeds. Rows with several changes were not separated.

| Step | Before | After |
|---|---|---|
| The failover detector reads the probe interval at each round. It was read only at a request | Cameras: 324,000 ppm, 8,000 probes a second | 2,100 ppm; another seed 82,000 |
| The second probe round waits 250 ms on a busy link, not 30 | Cameras: 117 and 16,219 ppm | 105-212 |
| Start margin from the peak delay, retries no faster than the period, slower probes | `interference`: 14,700-18,000 ppm | 1,900-7,600 |
| A retry that the link refuses is postponed, not dropped | `cameras_hold`: 1,600-3,600 ppm | 123-527 on five seeds, 5,823 on one |
| Boot calls count as probes, so seeds are not probed every 150 ms | `wave`: cold start 2.7 s | 1.2-1.4 s |
| Boots spread over 1 s | Cameras at MCS 4: cold start 8.2 s | 1.8 s |
| Large requests wait for a prompt probe after an outage | Cameras at MCS 3, beyond its minimum demand: 96% fallback | 42% |
| A margin of 80 ms, not 30, after an outage of a link with spare airtime | `access_point_recovery`: 898 ppm | 13 |
| A third copy from 7.5% loss, not 16%; slow start ignores samples until the jitter is known | `lossy_link`: about 9,000 ppm | 300-600 |
| Shed robots do not retry; pacing and repair are not jitter | 600% load: 91% fallback | 31% |

Not kept:

| Option | Result |
|---|---|
| Follow the leader's mean level, as 0.2.0 does | Equal shares (`cameras_hold` 9.9 Hz against 8.5-9.5), but no fewer collapses: cameras 574-2,875 ppm against 105-212 |
| Add the jitter of a request's first packet to the signal | `two_streams`: 10,300-14,700 ppm against 12,800-19,300. A FIFO link at 70% load has the same jitter |
| A proportional term on the logarithm of the delay | No consistent gain on five scenarios with four seeds |
| Step back when slow start ends | `two_streams`: 8.4-9.0 Hz, against 8.7-9.3 without it and with a late start of idle chunks |
| Syncs inside requests | Not built: a small request would need three packets. Back-to-back packets share an access too |

The units of the level in which nothing falls, and the slow rate at the start of a task, were not ablated.

## Wrong guesses

- **The delay warns of a collapse.** Without RTS/CTS the cell is bistable: at 1,050 requests a second it went from 4 ms
  to a stall within 100 ms. A lower target only makes that rarer, so the work went into making a stall cheap.
- **Redundancy is not needed at 0.5% loss.** Without it `slow_call` rose from 2,500 to 6,700 ppm, because no retry fits.
  Copies now depend on what a loss costs. They must be off after an outage: `access_point_recovery` had 5,848 ppm against 4.
- **250 ms of silence is an outage.** It is one round trip in `long_wan_crash`, whose arms fell to 6.7 Hz.
- **A refused request can wait for the next period.** It caused P4 violations at low rates. A gate whose samples did not
  expire left robots without requests for 30 s.
- **Slow boots cost nothing.** Spreading and slowing every robot's boot made about 1% of the fuzzer's seeds violate P4.

## Diverging levels

The best variant of this section is in the product, together with [a budget for control traffic](#a-budget-for-control-traffic). The baseline is `ca7e064`.

The levels of one access point drift apart: from 3.6 to 8.6 in `contended_wave` (5th to 95th percentile), so idle arms are shed
while others send 22 kB at 10 Hz. A threshold on a noisy mean ends each robot's recovery, so some stop at once and others fall
by four units. The target grows too little with the level to pull them back, and not at all above the minimum demand.

Four to eight seeds a row. Rows build on the first change, and were not otherwise separated.

| Change | Result |
|---|---|
| Baseline | `wave`: 234-4,368 ppm. `cameras`: 159-597 ppm. `two_streams`: 8.87-9.31 Hz |
| The target doubles twice up to the minimum demand, and further beyond it; integral gain 0.1 | `wave`: 160-331 ppm. `cameras` stalls on 1 of 4 seeds |
| Gain 0.25 | `two_streams`: 8.52-8.98 Hz. `cameras` stalls on 2 of 4 |
| Gain 0.05, with the doublings cubic in the level | `cameras`: 171-619 ppm. `two_streams`: 9.00-9.44 Hz |
| The recovery slows in proportion to the mean delay above half the target, instead of stopping | `cameras`: 177-371 ppm. `two_streams`: 8.93-9.31 Hz |
| The proportional term skips the unit in which nothing falls | `two_streams`: 8.70-9.18 Hz, and P5 on one seed |
| The recovery crosses that unit at the faster speed | `two_streams`: median 19.0 kB against 17.7 |
| The integral term ignores 2 to 14 times the target | `two_streams`: 9.07-9.44 Hz. `camera_300`: 0 of 5 pass |
| The same, only at the minimum size | `cameras`: 3 of 5 pass |
| Best: the steeper target, gain 0.05, the proportional recovery from 0.4 times the target, the faster crossing | `wave`: 222-594 ppm. `two_streams`: 9.03-9.45 Hz. `camera_300`: 3 of 5 pass. **P5** in `contended_reboot` on 1 of 5 seeds, and in 1 of 1,200 fuzzer seeds |

The suspected cause of the last P5 is that a recovering robot does not count as busy, and expects a third of the surge after
an outage. Expecting all of it at any level above 0 is the next thing to try.

Two limits leave little room to any controller:

- `two_streams`, seed 2: about 170 arms work for 4 s after the reboot, and the cell carries about 1,500 requests a second.
  By estimate, that alone bounds the mean near 9.05 Hz. The idle arms also return in step, and make the load oscillate at 2 Hz.
- `camera_300`, seed 3: in the seconds around the outage, where chunks run to their expiry, 0.97% of all active ticks have a plan
  age above 320 ms. The rest of the run adds 0.4%. So the 99th percentile follows the number of arms that work when the outage starts.

## Near the minimum demand

100 random single access points, FIFO or contended at MCS 0 to 2, at 75-100% of the minimum demand by P4's formula, each with
an outage, 3 s of 30% loss or a fall of the rate. At `ca7e064`, **20 violate P4** and 4 violate P5. One of the 20 also violates
P3, which was not traced.

Probes and ledger calls are outside link control's budget:

- In 8 cells of 200 to 560 arms at MCS 0 with requests of at most 2.4 kB, fallback is 86% or more, until the run ends. A traced one
  collapses at the power-on. Each arm then sends about 15 probes and 3 ledger calls a second for 2 requests, and almost no reply arrives.
- On FIFO links of about 1 Mbit/s, the other arms' requests pass for jitter, lost small requests do not raise the level, and
  an arm sends up to 90 probes a second.

| Change, cumulative | Runs that violate P4 | Cost |
|---|---|---|
| After an outage of a busy link, all messages share one channel access per maximum period | 19 | |
| One or two seed probes an access, not eight; probes no faster than 4 times the jitter; lost fragmented requests raise the level | 17 | |
| The same at any level above 0, and for any lost request | 13 | P4 in 3,000 fuzzer seeds: 17 against 4. `contended_reboot`: 2,695 ppm against 1,366 |

Without the boot and low levels, the fuzzer was back at 4. No variant ended the collapses at MCS 0: the arms still sent over
10 probes a second. They probably need one byte budget for all of a robot's messages.

## A budget for control traffic

A new set of 100 random access points, with more large cells: 6 to 420 arms, 256 B to 30 kB, horizons of 0.6 to 1.5 s, at 75-100% of
the minimum demand with 27% of the arms working. 55% are cells at MCS 0 to 2, and the rest FIFO links with queues of 20 ms to 1 s. Each has
a 3 s outage, 30% loss or lower rate, and 8 s after it. The generator was not kept; `slow_cell_power_on` and `overflowing_queue` are of its kind.

| Commit | P4 | Fallback until the end | P5 | P3 | Mean fallback |
|---|---|---|---|---|---|
| `cfee6e0` | 47 | 34 | 8 | 1 | 42% |
| `ebfd725` | 18 | 3 | 25 | 0 | 17% |

P5 rose, presumably because a cell that stays collapsed delivers too few chunks to be checked. The P3 was a placed item whose outcome could not pass the
collapsed link before the final read.

Counts of each message type and percentiles of the robots' estimates, by second, showed these causes:

- In the first 250 ms of a stall each arm sent up to 70 probes a second, which turned a short queue into a collapse. Each probe also made the owner resend its chunk.
- A silent arm used about five channel accesses a second, for probes, seeds, ledger calls and requests. A cell of 400 drains only below about three.
- The base delay absorbed a full queue within 2 s: the first sample met the power-on's queue, and each failover added a part of it.
- A full queue passed for up to 83 ms of jitter, which became the target. Levels fell to their minimum at 80% loss.
- Its losses prompted copies.

The first 70 access points, cumulative. Rows with several changes were not separated, and the scheduler and the session changed meanwhile.

| Change | P4 | P5 | Mean fallback |
|---|---|---|---|
| The steeper target; a standing queue raises the level, and slows probes and calls | 31 | 12 | 34% |
| A probe with the first boot call, for the base delay; a silent busy link gets no requests; fewer seeds a round | 34 | 19 | 26% |
| Two long round trips suffice to slow probes to 600 ms; all calls are limited; boots are spread | 18 | 20 | 19% |
| No resend on a full link; shed robots retry; calls that are not urgent wait after an outage | 19 | 14 | 17% |
| Small requests start at the minimum idle rate and recover at half the speed; no early probes behind a queue | 14 | 17 | 16% |
| Any steady delay becomes the base delay after a stall or at the shedding level | 26 | 14 | 24% |
| Only below half the horizon, and without losses; shedding ends with the disturbance | 16 | 13 | 17% |
| The old start again, for `load_waves` | 16 | 16 | 19% |

| Single change | Without | With |
|---|---|---|
| Small requests stall above half a horizon of delay | One 1 s queue: 82% fallback | 48% |
| Rounds 300 ms apart behind a short queue, not 600 | `overflowing_queue`: 5 of 10 seeds pass | 15 of 15 |
| No copies once the robot has yielded to a queue | The same: 66,000-92,000 ppm | 54,000-63,000 |
| A target of 1.5 times the jitter for idle camera arms | Goodput at 100% load: 79.9% | 84.7-87.6% |
| The repair of a large request counts as a loss, and a stall at the power-on renews no base delay | Goodput at 600%: 68.6% | 85.7-90.4% |
| A limited rate starts halfway to its minimum, not at it | `two_streams`: 8.98-9.30 Hz | 9.10-9.33. Without any ramp, `wave` falls to 4.1 Hz |
| Idle chunks start late | `two_streams`: P5 on 2 of 4 seeds | None |
| Probes stay frequent in a short outage at a low level | `access_point_recovery`: 279-2,510 ppm | 142-465 |

Not kept:

| Option | Result |
|---|---|
| The slower start of small requests | `overflowing_queue` had half the fallback, and no cell stayed collapsed in some builds. `load_waves` fell from 9.06 to 8.89 Hz, and a robot cannot tell a site's power-on from its own |
| The slow start for observations of 0.6 to 1.2 kB too | No gain in 17 access points |
| Probe intervals that double from the first silence | `slow_call` lost 300 ppm |
| That target of 1.5 times the jitter at every level | `camera_300`: 2 of 5 pass |
| A second level step after a long outage | `two_streams`: 8.82-9.31 Hz against 8.98-9.30 |
| Crossing the unit in which nothing falls at 3 a second, with less period jitter | `cameras` stalls on 2 of 4 seeds |
| A target of 3 ms; gain 0.08; a recovery that slows later | `two_streams`: no gain beyond the noise |
| Retries of shed large requests on a saturated link | Goodput at 600%: 77% |
| No copies on any busy link | `lossy_link`: 8,600-17,800 ppm. An arm without copies measures more jitter and loss, and never recovers |

Costs, against `cfee6e0`:

- `contended_reboot` has about 3,000 ppm instead of 1,300-1,900, because its arms return by probes.
- A sudden fall from 200 to 50 Mbit/s costs an arm 200-560 ms instead of 70-245, against a target of 250. Nearly all of it is in the first 2 s.
  Probes 310 ms apart did not help. The higher utilization before the fall is the untested suspect.
- A first request comes up to 0.5 s later.

Still out of reach:

- **`two_streams` at 9 Hz.** After the reboot up to 170 arms work, and the cell carries 1,570 requests a second: they get 7.7 Hz for 5 s, and 9.7 Hz otherwise.
  Syncs and probes that share no access take about 4% of the airtime. Seeds 11 to 13 give 9.04-9.45 Hz.
- **`camera_300` below 350 ms.** On seed 2 the outage alone puts 0.82% of the active ticks above 340 ms, and roaming gaps and the crash 0.38%.
  A smaller margin after an outage and earlier probes for working arms were meant to cut the second part. Seeds 11 to 13 give 310-326 ms.
- **`camera` below 25 ppm.** One roaming gap during the slow start costs up to 19 ppm. Seeds 1 to 5 pass, and seed 11 has 38. Its plan age is 246-249 ms.
- **P5 at a power-on.** `slow_cell_power_on` has 240 arms. With 300, two thirds of the minimum demand, 1 to 3 of 5 seeds violated it: the delay
  rose from 1 to 20 ms in 0.5 s, and the cell stalled 0.3 s later. An idle arm has about two samples in that time.

## Why the simulator missed the oscillation behind a deep queue

A simulated camera always fills its budget. A real one stays far below a large budget at its highest JPEG quality, so the
budget grew with no feedback, until raw frames fitted it and the traffic rose twelvefold in one step. The budget is now bounded by the
measured rate. This is read from the code. The reported oscillation with plain frames was not reproduced.

## The controller of 0.2.0

Commit b14f337 has it. A 300 Mbit/s access point carried 49 arms with 64 KiB frames and then collapsed: its full queue dropped a fragment
of nearly every request. Before, `camera_300` had 99.7% fallback, `saturated_access_point` 68% and `lossy_link`
115,000 ppm, and `access_point_recovery` stayed congested after its outage.

These are single runs, on seed 1 unless stated.

### Two designs

**Alone.** Each robot runs a PI controller from the queueing delay to a congestion level, which sets its rate and
size. Fairness comes from a target delay that rises with the level.

**With the leader.** In addition, the leader returns the mean level of each label with every sync, and robots move
halfway to it. Equal levels are equal shares, so this divides the airtime without knowing the link's rate, which
changes with interference. A leader that hands out byte rates was not built.

Commit 2ac6b93 has both: remove the call of `follow_mean_level` for the first. Measured shortly before that commit:

| Scenario | Alone | With the leader |
|---|---|---|
| `saturated_access_point`: ppm; active plan age | 5,485; 551 ms | 5; 477 ms |
| `camera_300`: ppm; 10th percentile of the size | 18,248; 12.9 kB | 6,653; 21.5 kB |
| `access_point_recovery`: ppm | 12,966 | 12,778 |
| Goodput in `saturated_access_point` | 97% | 99% |

Alone is stable and fills the link, but a power-on into overload spreads the levels by 0.8, and that spread halves
only every 15 s. Faster convergence needs a longer queue. With the leader it is 0.07 after 5 s. The leader's part
stays, as a bounded correction: a robot that finds no queue does not yield to it, so a wrong label costs it nothing.

### What was tried

| Step | Before | After |
|---|---|---|
| A fifth of the integral gain. The saturated signal oscillated with a period of 3.3 s | `saturated_access_point`: 74% goodput | 94% |
| The robot paces itself; the brain's schedule is one period old | The same: 29,082 ppm | 15,649 |
| Slower probes in a queue, and a stronger response to long delays and losses | `access_point_recovery`: 267,000 ppm, 5,000 probe replies a second | 16,276 |
| After an outage: a longer start delay, slower probes, less idle demand | The same: 7,563 ppm | 465 |
| Jitter from reversals, confirmation by a second sample, a third copy | `lossy_link`: 30,264 ppm | 545 |
| Idle arms too send and receive a second copy after any loss | `wide_batch`: plan age 255 ms (258 with copies of requests only) | 229 ms, for twice the bytes |
| The target delay falls with the image size | `camera_300`: plan age 359 ms, 92% goodput | 343 ms, 88% |
| The first request no longer discards the first probe's base delay | 600% load: 58% goodput | 92% |

Rows with several changes were not separated. Slow start, the parity rule and the activation rule were not ablated.

### Wrong guesses

- **A base delay that creeps up**, against clock drift and route changes, hid a standing queue of 30 ms. Drift is
  now bounded by the round trip, which does not drift, and a longer path is accepted only after the robot has yielded.
- **Robots that start behind a full queue cannot know the base delay**, we concluded at 600% load, and built three
  ways to guess it: 35% to 87% goodput, and unfair. They did know it, from their first probe. The bound against
  drift discarded it at the first request. The rules on overflow and on lost probes date from this guess, and may
  now be unnecessary.
- **No requests during an outage** left 7,563 ppm: the first replies to probes released all robots at once.
  Periodic requests are already spread evenly.
- **Every fragmented request is large.** The first of 3 packets still has jitter, and a brain replaces waiting
  requests in silence. The fuzzer found such robots shed on unlimited links.
- **A period of at least the robot's own transfer time** did not help one arm on a slow link, and was dropped.

### Results at b0b5c33

| Seeds 1-5 | Result |
|---|---|
| `saturated_access_point` | All pass: 0-17 ppm, 4.8 Hz |
| `access_point_recovery` | All pass: 487-976 ppm, median latency 46-51 ms |
| `lossy_link` | All pass: 224-429 ppm |
| `camera_300` | Three pass: 9.8 Hz with 29-31 kB, 2,311-2,525 ppm. Seed 2 has a plan age of 354 ms (limit 350), and seed 4 a bystander ratio of 1.31 (limit 1.2) |

With 20 us of airtime for each packet, a full packet takes 1.6 times as long. `saturated_access_point` then no longer
fits at its minimum rate (2.9 Hz, 21,695 ppm), and `access_point_recovery` has 8,031 ppm. At 600% load with a minimum of
12 KiB, working arms keep 9.9 Hz, and their images fall from 35 to 18 kB.

The code has 20 named constants and some literal factors; the aim was 10.

### False congestion on a link with spare airtime

`camera.toml` uses half of its airtime, and missed its limit of 25 ppm with 47.5 (seed 1). A 197 ms roaming gap
lost two large requests, which the controller took for a full queue: the robot fell to 1.5 Hz, and held for 625 ms
after a scene change. After the access point's outage, robots that had once seen a queue added 108 ms to their delay.

| Rule | `camera`, ppm, seeds 1-3 | `access_point_recovery` |
|---|---|---|
| A third loss is needed while airtime is spare | 27.8, 26.9, 26.6 | Passes |
| Also: the outage margin only while the level is above 0 | 6.6, 10.0, 1.6 | 7,043 ppm at seed 1 |

The second rule is kept for fragmented requests only. With small requests, the probes and syncs of a return
multiply the traffic.

## `camera` on seeds 2 and 3

At f0aa66b they have 45 and 30 avoidable ppm, against a limit of 25. Commit ca7e064 met it on seeds 1 to 5. The limit is 400 ms
in all. On seed 2 only idle arms have such fallback, and the three longest runs of it outside the outage each follow a scene change:

| Robot | Fallback | What delayed the first chunk |
|---|---|---|
| 95 | 330 ms | The scene changed in a roaming gap, during the slow start. The next request left 136 ms after the gap's end |
| 384 | 225 ms | The reply to the scene change's request came at its start time, 121 ms later |
| 55 | 220 ms | The owner held that request for 90 ms, and then refused it |

Nothing was changed, and both seeds are expected failures. A retry at the end of a gap would help only the first.

**That diagnosis was wrong.** It counted fallback that the checker excuses, and left out the end of the outage. See the next section.

## Fewer rules, and a delay before the first probe

The baseline is `6026d1c`. A trace of each robot's messages and estimates showed these causes:

- **`camera`.** 575 of seed 2's 735 avoidable ms, and all of seed 3's, follow the end of the outage. Its level step took a robot from just above -0.5
  to just above 0. The budget for answered probe rounds then charged the unanswered ones too, and the robot waited 360 ms after the standby's reply.
- **A fall of the rate.** Three probes 30 ms apart met the same queue, which passed for a longer path: the base delay rose from 10 to 283 ms.
  Near the minimum demand it rose in steps to 570 ms at a horizon of 600 ms, because only each step was bounded.
- **`two_streams`.** Levels spread from 3.3 to 5.2, partly in the unit in which nothing falls, so some arms yielded rate while others had size left.
- **`camera_300`.** After a roaming gap above 250 ms, an arm expected the surge of a whole access point, and its chunks started after 195-256 ms instead of 130.
- **Cells near the minimum demand.** A short stall makes every reply overdue, and 1,500 to 29,000 probes a second prolong it. A robot in the slow
  start of small requests did not count as busy.

| | Baseline | Now |
|---|---|---|
| `camera`, seeds 1-5 | 2-45 ppm | 1-13 |
| `camera_300`, plan age | 326-356 ms | 314-341 |
| `two_streams` | 8.96-9.50 Hz | 9.07-9.62 |
| `rate_fall`, seeds 1-10 | Mean 428 ms, worst 1,824 | 181, 282 |
| 100 access points: P3, P4, P5 | 3, 32, 29 | 1, 26, 17 |

`benchmarks/wifi/generate_access_points.py` writes the 100 access points. They have up to 752 arms, and are harder than the earlier set, which ended at 420.

Single changes. The rows have different bases, so only figures within a row compare. A mean of `two_streams` varies by about 0.03 Hz, and a count of violations by about 2.

| Change | Without | With |
|---|---|---|
| A steady delay must last as long as itself (in the product, half as long, with the same result) | `rate_fall`: mean 428 ms, worst 1,824 | 250, 401 |
| That, and a bound on the whole round trip | P4 in 32 of 100 | 27 |
| The first probe waits 150-250 ms | P4 in 27, P5 in 30. `two_streams`: 9.30 Hz | 24, 25. 9.38 Hz |
| Any level above 0 is busy, and idle chunks of small requests start late too | P5 in 25 of 48 selected | 16 |
| Proportional gain 3, not 2 | `rate_fall`: 282 ms | 206 |
| The unused part of the level decays | `two_streams`: 9.35 Hz, worst 9.05 | 9.39, 9.18 |
| The target doubles three times, not twice | `two_streams`: 9.36 Hz | 9.40 |
| Large requests below 4 Hz expect a surge of 108 ms at each start and return | Sweep seeds 5 and 83 violate P5. Seed 5 has 0.9% late chunks, and 0.8% at the baseline | None. 0.14% |

The last rule applies by the minimum size, at which requests start. By the nominal size, the regression scenario `unanswered_boot_holds_requests`
could not apply its restore, because its backup was not complete. It exits with status 2 on 24 of 30 other seeds at the baseline too.

Not separated: probes of active arms 75 ms apart instead of 150, the smaller margin after a gap, and no level step in an outage with spare airtime.

Removed, because their ablation showed no loss:

| Rule | With | Without |
|---|---|---|
| The budget for answered probe rounds | P4 in 19 of 48, P5 in 16 | 20, 17 |
| A level step when a queue of small requests first shows | The same | 21, 16 |
| A limited rate starts lower with each task | `wave`: 4.8-5.2 Hz, 431-492 ppm | 4.9-5.5 Hz, 323-445 ppm |

Rules that their ablation confirmed:

| Rule | Without it |
|---|---|
| Large requests wait for the reply to a probe | `rate_fall`: 297 ms against 206 |
| The integral term ignores the surge | `two_streams`: longest recovery 1,488 ms against 1,245. Weak evidence |
| A period of at most 400 ms in the slow start | `one_accelerator_10`: plan age 296 ms against 270. The scheduler keeps the batch timing of the start |

Not kept:

| Option | Result |
|---|---|
| Small requests start at level 1.5, not 1 | P5 in 13 of 48 against 16, but `load_waves` has 8.98 Hz against its limit of 9 |
| Level 2, half the recovery speed, and a probe delay beyond the coverage | P4 in 24 of 100, P5 in 15. A similar variant failed 4 of 3,000 fuzzer seeds |
| Doublings quadratic in the level | `two_streams`: 0.6 kB more. `camera_300`: 371 ms on seed 2. `cameras`: twice the fallback |
| A faster fall below the target; integral gains of 0.03 and 0.1; a surge of 100 ms | `two_streams`: no gain |
| Probes 600 ms apart in a collapse; one seed a round; no copies above level 0.5; twice the overload speed | Violations within the noise |

The cost: an idle arm on a busy link notices a loss later, so `cameras` and `wave` have about twice their earlier fallback.

Still missed: cells of over 600 arms collapse during their boot calls and do not recover, because each silent arm still takes three channel
accesses a second. Smaller cells need more than 2 s to leave a stall. On seed 2 of `camera_300`, the outage alone puts 0.95% of the active ticks above 340 ms, so its margin stays small.

Merged with the other changes, these rules leave two failures in CI, where there were five:

| Failure | Finding |
|---|---|
| `task_wave_hold`, seed 1: 399 ppm against 150, and 1,975 against 100 for active arms | These rules cause it. It passes without `get_probe_delay`, or with a proportional gain of 2. That gain also passes `camera` and `camera_300` on seeds 1-5, but `two_streams` then violates P5 on seed 3, so 3 stays |
| Fuzzer seed 2726: a recovery of 2,508 ms | A brain with 150 ms batches sheds an idle arm twice, and the ledger moves it late. The changed timing only exposes that |
