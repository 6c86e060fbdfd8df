# `edge_cloud` on separate machines

## The question

Does `scenarios/limits/edge_cloud.toml` hold at full size with real processes, with brains that join and leave by themselves, and where
does its time go? One 32-core host had 1.6% late ticks with a tenth of its arms. The fleet has 13 partitions of at most 400 arms, and about 60
brains at the start, so the smallest cluster with slack has 13 machines for the arms and 30 for the brains.

## The run

Seed 11 at commit 8105f5bb, once, on 43 virtual machines of 3 cores on shared hosts, joined by a user-space tunnel at MTU 1,500. It preceded the robot's rule to leave
a lossy path. The model is a timed wait, and the WAN is emulated. **It missed five of eight limits, and violated P4 once and P5 twice.** All 90,204 picks were saved once,
no other promise was violated, and brains joined and left as the autoscaler asked.

| | Limit | Machines | Virtual time, same commit, seed 13 |
|---|---|---|---|
| Avoidable fallback of working arms, ppm | 25 | **1,666** | 15.6 |
| At the worst site | 100 | **3,035** | 19.7 |
| Their rate, Hz | 8.8 | **7.72** | 8.99 |
| Worst site's picks in 10 s | 80% | **36%** | 86% |
| Failover p99, ms | 650 | **933** | 542 |
| Workers | 450 | 431 | 431 |
| Chunks from home | 50% | 69% | 65% |
| Late ticks | | 5.7% | 0 |

## Where the time goes

In ms, for working arms. The limit is an estimate for a chunk from the home zone: half of the Wi-Fi round trip with its mean jitter, and the mean batch that the run had.

| Part | p50 | p90 | p99 | Last | Virtual p50 / p99 | Limit, p50 |
|---|---|---|---|---|---|---|
| Uplink | 15 | 38 | 63 | 510 | 8.2 / 39 | 6 |
| Decoding stage | 1.6 | 7.2 | 51 | 441 | 0 / 0 | 0 |
| Queue | 8.5 | 30 | 78 | 317 | 7.4 / 48 | 0 |
| Model | 81 | 104 | 122 | 510 | 80 / 115 | 80 |
| Downlink | 12 | 35 | 60 | 652 | 5.5 / 36 | 6 |
| Observation to arrival | 124 | 180 | 258 | 685 | 108 / 192 | 92 |
| Arrival to start | 40 | 113 | 222 | 710 | 21 / 43 | 3 |

| Phase, ms | Half | 90% | 99% | Last | Virtual, half / last |
|---|---|---|---|---|---|
| Power-on to the first chunk | 625 | 942 | 1,092 | 1,487 | 557 / 1,210 |
| WAN lost to the next owner's first chunk | 461 | 667 | 949 | 1,095 | 322 / 637 |
| Owner killed to the same | 358 | 599 | 827 | 897 | 320 / 469 |
| End of a further brain's warm-up to its first chunk | 884 | 3,680 | | 6,592 | 306 / 7,303 |

The last row includes brains that no site needed yet. The largest gap to virtual time is the margin before a chunk starts, which follows the jitter that the robots measure.

| Of 3 cores, median and maximum | Steal | Idle | User | Kernel | `fleetbrain` | `fleetsim` | Mbit/s |
|---|---|---|---|---|---|---|---|
| 30 brain machines | 0.55, 1.70 | 1.56, 2.45 | 0.26, 0.50 | 0.61, 0.98 | 0.37, 0.79 | 0.03, 0.08 | 101, 229 |
| 13 arm machines | 0.22, 1.59 | 0.46, 0.89 | 0.76, 0.95 | 1.31, 1.44 | | 1.11, 1.29 | 150, 185 |

All brains together took 11.7 cores, or 416 us a chunk, and the largest had 84 MiB. The arms took 14.5 cores. The tunnel and the kernel took about as much as both.

## Why the last ones were last

Seven brain machines and one arm machine lost 1.2-1.7 cores to other tenants of their hosts. All seven had edge brains, and no idle time to spare: 0.3-1.1 cores.

| Miss | Trace |
|---|---|
| P4, 5.7 s | The arm ran on that arm machine, which had 1.4-1.9 cores of steal and 0.1 idle at the time. It skipped many ticks. Four brains in turn answered its requests after 0.4-0.8 s, each with a refusal |
| P5, twice | Both on brain 0, whose machine had 1.4 cores of steal, stalls above 50 ms in 48 of 120 s, and dropped 427 datagrams |
| Fallback | It is spread over the whole run, and not tied to the faults. Brains 0, 1, 10, 12 and 13, on three machines with 1.0-1.7 cores of steal, owned the arms of 35% of it, and are among the eight slowest |
| Picks | The largest site fell behind in one window, and caught up later. The 99th percentile of a save was 7 s. Brain 0's machine waited for ledger syncs 80% of the time. Whether that brain led the site was not traced |
| Rate | Not traced arm by arm. The worst site had 5.9 Hz |

So the run shows what stalled machines cost, and does not show whether the targets hold on quiet ones. Two things in the product add to it, and are open:

- Placement counts a brain's workers, and not its machine's stalls, so the stalled brains kept most of their arms.
- A ledger's leader on a slow disk or machine stays the leader.

The load generator added to it too. It sized its processes by the frames' bytes as JPEG, and so ran 80 processes of about 50 arms, not the 13 that the question assumes. It now counts
the bytes of video, which gives about a third as many. That gain has not been measured. A further run needs a machine for each edge brain, and twice the machines for the arms.

## The second question

Does it hold with a machine for each of the 59 first brains, and 31 for the arms? If not, which of the misses remain on the machines that do not stall? The 90 machines
of [`busy_fleet`](busy_fleet.md#the-fourth-question) are reused for it.

## Commit b8ca1118 on 90 machines

Seed 11, once. **No promise was violated, all 90,205 picks were saved once, and six of eight limits were met.** Working arms had 55 ppm (25) and 8.38 Hz (8.8); the worst site 96 ppm (100)
and 91% of its picks (80%); failovers took 623 ms at p99 (650); and 407 workers ran (450). The median machine lost 0.1 cores to its host, and 1.1% of the ticks were late.

| Miss | Trace |
|---|---|
| Rate | The site `south` sent no chunk to the cloud for 112 s, and ran at 6.2 Hz. It used the cloud as soon as its leader was killed. The cause was [in the simulator](../bugs/0.5.0/bug_relay_holds_wan_frames.md) |
| Fallback | Without a roaming gap or scene change in the 1.3 s before, all of it began within 2 s of the two `wan_degrade` faults: 643 ticks after the loss of 30%, and 622 after the limit on packet size |

## The third and fourth questions

The first miss was a fault of the simulator's relay, and the second led to a faster rule for leaving a lossy path. Does `edge_cloud` now meet its limits on the same 90 machines' sizes?

And how does `edge_cloud_10x` run with real processes: what CPU time and memory do 40,000 arms and 590 brains take, and what limits them first? Virtual time
has no sockets, threads or disks, and the fleet's 23 Gbit/s exceed any one host. Above 256 machines the tunnel delays packets to peers that have been silent, so the cluster has 251:
100 for the edge brains and 45 for the cloud's, of 5 cores; 105 of 6 cores for the arms; and one for the check. Each then carries at most about 220 Mbit/s, as in `busy_fleet`.

## Commit 5606b75f: 4,000 and 40,000 arms

Seed 11, once each. **No promise was violated in either, and all 90,202 and 899,645 picks were saved once. Each missed four of eight limits.** The machines differed between the runs, and
those of the smaller one were the noisiest so far. The rate is now met, which confirms the relay as its cause.

| | Limit | `edge_cloud`, 90 machines | `edge_cloud_10x`, 250 machines |
|---|---|---|---|
| Working arms, ppm | 25 | **259** | **175** |
| At the worst site | 100 | **646** | **1,940** |
| Their rate, Hz | 8.8 | 8.85 | 9.14 |
| Worst site's picks in 10 s | 80% | 91% | 81% |
| Failover p99, ms | 650 | **758** | **717** |
| Workers | 450; 4,500 | **467** | **4,581** |
| Chunks from home | 50% | 62% | 61% |
| Late or skipped ticks | | 5.0% | 1.0% |

The tenfold fleet's brains took 329 us of CPU time for a chunk, or about 105 cores in all, and the largest process 80 MiB. Those of `edge_cloud` at b8ca1118 took 395 us and 76 MiB.
So neither grows with the fleet. A pick was saved within 188 ms at p99, against 177.

| 40,000 arms, ms | p50 | p90 | p99 | Last | Limit, p50 |
|---|---|---|---|---|---|
| Working arms: uplink | 11 | 37 | 48 | 537 | 6 |
| Decoding stage | 1.4 | 2.6 | 11 | 351 | 0 |
| Queue | 8.0 | 26 | 50 | 232 | 0 |
| Model | 76 | 101 | 115 | 288 | 76 |
| Downlink | 9.0 | 35 | 44 | 636 | 6 |
| Observation to arrival | 118 | 170 | 213 | 698 | 88 |
| Arrival to start | 30 | 69 | 115 | 691 | 3 |
| Power-on to the first chunk | 602 | 933 | 1,160 | 1,803 | |
| WAN lost to the next owner's first chunk, 12,993 arms | 360 | 523 | 724 | 1,605 | |
| Owner preempted to the same, 1,138 arms | 350 | 512 | 680 | 732 | |
| End of a further brain's warm-up to its first chunk | 2,011 | 5,538 | 8,798 | 8,844 | |

The limit is counted as in the first run. The last row includes brains that no site needed yet.

| Cores, median and maximum | Steal | Idle | `fleetbrain` | `fleetsim` | Tunnel and kernel | Mbit/s | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| 145 brain machines of 5 | 0.39, 2.8 | 2.6, 4.0 | 0.71, 1.6 | 0.05, 0.14 | 1.1, 1.9 | 275, 422 | 13, 171 |
| 105 arm machines of 6 | 0.53, 2.6 | 2.5, 4.2 | | 1.3, 1.8 | 1.0, 2.0 | 224, 240 | 11, 112 |

The machines mostly wait, and the tunnel takes more than the product. Nothing in the product was near a limit.

**What stands in the way is mostly the arms' own machines.** This is the fallback of working arms outside 0.5 s from a scene change or roaming gap, by the quarter of the arms' late ticks:

| Quarter | 4,000 arms: ticks skipped | Fallback, ppm | 40,000 arms: ticks skipped | Fallback, ppm |
|---|---|---|---|---|
| Least late | 0.05% | 32 | 0.02% | 33 |
| Second | 0.8% | 21 | 0.04% | 30 |
| Third | 3.6% | 230 | 0.2% | 39 |
| Most late | 16% | 484 | 3.6% | 336 |

In the last row, 49% and 57% of it begins within a second of a stall of 50 ms or more in that arm's own loop. A loop that stalls for 100 ms voids its chunks by design.
**The quiet arms' 21-39 ppm is still at or above the limit,** so the stalls are not the only obstacle. The largest single second is that of the limit on packet size, with a fifth of the larger fleet's fallback.
The extra workers probably come from the new rule that a brain on a stalling machine counts for less; that was not traced.
