# Measuring arms per accelerator and per access point

At 90% load the avoidable fallback was below 1 ppm, so it no longer separated designs. The fleet's figures
also averaged working arms with idle ones, and could not show a scheduler that takes rate from idle arms
only. All figures here are from virtual time.

## Before: one rate for every arm

`fleetsim size scenarios/sizing/daily_fleet.toml --seeds 1-3` at `f94bfd7`, which still has the scheduler
of 0.1.0, gives **122 brains** for 4,000 arms and 900,000 picks a day. The rate decides, not the fallback.
A failing row is seed 1, and a passing row seed 3.

| Brains | Active arms, Hz | Active arms, avoidable ppm | Active plan age p99, ms | Passes |
|---|---|---|---|---|
| 75 | 5.87 | 0 | 324 | No |
| 112 | 8.82 | 0 | 244 | No |
| 121 | 9.49 | 0 | 236 | No |
| 122 | 9.55 | 0 | 234 | Yes |
| 150 | 9.78 | 0 | 209 | Yes |

At 9.4 picks of 4 s per hour an arm works 1% of the time. A run then has about 330,000 active ticks, so
the limit of 25 ppm allows 8 of them: size this scenario on several seeds.

`benchmarks/compare_capacity.py` with release 0.1.0, seed 1:

| Equal arms on one accelerator (limit: 52) | 10 | 25 | 35 | 40 | 46 | 48 | 52 |
|---|---|---|---|---|---|---|---|
| Avoidable ppm | 0 | 1,770 | 0 | 40,688 | 108,995 | 181,615 | 239,231 |
| Plan age p99, ms | 381 | 677 | 830 | 986 | 993 | 993 | 993 |

| Offered load, % of 300 Mbit/s | 50 | 100 | 125 | 150 | 200 | 300 | 600 |
|---|---|---|---|---|---|---|---|
| Goodput, % | 50 | 98 | 63 | 40 | 25 | 15 | 0.3 |

25 arms have fallback and 35 have none, so a bisection can miss a failure on the passing side of its result.
A full scan would need about 100 runs for each seed instead of 8. `size` bisects and plots every trial.

For `saturated_access_point`, `size` gives 41 arms, where the airtime allows 49. The trials with 42, 43 and
50 arms violate P5 with late chunks in the first 5 s of the warmup.

## The checker

- **Activity comes from the simulated arm**, not from the request's `activity` field. The product could
  otherwise improve its figures by calling a starved arm idle.
- **A first pass over all robots.** A task's wait joins a site's events with a robot's, and the minimum
  demand needs every arm's activity. Storing `activity` with the site's events would save the pass, but the
  export promises that a robot's events are contiguous. The pass decodes each robot shard a second time.
- **Version 1 histories** have no activity, so their reports omit those keys instead of showing zeros.
- **Unplaced items.** A run with `drain_s = 0` ends in the middle of picks, so the check needs a deadline.
  Excusing every pick that overlaps any fault would let one crash excuse 4,000 arms; only a fault of the
  arm, its access point or a brain that it used counts. On the history of `slow_call` that 0.1.0 records,
  the check finds 3 items, where the run had reported 3 tasks in doubt. It finds none in 3,000 fuzzer seeds.
- **P4 at minimum demand.** With the uniform rate, `overload_300` has 1,092 violations under this rule,
  although P4 is still suspended for 95% of its measured time. The earliest are in the warmup, when few arms
  have a task. Between 91% and 100% load with `min_rate_hz = rate_hz`, the spare tenth alone would excuse
  more than the earlier rule did, so a pool must also be above its nominal capacity.

## Other traffic on the link

`background_mbit_s` is a constant flow into the access point's queue that loses nothing. Packets that
compete at the queue's tail would lose their share whenever the arms overload the link, which rewards a
sender for causing congestion. The model has no bursts.
