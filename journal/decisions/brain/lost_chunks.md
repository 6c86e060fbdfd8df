# Lost chunks, and the regressions of the late start

This is the record of the unreleased commit 1cf4112a, with its figures. [The port](timing_port.md) says which rules the product has.

[The late start](../link/late_start.md) left five regressions and three misses. Figures are from virtual time; ppm is avoidable
fallback, as a mean and a maximum. "A fifth of `fleet`" and "a quarter of `bad_wifi`" have that share of the arms and brains.

| Finding | Cause | Change | Before | After | Seeds |
|---|---|---|---|---|---|
| A fifth of `fleet`: latency p99 | 0.5% of the chunks were lost and resent about 100 ms after their observation, and stalls delay a similar share. Without stalls the p99 was 67 ms | At the active rate, resend only if no fresh chunk follows soon | 79 ms | 68 ms; b14f337 has 61 | 2 |
| `long_wan_crash`: rate; plan age p99 | After one loss, every request restarted the chain, because it reported a drop or ran a chunk of an earlier restart | A request names the dropped chunk, and a chunk between two links restarts nothing | 8.1-8.4 Hz; 735 ms | 9.86 Hz; 487 ms | 2 |
| `bad_wifi`: late chunks | Copies halve the mean jitter, but not the tail of a packet whose copy is lost | A safe margin of 10 jitters, not 8 | 0.104-0.115% | 0.046%, on a quarter | 2 |
| `one_jittery_link` | The longest period ignored the robot's own jitter | Subtract its guard time and safe margin | 841; 2,542 | 393; 1,986 | 10 |
| | Link control took jitter for a queue, and fell to the mean robot's minimum rate | The same bound for link control | 336; 2,415 | 126; 472 | 30, 27 |
| `jittery_accelerator_working` | Two extra requests for each task took all the spare capacity | None for a permit when coverage is short | 274; 590 | 169; 425 | 10 |
| `slow_call` | The next probe came after the coverage had ended | Each probe halves the remaining coverage | 2,376; 3,306 | 2,038; 2,853 | 10 |
| | A resent chunk for an arm at rest was trimmed, and then dropped | Shift it whole | 2,028; 2,694 | 1,848; 2,353 | 16 |
| | No resend before the chunk's start | Resend it unchanged | 2,209; 3,018 | 2,134; 3,058: within the noise | 20, 18 |

## Not fixed

[Timing margins](timing_margins.md) has the later causes of the last three.

- **`overlapping_faults`.** In an outage a robot probes every 125-375 ms, because its requests show the outage's end. They do
  not if the owner has failed meanwhile. A probe in every period gave 8-9 ppm against 29-50. But `access_point_recovery`, at 95%
  of its airtime, rose from 19 to 4,700 ppm, and to 3,300 with an interval of an eighth of the silence. Both were reverted.
  Untried: probe only the standby in the extra rounds, or only on a link with spare airtime.
- **`slow_call`** still misses on about one seed in five. Scene changes cost about 650 ppm, because a batch outlasts the
  excused time, and most of the rest is roaming gaps that outlast the coverage. The row for the shift includes the faster probes.
- **`load_waves`** has 9.02 Hz against a limit of 9, and 8.99 when idle arms got no resend either. They now get one.
- **Released SDKs'** arms per accelerator were not traced.

## Tried without gain

| `jittery_accelerator_working`, from 274 | ppm |
|---|---|
| Invite robots past queued requests that have more coverage | 328 |
| The same with 4 or 6 reserved hold times, not 3 | 561, 1,406 |
| An uninvited robot waits two batch intervals, not one | 635 |
| From 173: a guard of 8 jitters; invitations 1.5 deviations early | 186; 239 |

In `slow_call`, a splice at one standard deviation equals two (2,032 against 2,038), and three is worse (3,035 against 2,209).
Without the replacement of stale requests it has 15,827, so that mechanism stays.
