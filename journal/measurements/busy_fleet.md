# Where the time goes in `busy_fleet`

## The question for separate machines

How does `scenarios/limits/busy_fleet.toml` run at full size with real processes, and what do its slowest arms wait for?
One 32-core host could not say. Its arms send 4.5 Gbit/s in about 480,000 packets a second. Beside other work, 62% of their ticks
were late there, so the run measured the host. A virtual machine with a user-space tunnel carries a few hundred Mbit/s at MTU 1,500,
so the smallest cluster with slack has 40 machines for the arms and 50 for the brains, at about 100 Mbit/s each.

## Method

The machines have 3 cores each, on shared hosts whose speed varies by up to a factor of 2. A brain machine runs three brains of one rack.
The tunnel adds about 2 ms to a round trip. No machine was excluded and no run was repeated. The model is a timed wait.
Each machine ran [`fleetsim run`](../../docs/reference/real_runs.md#on-several-machines) and `benchmarks/machines/sample_machine.py`, and
`summarize_machines.py` gave their tables. The phases come from the exported history. Where a cell has two values, they are seeds 1 and 2.

## Release 0.4.0

**No promise was violated, and all 66,825 picks were saved once.** Seven of the eight limits that this release can report were missed.

| Figure | Separate machines | Virtual time, seed 1 | Target |
|---|---|---|---|
| Avoidable fallback, ppm | 119; 126 | 44 | 25 |
| Of working arms | 59; 70 | 7 | 10, and 25 on separate machines |
| Their rate, Hz | 9.62; 9.63 | 9.67 | 9.75 |
| Their frame at p10, kB of 20 | 11.1; 11.6 | 20 | 19 |
| Their plan age at p99, ms | 287; 286 | 267 | 230 |
| Longest recovery, ms | 690; 956 | 568 | 500 |
| Cold start, ms | 1,422; 1,388 | 1,391 | 800 |
| Late ticks | 0.44%; 0.46% | 0 | |

| Phase, ms | p50 | p90 | p99 | Last | Limit, p50 | How the limit is counted |
|---|---|---|---|---|---|---|
| Working arms: observation to arrival | 86; 85 | 126; 125 | 154; 153 | 668; 518 | 56 | A mean round trip of 18, and 38 for a batch of 2.4, the smallest with which 450 workers serve 28,000 requests a second |
| Working arms: arrival to start | 30; 30 | 45; 45 | 71; 69 | 261; 380 | 3 | Half a tick |
| Power-on to the first chunk | 649; 649 | 968; 971 | 1,083; 1,093 | 1,356; 1,338 | 65 | Two round trips, a commit of 5, and a batch of one |
| Of that: to the first grant | 435; 428 | 751; 752 | 825; 823 | 1,016; 1,057 | 23 | |
| Grant to the first request | 71; 74 | 152; 152 | 175; 175 | 331; 357 | 0 | |
| Request to its chunk | 45; 44 | 55; 55 | 86; 84 | 586; 374 | 42 | |
| Chunk to its start | 92; 93 | 96; 96 | 102; 101 | 221; 221 | 3 | |
| Link back to the first chunk, 300 arms | 212; 197 | 328; 358 | 464; 564 | 529; 652 | 106 | Half a period and one exchange |
| Owner killed to the next owner's first chunk, 26 and 27 arms | 349; 410 | 575; 715 | | 781; 797 | 162 | Half a period, an overdue reply and one exchange |
| The same for a paused owner | 323; 365 | 448; 548 | | 496; 561 | 162 | |

| Cores of 3, in the measured 40 s of seed 1 | Brain machines: p50 | p90 | Highest | Arm machines: p50 | p90 | Highest |
|---|---|---|---|---|---|---|
| The product or the arms, user code | 0.14 | 0.22 | 0.31 | 0.22 | 0.29 | 0.33 |
| Their system calls | 0.10 | 0.17 | 0.22 | 0.30 | 0.35 | 0.39 |
| The tunnel, the kernel and the sampler | 0.62 | 0.81 | 0.94 | 0.48 | 0.93 | 1.20 |
| Waiting for the disk | 0.03 | 0.07 | 0.08 | 0.28 | 0.35 | 0.44 |
| Stolen by the host | 0.14 | 0.67 | 1.33 | 0.18 | 0.64 | 0.99 |
| Idle | 1.96 | 2.22 | 2.31 | 1.45 | 1.83 | 1.97 |
| Longest stall, ms | 8 | 27 | 70 | 8 | 27 | 36 |

Seed 2's medians are within 0.1 cores of these. No socket dropped a datagram. A chunk cost the brains 427 and 442 us of CPU time.
The workers' busy time is missing: the sampler asked for the metrics without TLS, and hid the error. It now does neither.

**The machines mostly wait.** The product takes 8% of a brain machine, and the tunnel more than twice that.

| The last ones | Why |
|---|---|
| Slow chunks | More work. A brain's median latency is 68-98 ms in seed 1, and follows its working arms' chunks (correlation 0.85; 0.79), which range from 5,480 to 7,889. Its p99 does not follow its machine's steal time (-0.03; 0.10) |
| Small frames | A slower machine, but not only. The quarter of the arms with the most late ticks has 7.3 and 7.2 kB at p10. The half without one late tick still has 13.5-15.0 kB, on links without a bottleneck: the robot takes jitter for congestion |
| Cold start | Waiting for the ledger. The slowest tenth waits 770 and 779 ms for its grant, and 59 and 53 ms for its chunk. Virtual time has the same tail, so it is the protocol |
| Avoidable fallback | A fault. Of 3,814 and 4,016 ticks, at least 2,490 and 1,520 follow the return of a link. Only 384 and 336 executed ticks have no outage, roaming gap or scene change before them, and 63% of those belong to the quarter with the most late ticks |

So coordination is what to change: how congestion is told from jitter, how evenly tasks fall on brains, the margin before a chunk's start,
and the admission of boots. Less CPU time for a chunk would gain nothing here.

## The second question

The link rules, the scheduler's margins and placement have changed, and were tuned in virtual time, which has no stalls. Do full frames and the
shorter tails hold on machines that stall? The same 90 machines' sizes and the same seeds answer that, with a third seed.

## Commit 0961f618

**No promise was violated, and all 99,867 picks were saved once.** The cells are seeds 1, 2 and 3, and the phases are from each run's `time_budget.md`.
These were other machines than those of 0.4.0, and the two versions did not alternate. Seed 1 met worse stalls than any other run.

| Figure | 0.4.0 | This commit | Target |
|---|---|---|---|
| Avoidable fallback, ppm | 119; 126 | **346**; 70; 94 | 25 |
| Of working arms | 59; 70 | **274**; 24; 46 | 25 |
| Their rate, Hz | 9.62; 9.63 | 9.75; 9.78; 9.78 | 9.75 |
| Their frame at p10, kB of 20 | 11.1; 11.6 | 16.9; 17.6; 15.1 | 19 |
| Their plan age at p99, ms | 287; 286 | **343**; 271; 274 | 230 |
| Failover at p99, ms | | 773; 571; 716 | 400 |
| Longest recovery, ms | 690; 956 | 788; 578; 580 | 500 |
| Cold start, ms | 1,422; 1,388 | 985; 977; 1,149 | 800 |
| Late ticks | 0.44%; 0.46% | 1.07%; 0.54%; 0.53% | |
| Longest stall of any machine, ms | 70; 103 | 489; 66; 61 | |

| Phase, ms | p50 | p90 | p99 | Last | Limit, p50 |
|---|---|---|---|---|---|
| Working arms: observation to arrival | 90; 86; 86 | 130; 125; 126 | 161; 153; 155 | 687; 687; 671 | 56 |
| Working arms: arrival to start | 26; 26; 26 | 41; 39; 40 | 154; 63; 68 | 597; 405; 656 | 3 |
| Power-on to the first grant | 213; 214; 205 | 355; 362; 368 | 470; 441; 455 | 583; 585; 625 | 23 |
| Power-on to the first chunk | 422; 424; 422 | 573; 573; 573 | 664; 671; 658 | 916; 932; 1,137 | 65 |
| Link back to the first chunk | 179; 186; 211 | 315; 293; 351 | 501; 448; 517 | 601; 495; 580 | 106 |
| Owner killed to the next owner's first chunk | 284; 359; 316 | 582; 491; 570 | | 622; 571; 716 | 162 |
| The same for a paused owner | 310; 331; 330 | 465; 466; 441 | | 773; 528; 712 | 162 |

| Brain machines, seed 2 | p50 | p90 | Highest |
|---|---|---|---|
| Workers in the model, % of the time | 84 | 85 | 86 |
| Mean batch size | 2.7 | 2.9 | 3.1 |
| Ledger syncs, % of the time | 10 | 31 | 55 |
| Cores: the product, with its system calls | 0.26 | 0.43 | 0.53 |
| Cores: the tunnel, the kernel and the sampler | 0.64 | 0.79 | 1.07 |
| Cores: stolen by the host | 0.09 | 0.63 | 1.43 |
| Cores: idle | 1.85 | 2.24 | 2.34 |

The product's row adds the quantiles of user and system time. The workers' time is the counted batches and chunks at the scenario's batch times.
The arm machines are as before.

| What stands in the way | Measurement |
|---|---|
| Frames: the arms' stalls | The half of the arms without a late tick now has 20 kB at p10 in five of six quartiles, and 18.3 in the sixth; 0.4.0 had 13.5-15.0. The quarter with the most late ticks has 9.8-10.5 kB. Repeated stalls of a robot's own host still count as congestion |
| Seed 1's fallback: stalls | 86% of its 6,873 fallback ticks without an outage, roaming gap or scene change belong to that quarter. In each seed, three of the four slowest brains share one machine. Seed 2 has no such tick, and seed 3 has 176 |
| The other fallback: recoveries | In seeds 2 and 3 it follows an outage, a roaming gap or a scene change, or is a skipped tick |
| Latency: the queue at the workers | It is unchanged, at 86 ms against 56. A round trip is 18 and the mean batch 41, so about 27 ms are queueing and larger batches, at workers that are 84% busy. A brain's median still follows its working arms' chunks (correlation 0.65-0.84) |
| Cold start: three waits by design | At the median: 210 ms for the grant, most of it the robot's random delay; 55 before the first request; and 92 from the first chunk to its start. The exchange itself takes 45 |

## The third question

Each of those five obstacles now has a change: a robot discounts its own stalls, batches and phases are even, and the waits of a boot and a
failover are shorter. The receive path has new threads. One host cannot carry this fleet's packets, and virtual time has no tunnel or steal
time. Do 25 ppm for working arms and 19 kB at p10 hold on the same 90 machines' sizes, with the same three seeds?

## Commit 8105f5bb

**No promise was violated, and all 99,865 picks were saved once. The targets for fallback and frames were missed, by more than before.** These were again other machines, and they lost
four times as much CPU time to other guests. The two commits did not alternate, so the runs do not show which is better.

| Figure | 0961f618 | This commit | Virtual time, seeds 201-203 | Target |
|---|---|---|---|---|
| Avoidable fallback, ppm | 346; 70; 94 | 121; 185; 287 | 2-3 | 25 |
| Of working arms | 274; 24; 46 | 78; 157; 239 | 1-3 | 25 |
| Their rate, Hz | 9.75; 9.78; 9.78 | 9.98; 9.98; 9.93 | 10.0 | 9.75 |
| Their frame at p10, kB of 20 | 16.9; 17.6; 15.1 | 12.1; 12.3; 9.5 | 20 | 19 |
| Their plan age at p99, ms | 343; 271; 274 | 306; 311; 366 | 218-219 | 230 |
| Failover at p99, ms | 773; 571; 716 | 693; 1,060; 1,009 | 320-337 | 400 |
| Longest recovery, ms | 788; 578; 580 | 762; 616; 1,009 | 282-355 | 500 |
| Cold start, ms | 985; 977; 1,149 | 795; 912; 1,080 | 859-1,082 | 800 |
| Late ticks | 1.07%; 0.54%; 0.53% | 1.71%; 1.63%; 2.81% | 0 | |

| Phase, ms | p50 | p90 | p99 | Last | Limit, p50 |
|---|---|---|---|---|---|
| Working arms: observation to arrival | 86; 83; 87 | 115; 113; 120 | 154; 155; 170 | 674; 676; 674 | 56 |
| Of that: uplink | 13; 13; 13 | 19; 19; 21 | 36; 36; 46 | 374; 390; 426 | 9 |
| Queue | 11; 11; 12 | 25; 24; 26 | 41; 41; 45 | 377; 205; 298 | 0 |
| Model | 50; 48; 50 | 69; 67; 70 | 90; 90; 94 | 290; 183; 234 | 38 |
| Downlink | 9; 9; 9 | 16; 15; 17 | 31; 30; 39 | 665; 665; 665 | 9 |
| Working arms: arrival to start | 28; 27; 30 | 56; 54; 72 | 113; 107; 164 | 693; 639; 712 | 3 |
| Power-on to the first grant | 212; 209; 254 | 355; 358; 550 | 470; 510; 728 | 582; 714; 810 | 23 |
| Power-on to the first chunk | 321; 316; 365 | 468; 473; 657 | 589; 623; 841 | 697; 821; 1,024 | 65 |
| Link back to the first chunk | 209; 198; 225 | 347; 330; 407 | 513; 480; 508 | 544; 533; 715 | 106 |
| Owner killed to the next owner's first chunk | 308; 335; 399 | 539; 549; 655 | | 693; 604; 1,009 | 162 |
| The same for a paused owner | 271; 679; 313 | 369; 925; 645 | | 693; 1,060; 802 | 162 |

| Seed 2 | Brain machines: p50 | p90 | Highest | Arm machines: p50 | p90 | Highest |
|---|---|---|---|---|---|---|
| Workers in the model, % of the time | 82 | 84 | 84 | | | |
| Mean batch size | 2.5 | 3.0 | 3.5 | | | |
| Ledger syncs, % of the time | 10 | 41 | 70 | | | |
| Cores: the product or the arms, with system calls | 0.31 | 0.44 | 0.67 | 0.56 | 0.70 | 0.79 |
| Cores: the tunnel, the kernel and the sampler | 0.66 | 0.84 | 1.08 | 0.49 | 0.88 | 1.09 |
| Cores: stolen by the host | **0.36** | 1.14 | 1.35 | **0.41** | 1.10 | 1.71 |
| Cores: idle | 1.58 | 2.15 | 2.34 | 1.19 | 1.56 | 2.21 |
| Longest stall, ms | 12 | 75 | 122 | 12 | 31 | 67 |

**Frames follow the path's noise.** Each row is the 100 arms of one machine in seed 2. The downlink's excess is over each arm's minimum; the emulated jitter alone gives a median of 0.7-1.4 ms.

| Late ticks | Downlink's excess, ms: p50 | p90 | p99 | Frame at p10, kB | In the first 5 s | In the last 5 s |
|---|---|---|---|---|---|---|
| 0% | 1.5 | 4.5 | 12 | 20.0 | 11.8 | 20.0 |
| 0.07% | 2.0 | 5.3 | 12 | 16.3 | 10.8 | 20.0 |
| 0.29% | 2.4 | 6.7 | 17 | 13.6 | 10.0 | 20.0 |
| 1.4% | 2.7 | 8.8 | 22 | 8.6 | 7.8 | 13.6 |
| 3.0% | 3.2 | 10 | 26 | 7.2 | 6.6 | 9.1 |
| 7.3% | 5.8 | 16 | 33 | 7.0 | 5.7 | 17.3 |

| What stands in the way | Measurement |
|---|---|
| Frames: noise stops the slow start | A machine without late ticks also starts at 11.8 kB, so the arms' own stalls are not the cause. A mean delay above 1 ms slows the recovery, because a contended cell shows no more before it collapses. The level then falls only by its integral term, which takes most of the run. [A noise floor](../decisions/link/jitter_and_congestion.md#stalls-of-a-host) was added afterwards, and has not run on machines |
| Fallback after the access point's return, and after the kill and the pause | 54%, 33% and 39% of the avoidable ticks that ran. Probably the same cause: an arm that sees a queue probes slowly and adds 90 ms of margin. Its histories do not record that state |
| Fallback without a fault | 11%, 49% and 39%. In seeds 2 and 3, 86% and 63% of it start within two half-seconds, and 43% and 58% belong to the quarter of the machines with the most late ticks. Which process stalled then was not found |
| Plan age | The wait from a chunk's arrival to its start is 107-164 ms at p99, against 63-154 before. The margins follow the measured delay |

## The fourth question

The noise floor, and the robot's rule to leave a lossy path, have not run on machines. Do frames now reach 19 kB at p10, and working arms 25 ppm? The earlier
commits ran on different machines, so this time 0.4.0 runs on the same ones. Virtual time cannot answer it, because the noise of a tunnel and a shared host is what is in question.
The sizes stay 50 and 40 machines, with one more that merges the histories.

## Commit b8ca1118, beside 0.4.0

**No promise was violated, and all 99,867 picks were saved once. Frames met their target on all three seeds, and working arms on two.** The order on the same machines was seed 1, seed 2, 0.4.0, seed 3.

| Figure | 0.4.0, seed 1 | This commit, seeds 1-3 | Target |
|---|---|---|---|
| Avoidable fallback, ppm | 169 | 42; 41; 46 | 25 in virtual time |
| Of working arms | 82 | 17; 11; **30** | 25 |
| Their rate, Hz | 9.61 | 10.02; 10.01; 10.01 | 9.75 |
| Their frame at p10, kB of 20 | 8.5 | 20; 20; 20 | 19 |
| Their plan age at p99, ms | 291 | 263; 262; 269 | 230 in virtual time |
| Failover at p99, ms | | 579; 904; 701 | 400 in virtual time |
| Longest recovery, ms | 1,102 | 646; 598; 809 | 500 in virtual time |
| Cold start, ms | 1,679 | 1,211; 1,038; 845 | 800 in virtual time |
| Late ticks | 1.34% | 0.85%; 1.42%; 1.17% | |
| The brains' CPU time for a chunk, us | 427 | 456; 446; 430 | |

| Phase, ms | p50 | p90 | p99 | Last | Limit, p50 |
|---|---|---|---|---|---|
| Working arms: observation to arrival | 82; 79; 78 | 107; 103; 102 | 138; 133; 133 | 677; 684; 681 | 56 |
| Of that: uplink | 12; 12; 12 | 17; 17; 17 | 27; 25; 26 | 146; 244; 325 | 9 |
| Queue | 11; 10; 10 | 23; 22; 22 | 37; 35; 35 | 141; 130; 140 | 0 |
| Model | 48; 46; 46 | 64; 62; 61 | 84; 81; 80 | 141; 137; 146 | 38 |
| Downlink | 8; 8; 8 | 13; 14; 14 | 22; 24; 23 | 618; 611; 598 | 9 |
| Working arms: arrival to start | 23; 23; 23 | 37; 39; 37 | 80; 87; 86 | 379; 608; 577 | 3 |
| Power-on to the first chunk | 471; 381; 337 | 760; 623; 510 | 887; 780; 616 | 1,171; 954; 802 | 65 |
| Link back to the first chunk | 173; 168; 172 | 278; 279; 257 | 422; 452; 377 | 646; 527; 462 | 106 |
| Owner killed to the next owner's first chunk | 283; 301; 294 | 355; 370; 449 | | 579; 493; 603 | 162 |
| The same for a paused owner | 272; 272; 271 | 327; 397; 438 | | 337; 904; 701 | 162 |

| Seed 3 | Brain machines: p50 | p90 | Highest | Arm machines: p50 | p90 | Highest |
|---|---|---|---|---|---|---|
| Workers in the model, % of the time | 80 | 82 | 82 | | | |
| Mean batch size | 2.3 | 2.5 | 2.6 | | | |
| Cores: the product or the arms, with system calls | 0.24 | 0.49 | 0.81 | 0.55 | 0.67 | 0.79 |
| Cores: the tunnel, the kernel and the sampler | 0.64 | 0.88 | 1.31 | 0.62 | 0.97 | 1.40 |
| Cores: stolen by the host | 0.09 | 0.40 | 1.62 | 0.17 | 0.73 | 1.70 |
| Cores: idle | 2.01 | 2.21 | 2.33 | 1.47 | 1.87 | 2.07 |
| Longest stall, ms | 9 | 19 | 47 | 8 | 30 | 68 |

The machines mostly wait. Without an outage, roaming gap or scene change in the 1.3 s before, working arms fell back only in seed 3: 85 periods with 400 ticks in one second at one site, and 39 ticks elsewhere.
The slowest chunks' downlink of 0.6 s is as long as a roaming gap.

## The fifth question

What does release 0.5.0 itself measure? Since b8ca1118 the robot's link rules, placement and the receive path have changed, and the manual may give only figures of the final code.
Virtual time has no stalls, tunnels or disks, and one host cannot carry the packets. The sizes stay 50 and 40 machines, at about 100 Mbit/s each, and one of the arms' machines merges
the histories afterwards. The seeds are new: 9101 to 9103, as in virtual time.

## Commit 4e961f57, release 0.5.0

**No promise was violated, and all 99,806 picks were saved once. The target for fallback was missed on all three seeds, and that for frames on one.** The machines lost about three times as much CPU time
to other guests as those of b8ca1118. No older commit ran on them, so these runs do not show whether the code has become worse. No machine was excluded, and no run was repeated.

| Figure | b8ca1118 | This commit | Virtual time, same seeds | Target |
|---|---|---|---|---|
| Avoidable fallback, ppm | 42; 41; 46 | 93; 63; 346 | 6; 5; 10 | 25 in virtual time |
| Of working arms | 17; 11; 30 | **84; 52; 358** | 4; 3; 4 | 25 |
| Their rate, Hz | 10.02; 10.01; 10.01 | 9.99; 9.99; 9.96 | 10.0 | 9.75 |
| Their frame at p10, kB of 20 | 20; 20; 20 | **14.1**; 20; 19.4 | 20 | 19 |
| Their plan age at p99, ms | 263; 262; 269 | 322; 327; 399 | 216-217 | 230 in virtual time |
| Failover at p99, ms | 579; 904; 701 | 822; 706; 839 | 344; **685**; 335 | 400 in virtual time |
| Longest recovery, ms | 646; 598; 809 | 822; 784; 707 | At most **601** | 500 in virtual time |
| Cold start, ms | 1,211; 1,038; 845 | 1,296; 1,033; 1,405 | Below 800 | 800 in virtual time |
| Late ticks | 0.85%; 1.42%; 1.17% | 1.89%; 2.06%; 2.76% | 0 | |
| The brains' CPU time for a chunk, us | 456; 446; 430 | 431; 433; 453 | | |

| Phase, ms | p50 | p90 | p99 | Last | Limit, p50 |
|---|---|---|---|---|---|
| Working arms: observation to arrival | 89; 83; 84 | 121; 111; 114 | 163; 150; 164 | 679; 684; 690 | 56 |
| Of that: uplink | 13; 13; 13 | 19; 19; 20 | 35; 36; 44 | 242; 349; 499 | 9 |
| Queue | 12; 11; 11 | 26; 24; 24 | 45; 39; 40 | 218; 138; 161 | 0 |
| Model | 53; 49; 49 | 73; 65; 66 | 96; 86; 87 | 391; 189; 209 | 38 |
| Downlink | 9; 9; 9 | 15; 15; 16 | 32; 33; 41 | 614; 611; 609 | 9 |
| Working arms: arrival to start | 27; 25; 27 | 59; 51; 57 | 124; 145; 198 | 607; 646; 664 | 3 |
| Power-on to the first grant | 322; 246; 302 | 778; 569; 811 | 971; 675; 960 | 1,146; 848; 1,015 | 23 |
| Power-on to the first chunk | 447; 358; 416 | 890; 675; 917 | 1,094; 781; 1,077 | 1,248; 965; 1,324 | 65 |
| Link back to the first chunk | 183; 167; 170 | 273; 244; 243 | 453; 370; 450 | 521; 560; 491 | 106 |
| Owner killed to the next owner's first chunk | 400; 286; 330 | 616; 536; 564 | | 822; 620; 634 | 162 |
| The same for a paused owner | 319; 305; 339 | 406; 550; 513 | | 475; 706; 839 | 162 |

The limits are counted as for 0.4.0, above. A chunk's median is 1.5 to 1.6 times its limit, a failover's 1.8 to 2.5 times, and a power-on's 5.5 to 7 times.

| Seed 9103 | Brain machines: p50 | p90 | Highest | Arm machines: p50 | p90 | Highest |
|---|---|---|---|---|---|---|
| Workers in the model, % of the time | 82 | 83 | 84 | | | |
| Mean batch size | 2.7 | 2.9 | 3.0 | | | |
| Ledger syncs, % of the time, summed over a machine's replicas | 0 | 98 | 160 | | | |
| Cores: the product or the arms, with system calls | 0.25 | 0.57 | 0.72 | 0.55 | 0.65 | 0.80 |
| Cores: the tunnel, the kernel and the sampler | 0.62 | 0.72 | 1.17 | 0.44 | 0.89 | 1.23 |
| Cores: waiting for the disk | 0 | 0.10 | 0.16 | 0.25 | 0.32 | 0.34 |
| Cores: stolen by the host | **0.40** | 0.88 | 1.71 | **0.45** | 1.40 | 1.83 |
| Cores: idle | 1.64 | 2.12 | 2.46 | 1.13 | 1.66 | 1.90 |
| Longest stall, ms | 15 | 49 | 122 | 16 | 50 | 108 |

In the other seeds, the median machine lost 0.27-0.34 cores. No socket dropped a datagram. The machines mostly wait, and the tunnel takes more than twice as much as the brains.

| The last ones | Why |
|---|---|
| Fallback | Slower machines. Working arms fell back for 889, 812 and 6,121 ticks without an outage, roaming gap or scene change in the 1.3 s before. That is 47%, 71% and 76% of their avoidable ticks. The quarter of the arms with the most late ticks has 98%, 100% and 96% of them, and the quarter without a late tick has 16, 0 and 38 ticks |
| | It comes in bursts. Two seconds have 87% of it in seed 9101, one has 97% in seed 9102, and five have 89% in seed 9103. The other avoidable ticks were not traced |
| Slow chunks | Probably slower machines. The five slowest brains are on two machines in seeds 9101 and 9102, and on four in seed 9103. Their p99 is 186-244 ms |
| Power-on | Waiting for the grant, which takes about 85% of the time at p90 |

### A fifth of the fleet on one quiet host

Did the last fixes cause that fallback? Two commits alternated with real processes on an idle 32-core EPYC guest, on seeds 9101 to 9103. The file had `count = 30`, and
`benchmarks/run_scenarios.py` ran it with `--scale 0.2`. No promise was violated, and every pick was saved once. At most 0.002% of the ticks were late.

| Figure | 35873965 | 4e961f57 |
|---|---|---|
| Avoidable fallback, ppm | 12; 9; 26 | 13; 26; 22 |
| Of working arms | 16; 5; 23 | 16; 30; 19 |
| Their plan age at p99, ms | 251; 247; 254 | 252; 248; 250 |
| Their frame at p10, kB | 20 | 20 |
| Failover at p99, ms | 345; 582; 356 | 347; 364; 385 |
| Cold start, ms | Below 800; 1,038; 819 | 1,057; 952; 1,095 |
| The brains' CPU time for a chunk, us | 494; 467; 490 | 473; 477; 474 |

The ranges overlap, and on a quiet host the final code has 16-30 ppm, not 52-358. So the stalls are the likely cause. Three runs cannot exclude a small regression.
They also say nothing of the 65 commits to `src/` between b8ca1118 and 35873965, or of how either commit behaves under stalls.
