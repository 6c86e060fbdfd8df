# Baseline

Commit `bf4cfdafb3f11f2aa2d7364ae26bc3db0ab28770`, "Baseline: the main job runs end to end". It
already has most mechanisms of the design, untuned, so it is a strong baseline.

## The acceptance runs

Real processes, seed 1, at `f73d0e0`, a few commits before the mark, on a 32-core host shared with
other work (load average 61).

| | `small` | `fleet` |
|---|---|---|
| Exit status | 0 | 1 |
| Violations | 0 | 0 |
| Avoidable fallback, ppm | 31 | 40 |
| Latency p50 / p99, ms | 32 / 45 | 44 / 66 |
| Plan age p99, ms | 276 | 224 |
| Chunk rate, Hz | 9.83 | 9.84 |
| Owner changes per robot | 0.26 | 0.29 (limit 0.05) |
| Picks physical / saved | 181 / 181 | 9,960 / 9,960 |
| Brain CPU per chunk, us | 366 | 251 |
| Brain RSS, MiB | 21 | 30 |
| Late ticks | 0.05% | 0.41% |

Nearly all of the fallback was a checker error: one tick per scene change was classified by its
nominal time instead of its clock reading. The same `fleet` history rechecks at 0.2 ppm.

## `peak_500` on a quiet host

Real processes, 32 cores (AMD EPYC), seeds 1 to 3, alternating with `8c1db96`.

| | Baseline | `8c1db96` |
|---|---|---|
| Exit status | 0, 1, 0 | 0, 0, 0 |
| Avoidable fallback, ppm | 0.64, 0.72, 0.17 | 1.17, 0.58, 0.19 |
| Latency p99, ms | 71.3, 71.5, 71.2 | 71.4, 71.3, 71.0 |
| Owner changes per robot | 0.238, 0.262, 0.242 | 0.058, 0.064, 0.053 |
| Brain CPU per chunk, us | 135, 140, 126 | 132, 125, 124 |
| Brain RSS, MiB | 31.3, 31.6, 31.5 | 31.7, 32.0, 31.8 |

The headline did not move: it was already at the floor that packet loss sets. What later work gained
is in `placement.md` (handovers) and `scheduling.md` (other policies, double failures).

## Known misses at the baseline, in virtual time

`fleet` (0.155 owner changes), `ledger_faults` (recovery 2,149 ms), and six of the ten further
scenarios.
