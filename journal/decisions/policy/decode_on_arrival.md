# Decoding on arrival, and batches in shared memory

## Problem

A worker's thread decoded its batch and copied it four times, in series with the model. With three JPEG frames a request, the
gap between two calls was 10-11 ms at 224 x 224 and 46-55 ms at 640 x 480. No scenario showed it, because none sent an image.

## Design

`DecodingStage` is part of the core, between admission and the queue, so a replayed, shed, held or quarantined request costs no decoding, and
the simulator runs the same code. The driver says how many bytes a request decodes to, and runs the jobs. The pixels stay in the brain's
private memory. The core predicts each worker's next batch from the queue, and the decoder that has just finished copies its pixels into
that worker's next buffer, as one array for each tensor. The batch is still chosen when the worker is free.

| Option for the transfer | Verdict |
|---|---|
| One ring that all workers map (the prototype) | Each worker sees and can change the others' inputs, and a batch is not contiguous |
| Decode straight into the predicted worker's buffer | No copy, but a wrong prediction or a rerun needs a second decoding (4 ms), or a read of memory that a policy can write. Not built |
| A file for each request, mapped side by side | Page faults on the model's time, and rows that are padded to pages. Not built |
| Bind a request to a worker on arrival | Always one copy, but requests wait for a late worker while another is idle. Not built |
| Predict, and correct at the start of the batch | Chosen. 1.00 copies an input with an 80 ms model, 1.06-1.47 at 20 ms, and 1.3-1.7 at 5 ms, where workers often finish out of order. So "one copy" holds only for a right prediction |

- **A rerun** asks the brain for the batch again, through the socket. A defensive copy would cost every batch.
- **Arrays that a policy keeps** must not change, as before. A weak reference tells the worker which buffers still have views, and the brain avoids those.
- **Time.** The planner sees decoding as part of reassembly, so invitations leave early enough. The robot sees it as hold time; as link delay it would lower the image quality.
- **Slow images** used to overrun a batch, which quarantined their robot. In the first version, four such robots lowered the measured capacity until the other
  four were shed, for good. Outliers now share half of the decoders and stay out of the mean.

**A stateful decoder** fits as follows. A robot's jobs already run one at a time and in order, and a skipped request is a lost frame. Keep its reference pictures
in `RobotEntry`, pass them in `DecodingJob`, return them with the result, and count them in `count_decoded_bytes`. A codec instance belongs to a thread of `DecodingPool`. Nothing after the job depends on the codec.

## Results

An idle 32-core EPYC guest; 10 cores and 8 workers; 3 s after a warm-up of 4 s; three runs, alternating with 0.4.0. Rows without a clip come from the
script from which `benchmarks/camera_path` was derived: it checks a marker in every image, a CRC of a sample, and each arm's final position. The project's
benchmark checks every image's checksum, and gave the rows with clips. No check failed. B is the reverted variant below, and A is what remains.

| Frames, model, arms | Figure | 0.4.0 | A | B | Target |
|---|---|---|---|---|---|
| 224, 20 ms, 330 | Busy, % | 63.1, 65.3, 64.5 | 93.0 (an earlier run) | 93.7, 92.8, 93.3 | 95 |
| 640, 80 ms, 100 | Busy, % | 63.5, 62.3, 60.7 | 97.7 (an earlier run) | 97.6, 97.0, 97.6 | 98 |
| 224, 5 ms, 850 (0.4.0: 550) | Requests/s | 3,764, 3,774, 3,601 | 6,719, 6,539, 6,698 | 6,996, 6,922, 7,464 | 7,500 |
| 640, 5 ms, 250 (0.4.0: 170) | Requests/s | 1,134, 1,095, 978 | 1,920, 1,804, 1,879 | 1,810, 1,714, 1,721 | 1,700 |
| 640, 20 ms, 40 | Start delay p50 / p99, ms | 45-47 / 83-102 | | 37-38 / 46 | Lower |
| 640, 80 ms, 100 | The same | 157-175 / 196-234 | 107 / 113 | 106-109 / 115-139 | Lower |
| Clips of a two-armed robot, 640, 80 ms, 100 | Busy, % | 63.7, 63.0, 64.0 | | 97.6, 97.3, 97.9 | |
| DROID clips, 224, 20 ms, 330 | Busy, % | | | 92.3, 91.3, 92.3 | |

In an earlier call, A had 5,810-6,140 and 1,730-1,750 requests/s. With 450 arms at 20 ms it was 90% busy. With 100 arms at 80 ms, 0.4.0 had 90,000-140,000 ppm of
fallback, and A and B none. The brain's resident memory there rose from 420-460 to 740-810 MiB (B).

**openpi,** with three 640 x 480 frames and the Python stand-in, on a saturated host, in three alternating runs: the worker's thread, which is in series with the
server, took 2.4-3.0 ms of CPU a request, and 6.2-6.8 in 0.4.0. The slow stand-in limits the rate: 44-51 a second against 39-42, and 39-44 against 37-43 in three earlier pairs.

**No GPU was measured.** Each of ten requests for a machine, on three occasions, found none.

## What each change gained

| Change | Effect |
|---|---|
| A copying thread for each worker, and wake-ups under the core's mutex (the first version) | 88% busy at 20 ms and 2,100-2,300 requests/s at 5 ms, on a host with much steal time, so the next row's gain is not isolated |
| Decoders copy, are woken outside the mutex, and their wake-up is not counted as cost | With the next two rows, A |
| The next batch is sent before the replies | The gap falls from 1.26 to 1.10 ms (one run each) |
| `SCHED_BATCH` for decoders | Within noise on an idle host: 1,729 against 1,696 requests/s |
| Nice 10 for decoders | No gain. Dropped |
| B: two jobs for each decoder, and only one decoder waits for the mutex (commit "Let decoders run without waiting for the core's mutex") | 7% more small frames and 7% fewer large ones. Reverted. Its first meter missed waits for a core, and admitted 7,100 requests/s where 4,900 were served |

## What stands in the way

[Later work](batch_gap.md) met the targets, without the early commitment that this section calls for.

- **The gap of 1.1 ms** is one round trip to the brain, on cold caches. Medians in microseconds: Python encodes and sends the reply in 350; the brain takes 500, of which 155 are the core,
  160 the next message, and the rest wake-ups and parsing; Python reads and builds the batch in 260. The timed wait also overshoots by 0.2-0.4 ms, which counts as idle. 95% needs
  0.85 ms. Only a scheduler that commits a batch before its predecessor ends can hide the round trip.
- **Small frames.** A request takes 900 us in its decoder and 320 elsewhere, so 10 cores allow 8,200 a second. At 6,000, a worker waits 570 us for the core's mutex after each batch,
  and decoders wait for it too. A sharded receive path would remove that; [its figures](../brain/receive_shards.md#cameras) are later.
