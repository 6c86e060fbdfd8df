# The contention model

## Problem

Link control was designed on one FIFO queue. In ns-3, a cell of the same rate gave 300 arms with 30 kB frames no timely
reply, and 300 arms with 600-byte requests at 10 Hz only 43%. ns-3 needs over 30 CPU seconds for each simulated second of a
saturated cell, so it can serve neither the fuzzer nor a run with real processes.

## Design

| Option | Result |
|---|---|
| The FIFO queue with a cost for each packet | It existed. Its capacity does not fall in overload, and it treats both directions alike |
| Decrement every backoff counter in every slot | Not built: 111,000 slots a second times 300 stations |
| Store each counter as an absolute slot number, in a heap | Chosen. 240 runs of 3.7 s with 300 stations take 1.2 s, and a whole scenario of 300 arms about 8 s |

The emulator used to return a packet's delay when it was sent. With contention the delay depends on later packets, so it
now calls a handler. The cell needs no timer: a packet that leaves it still has the path's delay ahead, and no window of
virtual time is longer than that, so advancing the cell once in each window suffices. That also lets ns-3, which does not
expose its next event's time, stand behind the same interface. The benchmark therefore contains no robot or brain of its own.

## Calibration

The standard fixes most constants, but not how long the other nodes stay silent after a collision. That value is fitted.
Cells are requests delivered / replies timely in percent, as means over 20 seeds.

| Load | ns-3, seed 1 | 0 µs, senders wait 45 | 25 µs, senders 43 | **30 µs** | 34 µs | 46 µs |
|---|---|---|---|---|---|---|
| 600 bytes | 100 / 43 | 100 / 48 | 100 / 39 | 100 / 37 | 100 / 34 | 100 / 29 |
| 600 bytes, video-class replies | 97 / 62 | 98 / 67 | 97 / 60 | 97 / 59 | 96 / 58 | 96 / 55 |
| 10 kB, video-class replies | 73 / 37 | 96 / 89 | 80 / 54 | 73 / 41 | 72 / 41 | 71 / 37 |
| 12 kB | 69 / 0 | 73 / 2 | 65 / 0 | 62 / 0 | 63 / 0 | 61 / 0 |
| 30 kB | 37 / 0 | 37 / 0 | 36 / 0 | 36 / 0 | 36 / 0 | 35 / 0 |
| 32 kB at 5 Hz | 67 / 0 | 92 / 40 | 79 / 15 | 74 / 10 | 73 / 10 | 73 / 8 |
| 7 kB, a tenth at MCS 1 | 84 / 11 | | | 71 / 1 | 67 / 0 | 66 / 0 |

The other five loads are timely in every column. Only 30 µs meets both criteria: at 25 µs, 3 of 20 seeds sustain the 10 kB
video load, and from 34 µs the slow stations differ by over 15 points.

Part of that difference is probably capture. The reference points come from an earlier ns-3 program, which places stations at different distances, where a frame at MCS 1
can survive a collision, and gave 84, 84 and 88% on three seeds. `wifi_ns3` gives all stations equal power, and 76%.
It reproduces the four other points that were repeated: 100 / 41 for 600 bytes, 100 / 100 for 10 kB, 70 / 0 for 12 kB and
36 / 0 for 30 kB.

Near the limit one seed says little: 32 kB at 5 Hz delivered from 63 to 100% on five seeds.

Two errors were in the test's load, not in the model. Staggering at equal intervals, with all working arms in a row, collapsed
the cell (0% timely) where intervals in proportion to airtime give 100%. Slow stations that all happened to be idle gave 98%
delivered instead of 66%.

## With the production cores

The link controller of 0.2.0, one seed, 16 s with a 4 s outage:

| Cell | Simulator | Working / idle Hz | Latency p99, ms | Avoidable ppm | Recovery, ms |
|---|---|---|---|---|---|
| 20 arms, 256 bytes | Model, with 46 µs | 9.6 / 10.1 | 68 | 0 | 172 |
| | ns-3 | 9.7 / 10.1 | 68 | 0 | 168 |
| 40 arms, 12 to 64 kB, RTS/CTS, a tenth slow, a crash | Model | 9.6 / 4.9 | 101 | 1,070 | 337 |
| | ns-3 | 9.7 / 4.7 | 94 | 1,109 | 361 |
| | ns-3 with `--drop-packets` | 9.5 / 4.8 | 121 | 719 | 326 |

After a drop, ns-3 3.37 repeats a block ack request at the minimum contention window, which overstates a collapse. Drops are
therefore off there by default.

That controller carried far fewer arms than the envelope (`measure_cell.py capacity`, seed 1, 10 Hz):

| Frame bytes | 256 | 4,000 | 12,000 | 30,000 | 65,536 |
|---|---|---|---|---|---|
| Arms | 129 | 109 | 109 | 62 | 30 |
| Envelope, random phases | 576 | 411 | 281 | 153 | 67 |
| Envelope, staggered | 588 | 429 | 293 | 166 | 81 |

Staggering gains 2 to 21% in arms, more with larger frames. Staggering whole batches instead of single arms keeps
[nearly all of that gain](#method-of-measure_cellpy-and-staggering), so full batches and a staggered cell do not conflict.

## Method of `measure_cell.py`, and staggering

All bisect to within 3% on three seeds, and take `--use-rts` and `--spatial-streams`. About a quarter of the arms work.

`capacity` finds the most arms with which fleetbrain keeps its promises, 90% of the working arms' rate, and at most 1,000 ppm
of avoidable fallback. Its **envelope** is the most arms that a fixed load allows: idle arms at 2.5 Hz, syncs inside requests,
no loss, probes or resends, and 99.5% of the replies timely for 30 s. A **timely** reply arrives within 200 ms, of which the
brain takes 80.

`codecs` does the same for JPEG and simulated video, with 70% of the arms working and the others held. The envelope of
video has frames of a quarter of the size.

`staggering` offers that load with 300 arms, and varies when they send, with an error of ±1 ms. Their 8 brains wait
up to 5 ms to fill a batch of 4.

| Request times | Largest frame at 10 Hz | Mean batch | Largest frame at 5 Hz | Mean batch |
|---|---|---|---|---|
| Random | 10.2-10.7 kB | 1.8 | 18.0-20.4 kB | 1.5 |
| Staggered by arm | 11.6-11.8 kB | 1.8 | 20.9 kB | 2.4 |
| Staggered by batch | 11.3 kB | 3.8 | 20.9 kB | 3.7 |

With RTS/CTS, all three carry 9.6 kB at 10 Hz and 20.9 kB at 5 Hz.
