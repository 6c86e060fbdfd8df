# A conventional design as the comparison

## Problem

We claim to cure three failures: a reconnect stampede, late chunks at 80% load, and two brains steering
one arm. That needs a baseline that is not built to lose.

## Form

Switches in the product's cores would have put a missing fence into production code. The model is
separate, and shares only the links, the batch times, the faults and the checker. It has no motion or
tasks, which none of the compared figures need.

## Finding fair settings

`benchmarks/compare_designs.py settings --seeds 1`: avoidable fallback in ppm on `peak_800`.

| Start delay | Lease timeout 300 ms | 400 ms | 800 ms |
|---|---|---|---|
| 100 ms | 158,905 | 140,748 | 141,086 |
| 150 ms | 28,823 | **148** | 327 |
| 200 ms | 28,868 | 196 | 353 |
| 300 ms | 29,475 | 899 | 1,016 |

The obvious start delay, one period, makes 24% of chunks late, and would have been an unfair baseline.
A 15 s lease gives 2,399 ppm, a free resync 126, and a resync of 16 slots 997,714.

## Wrong guesses

- **The first plot flattered us.** Both conventional variants collapsed above 150% load. Keeping each
  robot's newest request barely helped (955,000 ppm at 300%), although it bounds the queue. The cause was
  our own assumption: the resync cost. Timeouts caused resyncs, which caused more timeouts. With a free resync
  and an 800 ms lease, that variant has 4,200 ppm at 300%, against fleetbrain's 355,000. It is in the plot.
  The difference is the rate floor: with `min_rate_hz = 3`, fleetbrain has 28-99 ppm there.
- **The stampede did not hurt bystanders.** We expected it to. In `access_point_reboot` each brain gets two
  returning arms, and the bystanders' p99 ratio is 1.0.
- **Late chunks at 80% load are 0.45-0.67%, not 3%,** at the best start delay.
- **A pause alone should not make two brains steer,** because a resumed brain's answers are past their start
  time. The test therefore uses the zombie fault, whose answers are timely.

## Results of release 0.1.0

Virtual time at `56d5fd5`, as the range over seeds 1 to 3. The start delay and the timeout are the best of 12 combinations on
`peak_800` (`benchmarks/compare_designs.py settings --seeds 1`).

`benchmarks/compare_designs.py scenarios`:

| Scenario | Design | Avoidable fallback, ppm | Late chunks | Latency p99, ms | Longest recovery, ms | Violations |
|---|---|---|---|---|---|---|
| `fleet` (80% load) | fleetbrain | 0 | 0.0005-0.001% | 63 | 186-251 | 0 |
| | conventional | 55-65 | 0.45-0.67% | 142-146 | 547-640 | 0-1 |
| | set for overload | 3-6 | 0.04-0.05% | 135-136 | 372-443 | 0 |
| `access_point_reboot` | fleetbrain | 1-3 | 0.0004-0.0006% | 63 | 272-278 | 0 |
| | conventional | 128-165 | 0.38-0.54% | 141-144 | 538-643 | 0-1 |
| | set for overload | 58-73 | 0.03-0.04% | 133-134 | 445-545 | 0 |
| `paused_brain` | fleetbrain | 0 | 0.0003-0.0008% | 63 | 0 | 0 |
| | conventional | 11-27 | 0.55-0.71% | 145-147 | 905-1,060 | 3,441-4,624 |
| | set for overload | 297-348 | 0.05-0.06% | 135-136 | 1,205-1,790 | 3,444-4,620 |
| `peak_800` | fleetbrain | 0-0.6 | 0.0006-0.001% | 70 | 271-358 | 0 |
| | conventional | 121-148 | 1.5-1.9% | 154-157 | 905-1,010 | 3-27 |
| | set for overload | 181-238 | 0.09-0.12% | 139-140 | 1,190-1,740 | 0 |
| `peak_500` | fleetbrain | 0.3-0.5 | 0.0004-0.0007% | 70 | 263-380 | 0 |
| | conventional | 900-1,116 | 1.5-1.9% | 154-157 | 905-1,010 | 4-28 |
| | set for overload | 361-458 | 0.09-0.12% | 139-140 | 1,190-1,740 | 0 |

- **Late chunks at 80% load are real.** Hashing gives some brains more robots than they can serve.
- **Two brains steer one arm** during the zombie fault, and the checker reports it as P1 and P6.
- **The stampede is mild here.** 300 returning arms spread over 150 brains, so the others' p99 does not
  move in any design (a ratio of 0.98 to 1.01). The conventional arms take about twice as long to return.
  With `--resync-slots 16`, the cold start of `peak_800` never completes: each resync outlasts the lease
  timeout and starts again.

`benchmarks/compare_designs.py plot` redraws the plot, after
`scripts/install_packages.sh benchmarks/packages.txt`. It scales
`benchmarks/load_sweep.toml`: 60 brains, with one crash and one pause. Avoidable fallback, ppm:

| Load | fleetbrain | Conventional | Set for overload |
|---|---|---|---|
| 50% | 0 | 8-33 | 374-441 |
| 90% | 0 | 121-260 | 392-452 |
| 150% | 0-3 | 236,000-293,000 | 620-784 |
| 200% | 30,000-33,000 | 895,000-926,000 | 1,270-1,450 |
| 300% | 348,000-350,000 | 998,000 | 4,200 |

From 200% load, the variant set for overload has less fallback than fleetbrain's defaults. It lets every
arm's rate sink, to 3.2 Hz at 300%, whereas fleetbrain keeps `min_rate_hz = 5` and sends the rest local.
If the policy tolerates a lower rate, lower that setting: with `min_rate_hz = 3`, fleetbrain has 19-37 ppm
at 300%.

At `5f00f24` fleetbrain has the least fallback at every load, because idle arms' rates now fall before any arm is shed. The start delay and
the timeout were not searched again.
