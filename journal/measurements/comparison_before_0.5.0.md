# Comparison with a conventional design, before release 0.5.0

This was the manual's page at commit b3d2116c. "Current" and "now" mean the commit that a section names, or an earlier one than that.
[The reference](../../docs/reference/comparison.md) has the current figures.

`fleetsim run FILE --virtual --conventional --output DIR` runs a model of a conventional design on the
same links, batch times, faults and checker as fleetbrain. It is a model in `src/sim/conventional`, not
a measurement of another product. The figures on this page are those of release 0.1.0.

The plot is in the git history, as `docs/images/load_comparison.svg` of commit b3d2116c.

## The model

| | Conventional | Option |
|---|---|---|
| Placement | Rendezvous hashing over live brains | |
| Batching | First in, first out, with no refusal. One queued request per robot; a further one is dropped | `--replace-queued`: it replaces the queued one |
| Start time | A fixed 150 ms after the observation. A later chunk is dropped | `--start-delay-ms` |
| Lease | One per robot, acquired again after 400 ms of silence | `--lease-timeout-ms` |
| Resync | A new lease costs the brain 4 batch slots. This cost is an assumption | `--resync-slots` |
| Fence | None: the first timely answer to a request runs, whatever its epoch | |

The start delay and the timeout are the best of 12 combinations on `peak_800`
(`benchmarks/compare_designs.py settings --seeds 1`). The lease service never
fails and has no queue. The model has no motion or tasks, and refuses partitions, drains, robot restarts
and the faults that only virtual time has.

**Set for overload** is the same model with `--replace-queued --resync-slots 0 --lease-timeout-ms 800`.

## Results

All figures are from virtual time at the [measured commit](performance_before_0.5.0.md), as the range over seeds 1
to 3.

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
