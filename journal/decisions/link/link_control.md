# Link control

All figures are from virtual time. The scheduler and the session changed during this work, so only figures within one row
compare. [shaped_link.md](../../measurements/shaped_link.md) has runs through the kernel, and [contention_model.md](contention_model.md) the cell.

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
