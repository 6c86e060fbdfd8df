# Review of the full video cell

The review covers ed2311e0, c3c580c2, fb99e6f4 and 9b5b7784: VP9's settings, the shared access of a task's acknowledgement, the omitted committed motion, and the predicted queue.
It found no fault.

| Run | Result |
|---|---|
| 18 video arms on three real brains, with a batch of 105 ms, so that a chunk awaits its start at most requests. A kill with a restart after 0.2 s, pauses of 0.25 and 3 s, a one-way partition, and an access point's outage | No violation; 142 of 142 picks saved; the longest recovery took 394 ms |
| The same in virtual time, seeds 901-906, against b8ca1118 | No violation. 710-2,150 ppm against 1,030-2,110. The rate was 1-2% lower on each seed; other changes lie between the two commits too |
| `benchmarks/video_link/run.py` at 640 x 480, with a hard cut every 0.5 s, 2% loss and the owner's kill | Every image decoded, at five qualities. Each run had one key frame and no fallback |

Remarks:

- `kFullCellDelay` is a constant of 90 ms from one emulated cell. No other cell's queue was measured here.
- With those cuts, a frame of 640 x 480 takes 8-11 ms to encode and 3-4 ms to decode, against 1 ms each as JPEG.

The only changed check is the planted bug for a lost parent, whose edit follows the new code and plants the same fault. Brains of 0.4.0 were not run with the omitted motion.
