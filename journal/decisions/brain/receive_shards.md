# One receive path in shards, and its overload

## Problem

One mutex covered every small packet, from `recvmmsg` to `sendmmsg`, so a brain sent 30,000-45,000 chunks a second on any number of cores.
Large requests took a second path with its own tables. At three times the limit the goodput fell by half, and did not recover in 2 s.
`fleetsim` costs 100 us a chunk, so it could not even offer the target of 160,000.

Figures are from an otherwise idle 32-vCPU guest (AMD family 25), unless they say "busy": a shared guest at a load average of 25-45.

## Roofline

Shares of a profile, at 20-23 us a chunk in all: the kernel 40% (with loopback delivery), libsodium 11-13%, the simulated policy 4%, and the core about a third.
Eight cores would allow 360,000 a second. The core is serial, so it sets the limit: 160,000 at 80% utilization needs 5 us.

| Time under the core's mutex, busy, 8,000 arms | us a chunk |
|---|---|
| Before the shards: all of it | 26 |
| Shards open, parse, seal and send | 9-11 |
| Workers also fill inputs and stamp chunks | 6-7: intake 2, dispatch and plans 2, completion 2 |

On the idle guest the brain's own estimate is 185,000-223,000 a second, or 3.6-4.3 us. That is about half of the roofline.

## Design

A `PacketShard` has all packets of its robots, in both directions. The core gets parsed messages in an `Inbox`, and emits encoded ones.
The simulator runs one shard inline. The merge kept the history hashes of `small`, `lossy_link` and `bad_inputs`.

| Option | Verdict |
|---|---|
| One core for each shard | Batches, admission and workers span all robots. Not built |
| A socket for each shard | At the usual load a worker would read 8 sockets after each batch. Not built |
| Fixed shards with a mutex each; the BPF program steers them to 1, 2, 4 or 8 sockets | Chosen. At the usual load there is one socket and one for probes, as before |
| A thread that alone runs the core | Each message would cross cores once more, and a worker would need two switches for each batch. Not built |
| The work on a robot's plan under a mutex of that robot (`BatchPlans`) | Chosen. The simulator calls the same functions at once, so it does not cover their interleaving |

## What each step gained

16,000 arms at 10 Hz on 8 cores, one run each, in thousands of usable chunks a second. Each row adds to the one above.

| Step | Result | Finding |
|---|---|---|
| Shards, prefetching, an index of running robots | 57-86 | Readers outnumbered workers at the mutex, the queue grew, and `select_batch` took 11% |
| Priority for workers and served robots; `BatchPlans` | 49-94 | **No gain.** Plans took 15%: a plan's stall counted as batch time, which looked like a change of speed, which caused a plan |
| No extra plans above 2,000 robots; stalls excluded; compact `RobotService`; heaps for shedding | 81-84 with 4 workers, 133 with 2 | The core was half idle while packets expired. A spin of 30 us was shorter than a turn, so most handovers waited for a wake-up |
| Priority waiters and one other spin for 300 us; reads of 256 | 166-168 of 170 offered, with 2 workers | The wake-ups were inferred from the figures, not traced. 1, 4 and 8 workers were not measured again |

**Wrong guess:** that the serial work alone was the limit. Two of the three later steps removed waits, not work.

**Two faults of `BatchPlans`.** A resent chunk lost its timings, which the history hash showed. In the window between the stamp and the completion, a
probe could fetch a chunk without its outputs and state, which the [review](../../reviews/0.5.0_shards.md) found. Both now have a test.

## Overload

The preference for served robots was [later removed](surge_admission.md).

A robot without a reply probes, and a released SDK sends copies, so random loss feeds itself. The shard knows from the core's replies which robots
are served. Behind a backlog of 12 ms it opens one other packet for 16 of theirs, and behind 24 ms none. Probes have a quota of 4% of the CPU.
The capacity is planned for 80% of the limit; shed robots and probes take the rest before they lower it. That costs a ninth of the estimate.

The meter takes the busiest of the core, a shard's thread and the CPU time of all these threads. It counts a ledger call as 0.5 requests
(busy, one pair of runs: 0.3) and a discarded packet as 0.07 (the share of `recvmmsg`). Waits for a CPU are in none of these, so a window in which
a quarter of the packets expire counts as saturated. The simulator has no cost for small packets, so only unit tests and real runs cover these rules.

## Results

Three runs alternating with 0.4.0, of 3 to 7.5 s. **The hypervisor withheld CPU time:** the vCPUs waited for 12, 217 and 698 s in the new code's runs of 140 s,
and for 25, 1 and 75 s in those of 0.4.0. No chunk or image was wrong. Rates are in thousands a second; a surge triples the arms for 2.5 s at a minimum of 10 Hz.

| Load | 0.4.0 | New | Target |
|---|---|---|---|
| 17,000 arms, 8 cores, 2 workers | 11, 16, 12 (collapsed) | 168, 166, **109** | 160 |
| The generator there, us a chunk | | 14.4, 14.0, **19.6** | 15 |
| 27 arms, us a chunk | 73, 65, 66 | **82, 69, 89** | No more |
| Surge on 4,500 arms with copies, 1 core: goodput kept | 53%, 52%, 43% | **88.5%**, 92%, **87%** | 90% |
| Its recovery, s | Over 2.4 | **Over 2.4**, 1.6, **over 2.4** | 2 |
| Surge on 16,000 arms, 8 cores: goodput kept | | **89.9%, 54%, 52%** | 90% |
| Its recovery, s | | 1.5, **over 2.4**, 1.3 | 2 |
| Surge on a model that serves 600 arms, with copies: kept; recovery | | 100%, 101%, 100%; 0.8-0.9 s | 90%; 2 |
| 2,300 camera arms against 850 (decoding) | | **84%, 83%**, 91% | 90% |
| 12,000 arms of SDK 0.4.0, 2 cores | 15, 21, 10 | 46, 51, **11** | |
| The same against 5,500 arms | | **84%**, 95%, **51%** | 90% |
| The same, avoidable fallback | 36%, 17%, 56% | 0.7%, 0.02%, **62%** | |

On one core, 12,000 arms of SDK 0.4.0 got 24,000 against 42,000 for 4,200 arms, in one earlier run. The recovery from the decoding limit was not measured.
The first generator counted wrong chunks in two runs with late chunks: it moved the first knot of its committed motion. No run has had one since that was fixed.

## What stands in the way

- **The usual load** costs 6-13% more by the merge alone (busy, two pairs of simultaneous runs: 101 and 92 us before, 107 and 104 after). The profile is flat,
  with no function above 0.8%, and system calls have the same shares. Each chunk runs on cold caches, so the likely cause is the further code and the tables of 8 shards.
- **Goodput.** Every arm syncs once a second, a shed one is refused once a second, and an unanswered one keeps sending. At three times the limit
  that takes more than the spare fifth. Real arms cost more than the generator's; the profile of that run was flat too.
- **Recovery.** Newcomers displace the robots that were served longest. When they leave, the brain needs about 0.5 s to find them absent, a plan to readmit the others,
  and their retry time of up to 1 s. A shorter retry time would cost goodput.
- **A preempted holder of the core's mutex** stops all threads, so a guest with much steal time loses far more than that time.

## Cameras

| Frames, model | Figure | Before | Now | Target |
|---|---|---|---|---|
| 224, 5 ms | Requests a second | 6,540-6,720 | 7,944, **4,879, 6,598**; 7,180-7,430 in three earlier steps | 7,500 |
| 224, 20 ms | Busy, % | 93.0 | **93.5, 92.3, 90.9** | 95 |
| 640, 80 ms | Busy, % | 97.7 | **97.3, 97.1, 95.4** | 98 |

The gap between two batches is still 1.09-1.17 ms in the first run, so the mutex was not its cause at 20 and 80 ms. 95% needs about 0.36 ms less, and a faster encoding of the
header could save 0.16 at most. Hiding the gap needs a core that commits a batch before its predecessor's chunks arrive; that was not built.

A worker with a lower index that became idle took the batch that had been copied for another idle one. The worker with the copies now goes first.
The copies for each input were not counted again.
