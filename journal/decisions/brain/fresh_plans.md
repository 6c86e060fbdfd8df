# Full batches at a distance, and fresher plans

Figures are from virtual time; ppm is avoidable fallback.

## `saturated_far_pool`

Working arms ask for all the capacity from 30 ms away. Release 0.4.0 gave them 82% of it, at 7.8 Hz (3 seeds). A temporary log of each plan showed
an offered rate of 9.4 Hz, and batches of 5 where 8 were planned.

| Change | Goodput | Hz | Seeds |
|---|---|---|---|
| None | 0.795 | 7.80 | 1 |
| No postponement; or a stagger of a whole interval. **Wrong guesses** | 0.794; 0.791 | 7.79; 7.75 | 1 |
| A robot awaits each reply only if the batch's jitter exceeds its round trip | 0.888 | 8.74 | 1 |
| A reply's `next_request_ns` excludes the periods of later requests | 0.939 | 8.97 | 1-3 |
| With all changes of this page | 0.936, 0.944, 0.942 | 9.21, 8.94, 8.82 | 1, 2, 3 |

The second fault affects any robot whose next request arrives before its reply leaves. The brain named the time after that later request, and the robot
added the period again. Fixing it also took `deferred_chunks` from 7.0 to 7.9 Hz. Its first version overflowed on a reply to an earlier boot, which UBSan found. Seed 3 misses 8.9 Hz at the same goodput, so more of its arms work.
Seed 2 has 102 ppm for working arms, against a limit of 100.

## Two observations

- **`min_rate_hz = 10` was no floor: 13 arms ran at 7.6 Hz, and none was shed.** A robot has one computation at a time, so `Admission` caps the minimum
  rates at one chunk for each batch of `max_batch`. With 80 + 4b ms and `max_batch = 16`, 13 arms run at 7.4 Hz. With 8, six of them are shed. This stays,
  and is now documented: enforcing the floor would stop arms of every policy whose full batch outlasts the default minimum's period.
- **`max_batch = 16` had more fallback than 8.** After any backlog all robots share one batch and return together, so the large batch persists although
  the plan needs a smaller one. With 16 arms at 31 + 11.25b ms, release 0.4.0 has 969 against 266 ppm, and 6.0 against 7.2 Hz for working arms (6 seeds).
  A batch now outlasts the period only if the plan needs its size. That takes `max_batch = 16` from 385 to 216 ppm and from 6.1 to 7.6 Hz (8 seeds);
  one size of slack gave 7.2 Hz.

## Changes

"A fifth" is `throttled_brains` without its faults, for 15 s, on seed 1. "Half" has half of its arms and brains.

| Change | Scenario | Before | After | Kept |
|---|---|---|---|---|
| Splice at one deviation, and trim up to 20 ms of the second | A fifth: plan age p99 | 264 ms | 255 | Yes |
| Postpone by 0.3 of the excess hold time | A fifth: rate | 9.69 Hz | 9.87 | As 0.4, at the nominal rate and without a backlog: otherwise simultaneous robots spread too slowly |
| A stagger of 0.5 or 1; half the postponement's tolerance | A fifth: plan age p99 | 264 ms | 266, 264; 267 | No |
| Half the reserve for activations | `load_waves`: rate; latency p99 | 9.00 Hz; 118 ms | 9.04; 123 | Yes. Without any: 9.08; 134 |
| After a slowdown, replies ask the excess working robots to move | `throttled_brains`, 2 seeds | 442 ppm; 482 ms | 169; 398 | Yes. Asking 40% more of those that fit: 205; 405 |
| Their queued requests are refused at once | Half, 4 seeds | 183 ppm; 405 ms | 89; 373 | Yes |
| Late batches on most other workers confirm a slowdown | Half, 4 seeds | 89 ppm; 373 ms | 171; 360 | Yes, for the plan age. The ppm vary by a factor of two between seeds |

Together they cost `mixed_brains` fallback, mostly of idle arms: 36 became 107 ppm (5 seeds), against a limit of 300.

## What remains

[Even batches](even_batches.md) and [eviction](eviction.md) continue from here.

| Scenario | Release 0.4.0, seed 1 | Now | Target |
|---|---|---|---|
| `throttled_brains`: working arms' ppm; plan age p99 | 70; 390 ms | 16, 157, 189; 350, 364, 359 on seeds 1-3 | 25; 350 |
| `busy_fleet`: plan age p99; latency p50 / p99 | 267 ms; 76 / 144 | 254; 77 / 145 on seed 1 | 230; 62 / 100 |

Before the rules for a slowdown, `throttled_brains` had risen to 187 and then 411 ppm on seed 1, across changes to placement and link control that were not bisected.
In its traces, a brain learns of a slowdown only when a batch ends, 250-500 ms later, and a discarded chunk then leaves a robot about 200 ms of coverage.
The latency of `busy_fleet` is that of its batches, which nothing here shortens. Margins from quantiles, and the spread of tasks over brains, were not tried.
