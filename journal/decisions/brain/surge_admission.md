# A surge at the limit of packets or decoding

## Problem

At three times the packet limit, [the shards](receive_shards.md) kept 52-92% of their goodput, and often needed over 2 s to recover. A trace of each 0.5 s showed why:

- A new active robot was served at once, and the next plan shed the robots that had been served longest. When the surge left, the goodput fell to a fifth.
- A backlog dropped the packets of unserved robots first. They got no refusal, so each kept sending 10 requests, their copies and 33 probes a second.
  On one core, 9,000 such robots got 2,300 refusals a second. A refusal silences a robot for a second, and costs less than discarding its packets.

Runs are `benchmarks/chunk_load/run.py` on a 32-vCPU EPYC guest. Goodput is relative to the 2.5 s before the surge.
**The host's speed varied by a third between runs,** also without steal time: the generator took 15-22 us a chunk. So single runs show only large effects.

## Options

Each row adds to the kept ones above it.

| Step | 8 cores, 16,000 + 32,000 arms | Other runs |
|---|---|---|
| Before | 67% | 1 core: 79%, and no recovery in 2.4 s |
| A robot displaces only lower ranks. Unserved robots get a third of a backlog, not a seventeenth | 71% | 1 core: 96%, 1.3 s |
| First retries are spread over a second. The core's functions are inlined, and queue nodes prefetched | 58% | The refusals still took 1.5 s. 158,000 chunks a second without a surge, against 151,000 |
| Free capacity goes to the next request; a plan readmitted robots that had left. Plans of large fleets every 500 ms | 74% | |
| A backlog drops by age alone | 95%, 86%; recovery at once | The preference was deleted |
| No `SheddingPlan` unless it can change something | 88% | A plan of 48,000 robots takes 11-17 ms, not 13-27 |
| The core's mutex spins for 1 ms, not 0.3 (dropped) | 76%, 80%, 89% against 86%, 83%, 83% | The same peak |
| The first 12 ms of an excess hold time postpone no request (dropped) | 80%, 60%, 66% against 80%, 74%, 108% | A peak of 158,000 against 145,000 in the one pair without steal time |

**Wrong guesses:** that served robots should come first in a backlog, and that a robot which counts as absent before its spread retry does no harm. It held capacity that it did not use.

The first version starved a second site, which the [review](../../reviews/0.5.0_brain_limits.md) found. It could also leave no robot served, if none fitted.
The rule now applies at a high packet rate, or if the driver is the limit and half loaded. The simulator has no cost for small packets, so the fuzzer does not reach the first case.
`high_rate_admission_test.cpp` covers it.

## Results

No chunk or image was wrong. The first three runs alternate with 0.4.0, and the third had 198 s of steal time. The later three follow the review's fixes, and had 0, 5 and 29 s.

| Limit | Goodput | Recovery, s | Later goodput | Later recovery, s |
|---|---|---|---|---|
| Packets, 1 core, with copies | 112%, 98%, 106% | 0 | 92%, **72%**, 109% | 0, **over 2.4**, 0 |
| Packets, 8 cores | **61%, 81%, 51%** | **Over 2.4**, 0, 1.4 | **80%, 74%**, 108% | 0.5, 1.0, 0 |
| A model for 530 arms; 600 + 1,200 arms with copies | 96%, 97%, 96% | **2.1**, 1.6, **2.3** | 100%, 100%, 100% | 0 |
| Decoding, 640 x 480; 200 + 400 arms | **89%**, 92%, **70%** | 1.8, 1.2, not measured | **88%**, 93%, 92% | 1.2, 1.1, 1.1 |

A value above 100% means that the rate before was below the peak. On one core the brain's estimate was 50,000-52,000, of which the first three surges kept 96%, 87% and 91%.
The peak on 8 cores was 148,000, 138,000 and 134,000 chunks a second, and later 145,000, 142,000 and 113,000. The starting commit had 138,000 in one run on such a host.
Arms of SDK 0.4.0 were not run again; `--copies 1` stands in for them.

## What stands in the way

- **The serial core.** It takes about 5 us a chunk here, while 45% of the 8 cores are idle. Of that time, intake has 34%, dispatch 27%, replies 19% and plans 4%.
  Moves of `PolicyInput` between cores are about a sixth; no function has 4%. The plan uses 80% of the core, and postponed requests lose another 7%.
- **A surge on that core.** 32,000 refusals and as many ledger calls a second, and plans for three times the robots, need more than the spare fifth. The core ran at 81-85%,
  each plan stopped it for 11-17 ms, and 2,000-35,000 packets a second expired. The first half second alone costs 6% of the surge's goodput.
  The next step seemed to be a refusal by the shard. [Less work in the core](serial_core.md) came first, and has the later figures.
- **The usual load** costs 4-21% more than in 0.4.0. Two simultaneous profiles had 4,829 and 5,577 samples. Of the difference, the shards' functions have 313, mutexes 123,
  new features such as chunk timings 108, larger inputs 89 and Protobuf 72. The kernel's share and the count of wake-ups are about the same, and one shard instead of eight still costs 13% more.
  No single removal would close the difference, so none was tried.
- The 416 us for a video chunk of `edge_cloud` on separate machines were not profiled.
