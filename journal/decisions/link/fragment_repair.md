# Repairing fragment loss

## Problem

A 64 KiB request is 50 packets. At 0.5% loss, 22% of requests lose one. `camera.toml` needs 9.5 chunks
a second, a plan age under 350 ms, and at most 780,000 uplink bytes a second, which leaves room for
about five extra packets a request.

## Options

All are settings of `ChannelOptions`. `build/release/bin/fragment_repair_benchmark` runs one sender and
one receiver in virtual time: 300 Mbit/s, 5 ms delay, 2 ms exponential jitter, a 100 ms deadline. Each
cell is the share of messages that missed the deadline, then the p99 of the others in ms.

| Message and link | None | Resend | Parity 1:16 | Parity 1:4 | Parity 1:16 and resend |
|---|---|---|---|---|---|
| 64 KiB, 0.5% loss | 22.2%, 22.5 | 0.02%, 43.9 | 0.92%, 18.0 | 0.22%, 16.8 | 0.00%, 21.1 |
| 64 KiB, 3% loss | 78.4%, 22.1 | 0.40%, 78.3 | 21.7%, 20.7 | 9.65%, 19.6 | 0.00%, 42.6 |
| 64 KiB, 0.5% in runs of 4 | 5.55%, 22.8 | 0.45%, 40.1 | 1.90%, 17.2 | 0.15%, 16.8 | 0.15%, 31.1 |
| 64 KiB, 0.5%, 30 ms delay | 21.8%, 47.6 | 21.7%, 47.5 | 0.70%, 42.9 | 0.20%, 41.6 | 0.45%, 42.9 |
| 1 MiB, 0.5% | 97.5%, 48.2 | 0.00%, 79.6 | 18.0%, 49.8 | 3.50%, 50.2 | 0.00%, 67.6 |
| 5.5 KiB, 0.5% | 2.30%, 17.5 | 0.00%, 30.6 | 0.02%, 12.7 | 0.02%, 12.2 | 0.00%, 12.7 |
| Bytes sent per byte, first row | 1.054 | 1.060 | 1.138 | 1.328 | 1.140 |

End to end, in virtual time, on `camera.toml` cut to 100 arms, 5 brains and 30 s (seed 1; one brain of
five is killed, and one tick is 1.7 ppm):

| Repair | Chunks/s | Latency p99, ms | Plan age p99, ms | Uplink, bytes/s | Avoidable ppm |
|---|---|---|---|---|---|
| None | 7.68 | 122 | 514 | 674,000 | 215 |
| Resend | 9.79 | 141 | 364 | 678,000 | 43 |
| Parity 1:16 | 9.79 | 129 | 345 | 728,000 | 30 |
| Both | 9.88 | 131 | 337 | 729,000 | 37 |
| Both, without pacing | 9.88 | 130 | 333 | 729,000 | 25 |

## Decision

Both are on. Each alone fails on a link that users have: resend when a second round trip does not fit
the deadline, and parity at 3% loss or at 1 MiB. Together they cost 8% more bytes than resend alone.

- The plan was to keep only one. Resend was the favorite, for its 0.6% overhead, but its p99 is twice
  that of parity, and the robot's delay `d` follows that tail for every request.
- Parity also lowers the **median**, from 14.6 to 12.2 ms, which was not expected. Without it a message
  waits for the slowest of 50 jittered packets; with it, the slowest of each group is not needed.
- Parity 1:4 would exceed the scenario's uplink limit.
- Reed-Solomon (ISA-L) was not built. It would repair any 4 losses instead of one per group, but it adds
  a dependency to the robot library, and resend already covers the 0.9% that it would gain.

**Pacing gains nothing in the simulation**, and costs about 1 ms: the emulated access point has one
100 ms queue and no other buffer. It stays on for what the emulator lacks. A 1 MiB request is 840
packets, several times a default socket buffer, and a probe would queue behind all of them. The rate is
fixed. Deriving it from the deadline (finish within `d / 8`) would have added about 16 ms to each
camera request (estimated, not built).

**When to ask.** The receiver cannot tell loss from reordering, so it waits for three times the average
of a message's longest pause. The first version stopped sampling pauses once it had asked, so on a link
that delivers in bursts the estimate could never grow; it now also samples fragments beyond the highest
index seen. The sender ignores a request for more than a quarter of the message, because that is
congestion or an early request, and resending would make it worse.

**Replay.** With random message ids and "evict the oldest", replaying two old fragments would have
evicted the request in progress, and late parity would have opened a new reassembly and asked for the
whole message again. Ids now count up from a random start, and the receiver keeps a window of finished
ones.
