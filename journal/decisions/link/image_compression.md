# Frames that fit the link

## Problem

Two raw 224 x 224 cameras are 301 kB, or 24 Mbit/s an arm at 10 Hz. An integrator could send its own JPEG
as opaque bytes, but not to openpi, whose servers take only arrays, and Python could not read the byte
budget. All timings below are from a 32-core host at a load average of about 45.

## Who allows compression

| Option | Result |
|---|---|
| Compress whatever looks like an image | Rejected: a `uint8` mask has an image's type and shape, and JPEG invents labels at its edges |
| Decode every opaque tensor that starts like a JPEG file | Rejected: a released policy expects `bytes` there |
| The integrator names the tensors, and a new element type marks them on the wire | Chosen. A brain of 0.1.0 refuses that type by name, so it cannot pass a file as pixels |

One decorator decodes for both adapters. It drops a bad input before the model runs, so that input costs
no trial and no worker. Each file gets a new libjpeg handle, because a handle keeps the tables of its last
file, which would be another robot's.

## Which thread compresses

`image_benchmark`, three cameras, 100 requests, milliseconds as median and p90:

| Shape | On the session thread: busy | Ahead, on another: session busy | Ahead: request late | Decoding |
|---|---|---|---|---|
| 224 x 224 x 3 | 0.68, 1.01 | 0.08, 0.10 | 0.10, 0.55 | 0.85, 1.05 |
| 3 x 224 x 224 | 1.31, 1.38 | 0.08, 0.10 | 0.10, 0.12 | 1.09, 1.29 |
| 480 x 640 x 3 | 5.08, 9.04 | 0.10, 0.13 | 0.13, 0.16 | 4.49, 5.73 |
| 1080 x 1920 x 3 | 36.9, 45.9 | 0.25, 0.30 | 0.28, 4.26 | 33.0, 43.5 |

On the session thread, compression delays arriving chunks, and makes the request miss its batch. A thread
that starts when the request is due would still do the second. So the core announces its next request, and
the job starts two mean durations earlier. The image is then older by about one duration, which counts toward
the chunk's expiry. A scene change or a postponed request discards the result. Compressing every camera
frame was not built: at 30 Hz it wastes two of three, and C++ has no call for a new frame.

## Choosing the quality

Bisection would take 6 passes. The compressor instead assumes that size falls with the square root of
libjpeg's quantization scale, starts from the previous observation, and aims at 97% of the budget. Its test
holds it to 1.2 passes an observation across steps of the budget.

## H.264

`benchmarks/image_codecs/compare_codecs.py` codes two picks of the physics example, with sensor noise, by
x264 (`veryfast`, `zerolatency`). Sizes are bytes for both cameras, at JPEG's PSNR against the noise-free frames.

| Table | JPEG quality | PSNR (dB) | JPEG | H.264, 10 Hz | H.264, 3.3 Hz | H.264 key frames |
|---|---|---|---|---|---|---|
| Textured | 30 | 29.3 | 10,355 | 1,209 | 2,106 | 6,381 |
| Textured | 50 | 30.6 | 13,664 | 1,746 | 3,005 | 9,376 |
| Textured | 90 | 34.2 | 34,683 | 5,981 | 8,963 | 25,409 |
| Plain | 30 | 33.3 | 4,638 | 251 | 453 | 1,198 |
| Plain | 50 | 34.8 | 5,373 | 356 | 602 | 1,507 |
| Plain | 90 | 37.7 | 16,685 | 1,556 | 2,423 | 3,227 |

The plain scene gave 11 to 18 times fewer bytes. The guess that flat shading explained most of the gain was wrong:
with a texture it is still 6 to 9 times at 10 Hz, and 4 to 5 at 3.3 Hz. Real cameras were not measured.

**In bytes H.264 wins clearly. It is not built, because of these costs**, which are computed or argued, not run:

- A new owner needs a key frame, 4 to 5 times a normal one. For one arm that is still less than JPEG. But the
  gain matters only on a link that is sized for the small frames. After a reboot of the access point every arm
  sends a key frame, which is 4 to 5 periods of airtime at once, or 400 to 500 ms of an 800 ms horizon. A crash
  of one brain in three adds 1.1 to 1.5 periods. A link that is sized for key frames gains 1.4 to 1.6 times.
- Requests stop being self-contained. Congestion and overload drop whole requests on purpose, and each drop
  would demand a key frame: a feedback loop. References to acknowledged frames avoid that, but need a decoder
  for each robot and camera, shared between workers and fed with requests that never reach the model.
  Calibration, which replays one request, needs its own copy.
- x264 is under the GPL, and the SDK is linked statically into integrators' programs. OpenH264 was not measured.

Release 0.5.0 solves these with [VP9](../policy/video_codec.md).

## Decoding within limits

**Webcams.** TurboJPEG can stop at the first warning or ignore all, and reports only the first. Stopping refused
padded MJPEG. Ignoring would accept a padded frame that is also truncated, with grey rows. The brain therefore
uses libjpeg's own interface, which gives each warning's code, and a scan limit of 20 in place of 500. A missing
end marker is accepted only if the last pixel ends the file, since zeros after a truncation decode without an error.

**Memory.** Each worker could hold 1 GiB of images, which aborted brains under a 512 MiB limit. A fixed share for
each input (budget / `max_batch`) would refuse two VGA frames at large batch sizes. A pool that workers share
would let one hung worker block the others. Each worker has an equal part of the brain's budget, and splits a
batch that exceeds it.

**Video.** Frames are stacked in one file, which needs no new wire format. Blocks at a seam mix two frames' rows,
as at any sharp edge.
