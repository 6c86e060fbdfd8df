# Chunk timings and task traces

## Problem

A slow or failed pick left a robot number and two timestamps. No metric was a histogram, and the simulator's budget had uplink, queue, model
and downlink as one part. Options marked "not built" were rejected by argument.

## Splitting the link's time

| Option | Result |
|---|---|
| Compare wall clocks | Wrong by the clocks' offset, which can exceed the delay. Not built |
| Halve the link's time | A full uplink, the usual fault, would show as half a downlink. Not built |
| Subtract the minimum of `RoundTripWindow` | Those minima come from other packets and other periods than the chunk. Not built |
| **Take the fastest recent exchange as symmetric, as NTP does** | The sum is exact, and added delay goes to its direction. A constant asymmetry is split evenly. Chosen |

The brain reports its three durations in the chunk, and the robot echoes its four in the next request. That costs 9 bytes a chunk and 7 a
request. The robot sends a hash of the model version that it knows, so the brain sends the name only when it differs.

## The trace

The robot computes the quantiles, because only it sees every owner of an attempt, its fallback and its lost chunks. Each quantile is a
logarithmic code within 2.2%. A trace has at most 96 bytes, and 3 more for its tag and length. It is not in the robot's journal, whose
writes delay an outcome; a restart before the report therefore loses the robot's part. The leader measures the pick cycle, so that works with every SDK.

The peaks of demand against capacity are in the leader's memory, and start again with each term. Prometheus has the longer history.

## What the checks found

| Check | Find |
|---|---|
| The fuzzer compares each trace with the arm's ticks | The fallback before an attempt's first chunk was missing. Fixed |
| The same check, seed 50 | The check itself ignored clock drift at an attempt's end. Fixed |
| The browser test of a slow link | The robot blamed the brain for a delay that only the link had. It now reports the path |
| The browser test of a green site in fallback | `base_delay_ms = 230` no longer causes fallback at a horizon of 800 ms. The test uses 560 ms, which gives about 25% |
| The browser test of a refused settlement | Closing the dialog before the request was sent reset the form. Fixed |

Seeds 301 to 3,000 had no trace failure. The Grafana dashboard's queries run on a real Prometheus in a test; the file was never loaded into Grafana.
