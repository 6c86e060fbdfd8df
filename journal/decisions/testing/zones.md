# Zones in the simulator

## Problem

The target fleet has an edge rack at each warehouse and autoscaled cloud regions. The simulator knew one pool at one distance, with a
fixed list of brains. Placement could not be measured on that target, and the checker could not judge it.

Options marked "not built" were rejected by argument.

## One WAN queue, many threads

A zone's link is one FIFO queue for all robots and brains. In virtual time they run on up to 290 shards in parallel, and in a real
run in many processes on many machines.

| Option | Result |
|---|---|
| A serial stage between the shards, which orders all packets | Exact, but one thread would handle every packet of `edge_cloud_10x` that leaves a zone, and real runs would need a second implementation with a relay process on the path of each chunk. Not built |
| Give each shard a fixed share of the rate | No coordination, but a shard is throttled while the link is idle. Not built |
| **Each emulator keeps a copy of the queue, and they exchange their accepted transmission time** | One class for both modes. Chosen |

The exchange happens after each window of virtual time (at most 5 ms), and with each heartbeat of a real run (at most 50 ms). It sums
integers, so the history does not depend on the thread count. Four emulators that offer twice the rate for 10 s deliver the link's
10,100 packets to within 10. The cost is that, within one exchange, a packet does not wait for those of other emulators. Real runs
therefore show less queueing below saturation than a real link would.

Messages between brains use TCP, so dropping them for `wan_loss` would test a transport that the product does not have. A loss delays
a message by 200 ms, doubling, instead. The model has no congestion window: a large snapshot fills the queue at once.

## Further brains

Ids are dense, and an event gives each one's zone. An id that encodes its zone would need no event, but every table of the checker
would become sparse (not built). Machines, ports and disks are allocated up front for a bound that follows from the scenario, so no table
grows while shards run. A process starts when its start delay has passed, because the simulated model has no warm-up.

## Where the definitions left a choice

- **Failover** ends at a higher epoch, but not at a chunk that was already in flight from a second brain of the same fault. A partition
  from other brains alone does not take an owner.
- **P4's capacity.** Counting a common zone in full for every site would promise its workers several times. Comparing the whole
  fleet's demand with the whole pool would suspend P4 for a site with a healthy home zone. So each home zone's overflow is computed
  first, and only the overflows share the common zones. A WAN's rate is no part of the test, which is the strict reading.
- **The start of a `wan_outage`** is no recovery, like that of a partition. Its cost shows in the failover keys and in avoidable fallback.
- **The pick rate's denominator** is the mean of the arrival process in that window, not the count that was drawn. At `depot`'s 250 tasks
  in a window, chance alone moves the ratio by 6%, so a limit of 0.8 is three standard deviations.
- **Video and cellular** keys parse, so that the target files stay valid, but a run refuses them. A size model for video without
  references in the protocol would report a gain that the product does not have.

## Checks

With the product unchanged, four scenarios and the five fuzzer seeds of 1 to 8 without a drain or zones kept their history hashes. A drain now records
its exit. One scenario of 24 arms with a preemption, an outage and a limited rate gave, in virtual time and with real processes: 81% and 80% of
chunks from home, a failover p99 of 600 and 565 ms, and 5.2 brains on average in both.

The first fuzzer stage added zones to seeds that have only task faults. Those treat an infeasible fault as an error, and their retry
checks need the absence of other faults, so the stage now leaves them alone.

## Baseline: the placement of 0.4.0

Virtual time, seed 1, one run each. Placement ignored zones, and brains could not join, so the regions are listed and fixed:
`edge_cloud_jpeg` and `daily_ramp` without `is_ephemeral` and `max_brains`, the latter with the 34 brains that its peak needs. The replicas were already at
home, which 0.4.0's `init` would not have done. The robots had 0.5.0's rules for lost chunks and margins.

| Figure | `edge_cloud_jpeg` | Target | `daily_ramp` | Target |
|---|---|---|---|---|
| P4 violations | **144** | 0 | 0 | 0 |
| Avoidable fallback of active arms, ppm | **19,310** | 25 | 2.3 | 25 |
| At the worst site | **22,503** | 100 | | |
| Their rate, Hz | **8.45** | 8.8 | 9.58 | 8.7 |
| Worst 10 s of picks | **0.797** | 0.8 | 0.75 | |
| Chunks from home | **0.26** | 0.5 | 0.19 | |
| Mean workers | 396 | 450 | **73.5** | 56 |
| Failover p50 / p99, ms | 450 / **1,229** | 650 | 446 / 653 | |
| Longest recovery, ms | 11,962 | | 1,268 | |

The earliest violations start at 98 s, when a region drops packets above 1,000 bytes. Those arms stayed in fallback for 8 to 12 s.
All 90,544 and 17,971 picks were saved once.
