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
