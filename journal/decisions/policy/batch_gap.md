# The gap between two batches of a Python worker

## Problem

With [decoding on arrival](decode_on_arrival.md), a 20 ms model was 91-93.5% busy (target 95) and an 80 ms model 95-97.3% (98). 95% allows 1.05 ms for each batch.
Runs are `benchmarks/camera_path/run.py` with 8 workers on 10 cores of an otherwise idle 32-vCPU EPYC guest with Linux 7.3. Each is one run of 2-3 s, unless it says more.
Equal runs differ by up to 0.6 points.

## Where the time goes

Temporary timestamps in the worker's thread and in Python; 224 x 224, 20 ms, 330 arms. Each cell is the median and the mean, in microseconds.

| Phase | Before | After |
|---|---|---|
| The model's timed wait ends late | 84, 271 | 60, 66 |
| Python encodes the reply, and frees the batch | 338, 355 | 147, 157 |
| The brain stamps the chunks, and the core chooses a batch | 101, 131 | 73, 95 |
| The worker waits for requests (one batch in seven) | 15, 166 | 11, 108 |
| Late copies | 2, 95 | 2, 20 |
| The brain encodes the header | 52, 55 | 13, 15 |
| The rest: the reply's parsing, system calls and two wake-ups | Mean 457 | Mean 216 |
| Python builds the batch | 233, 248 | 151, 157 |
| The gap, without the first row | 1,220, 1,510 | 640, 770 |

The means were far above the medians: a process that woke often waited behind a decoder. **Wrong guess:** that only a core that commits a batch early could reach 95%.

## Options

| Option | Result |
|---|---|
| The brain writes the header without a JSON tree | 36 us |
| Python searches the values' high bytes before it calls `isfinite`, caches the chunks' descriptions, and reads into a `bytearray`. The benchmark's policy writes its log within the model's time | Together 230 us. Without the benchmark's part, a cold-cache loop on another host went from 575 to 410 us. With the row above, 91.8% to 94.7% |
| Decoders have a time slice of 20 ms, so a waking thread preempts them | The late end of the wait falls from 178 to 74 us: 95.2% |
| Python polls for 0.5 ms | 94.7% against 94.5%. When the brain's thread wakes on the same core, it waits for the polling to end |
| The same with `sched_yield` | 95.1%, 95.5% against 94.7%, 95.3% |
| A time slice of 0.3 ms for the brain's thread | 95.0%, 95.3% |
| Polling and that slice (kept) | 95.6%, 96.1%. Only a worker whose previous batch followed at once polls, for at most 2.5% of a batch's time |
| Decoding an example while the brain works, to warm the caches | No gain. Dropped |
| Encoding on a second Python thread | Not built. It would take the GIL while the model launches its first kernels, and a policy may reuse its output arrays |
| Committing the next batch before the running one ends | Not built. It would hide about 0.45 ms more, but a stall would then hold two batches, and a rerun, a calibration and a crash would each need a way to revoke one |

Time slices need Linux 6.12. The 0.2 ms that earlier kernels add is inferred from the rows without slices; no such kernel was run.

## Copies

With a 5 ms model the decoders are the limit, and workers finish out of order.

| Early copies | Copies of an input | Requests a second |
|---|---|---|
| For every worker | 1.57, 1.57, 1.59 | 7,796, 7,760, 7,736 |
| For the next worker only | 1.26 | 7,980. At 20 ms it cost 30 us of late copies |
| None while the decoders are the limit (kept) | 1.19, 1.00 | 8,484, 8,356 |

At 20 and 80 ms an input is copied 1.00-1.03 times. A strict bound of one needs a request that is bound to its worker, and so waits while another is idle.

## Results

Three runs that alternate with 0.4.0 are in [the measurements](../../measurements/performance_before_0.5.0.md#camera-images). No image or position was wrong. The one miss, 7,178 requests a second,
was in the run from which the hypervisor withheld 5% of the CPU time. Three later runs, with an unrelated experiment in the planner, had 7,611 without steal time, and 5,755 and 6,382 with it.
libjpeg has 58% of the busy time at that load, and copies have 9%.

The rest of the gap is Python (0.31 ms), the brain's turn with its wake-ups, and the 1.2% of the capacity that the planner leaves unused with 8 workers.
