# The CPU cost of chunk timings and traces

The target is 2% of a brain's CPU time. Each row is one run of `benchmarks/brain/run_benchmark.py` at 723722cf, with 10 s of `perf record -F 5000 -e cpu-clock`
on all brains, kernel time included. The host had 32 cores and a load average above 100.

| Mode | Samples | In the functions of timings and traces | With all of `ChunkRequest`'s own parsing and `Chunk`'s own serialization |
|---|---|---|---|
| `usual`: 10 brains, 270 arms | 21,818 | 1.29% | 1.95% |
| `capacity --arms 1000` | 33,610 | 0.66% | 1.29% |

The third column counts `TimingMeter`, `TimingMonitor`, the trace functions and messages, the duration codes and every call of `exp`. The fourth adds the two
messages that gained fields, as if all of their cost were new. Neither counts allocations, cache misses in other functions, the larger ledger records, or a scrape.

A comparison of 83a569c1 with its parent counts those, but its noise is far above 2%, so it neither confirms nor refutes the target. The table has microseconds of CPU
per chunk, as the median and the range of six alternating runs of 10 s on an otherwise idle 32-core virtual machine.

| Mode | Without timings | With timings |
|---|---|---|
| `usual`, brains without a replica | 78.7 (69.5-83.1) | 71.8 (63.0-95.5) |
| `usual`, brains with a replica | 212 (186-226) | 191 (171-248) |
| `capacity --arms 3000` | 45.1 (31.5-63.6) | 47.7 (44.4-63.0) |

A first attempt gave no figure, because the benchmark could not parse a metric whose label has a space. That is fixed.
