# Less work in the serial core

## Problem

On 8 cores a brain sent 134,000-148,000 chunks a second, against a target of 160,000, and [a surge](surge_admission.md) kept 51-108% of that.
The core took about 5 us a chunk, while 45% of the cores were idle.

## Method

The guests have no hardware counters, so the profiles are `perf record --call-graph dwarf` of the CPU clock: 3 s of `benchmarks/chunk_load/run.py --arms 10000 --workers 2 --brain-cores 6`,
on a shared Xeon guest at a load average of 30-70. **The same program took 3.7 to 6.8 us a chunk in the core** within minutes. So each figure is divided by the time of code
that no step changes, in the same profile: reading, opening, sealing and sending packets, and stamping chunks. That time is about 10 us a chunk.

| Part of the core | Before, us a chunk | After | Of which before |
|---|---|---|---|
| Intake | 1.66 | 0.62 | Decoding into a `PolicyInput` that a worker had used: 0.54 |
| Dispatch | 1.45 | 1.16 | Cache misses on queue nodes, entries and links |
| Replies | 0.82 | 0.43 | Protobuf and the shard's queue: 0.46 |
| The rest of a completion, recycling | 0.54 | 0.32 | |
| Plans, ledger replies, timers | 0.34 | 0.30 | |
| All | 4.8 | 2.8 | |

## Steps

Each row adds to the kept ones above it. Each cell has one value for each profile.

| Step | Core over reference | Verdict |
|---|---|---|
| Before | 0.44, 0.50 | |
| The core locks a robot's plan only while a batch has it | 0.44, 0.44, 0.46 | No gain here. Kept, because the final code has 0.32, 0.33, 0.33 with it and 0.34, 0.35, 0.35 without |
| The reading thread decodes a request into a queue node that the message owns; workers recycle inputs without the core | 0.39, 0.43 | Kept |
| A cache of the batch time's quantiles; cheap conditions first in `needs_invitation` | 0.37, 0.37 | Kept |
| `prefetchw` for what the core writes | 0.32, 0.33 | Kept. A line that a read has prefetched is shared, and a write waits for the other core again |
| Prefetches of a plan's links, and of all new queue nodes before a batch | 0.32, 0.31 | The first is kept: `adopt_plan` fell from 0.17 us to under 0.02. The second is **dropped**: the walk in `choose_batch_size` kept its 0.1 us |
| Intake prefetches only a `RobotHeader`; a worker encodes its chunks after it releases the core (`ReplyBuffer`) | 0.28, 0.29 | Kept. By function, the first saves 0.20 us in intake and costs 0.1 in dispatch. The second saves 0.34 |
| The fields of `RobotService` in the order of their use, with 30,000 arms at 3 Hz | Plans: 0.18, 0.20, 0.21 us against 0.20, 0.19, 0.23 | **Dropped**: within the noise |
| Huge pages (`MIMALLOC_LARGE_OS_PAGES=1`), on the idle guest below | 232,000, 223,000 chunks a second against 207,000, 221,000 | **Dropped**: two pairs, and a brain with 27 arms grows from 27 to 48 MB |
| Ledger calls count against `spare_hz`, and the total is planned for 95%; with the huge pages | 96% of the peak in a surge of 20,000 + 40,000 arms, against 102% and 94% | **Dropped**: the core ran at 81-89% either way |

The history hashes of `small`, `bad_inputs`, `lossy_link`, `overload_300`, `camera` and `paused_brain` are unchanged.
The simulator decodes in the core and takes no chunks, so only unit tests and real runs cover the concurrent paths.

**Wrong guess:** that `ReplyBuffer` needs only the chunks. An invitation or refusal of the same turn would then always overtake its robot's chunk, so it keeps all of them in order.

## Results

Three runs that alternate with the previous commit, on an otherwise idle 32-vCPU EPYC guest without steal time, with `--warm-up-s 2`. No chunk was wrong.
Surges last 2.5 s at `--min-rate-hz 10`, and their goodput is relative to the 2.5 s before. This guest was slower than that of the figures in the problem.

| Load | Figure | Before | After | Target |
|---|---|---|---|---|
| 24,000 arms, 2 workers, 8 cores | Thousand chunks a second | 122, 104, 114 | 194, 176, 204 | 160 |
| 16,000 + 32,000 arms: three times the target | Goodput | 77%, 84%, 70% | 115%, 117%, 122% | |
| | The same, of that run's peak | 77%, 96%, 82% | 93%, 105%, 94% | 90% |
| | Recovery, s | 0, 1.0, over 2.4 | 0, 0, 0.6 | 2 |
| 24,000 + 48,000 arms: three times the new limit | Thousand chunks a second | 60, 73, 59 | 165, 161, 189 | |
| | Goodput | 58%, 66%, 52% | 91%, **83%**, **89.7%** | 90% |
| | Recovery, s | 1.4, 1.4, over 2.4 | 0, **over 2.4**, 0.6 | 2 |
| 4,500 + 9,000 arms with copies, 1 core | Goodput | 92%, 97%, 110% | 100%, 99%, 119% | 90% |
| | Recovery, s | 2.3, 0.8, 0 | 0, 0, 0 | 2 |
| 27 arms | CPU time a chunk, us | 74, 78, 68 | 69, 65, 54 | No more |

## What stands in the way

- **At three times the new limit the goodput is still below 90% in two of three runs.** In three traces of 20,000 + 40,000 arms, the first half second had 165,000-180,000 chunks a second
  and 65,000-74,000 expired packets a second, and the rest had 209,000-243,000 chunks. That half second costs about 4% of the surge's goodput. Afterwards the core is 81-89% busy, and the 8 cores 60-70%.
- **A refusal by the shard was not built.** It would shorten only that half second: later, the core must see each shed robot, or its site gets no fraction and the ledger moves nobody.
  A refusal also carries the robot's isolation state, the load and the handover offer, which the shard does not have.
- **Plans** still take about 0.3 us for each served robot, in about 20 passes.
- **Steal time.** In three runs of the later steps the vCPUs waited for 122-328 s in 40 s. The brain then read 10,000-40,000 requests a second, refusals took nearly all of them,
  and the goodput was below 1%. The generators were starved too. The previous commit was not run on that host.
