# Judging a path by its chunks

## Problem

In 0.4.0 a camera arm never left an owner that answered its probes. Lost fragmented requests did not count against the owner, because a
full access point loses them on every path. Four open cases showed the kind: a small MTU on one path (29 s of fallback, blamed on the access point),
a policer at eight times the demand (15% fallback), a stale flow to a restarted brain (44 s), and a fuzzer seed whose arm got no reply for 111 s.
The robot also had three estimators of one link: round trips in `SessionTiming`, base delay, jitter and loss in `LinkMonitor`, and a second loss rate in `FailoverDetector`.

## Design

`PathState` holds all measurements of one brain's path. The `LinkController` stands for an interface, and owns a `PathTable` of up to eight, so
a second interface is a second controller. The split alone left the history hashes of `small`, `power_on_burst` and `contended_two_streams` unchanged.
A path that becomes active inherits jitter and loss, which mostly arise on the shared hop, and shifts its round trips by its own probes' distance.

`DeliveryMonitor` applies [the rule](../../../docs/design/protocol.md#a-path-that-passes-only-probes).

| Option | Why not, or why |
|---|---|
| Probes padded to a request's size | Adds airtime exactly when a cell is full, and shows neither a policer nor a lost chunk. Not built |
| Move only if the standby's probes are faster than the owner's | A small MTU delays nothing. Not built |
| **The move is the experiment,** with a backoff and a penalty | Chosen. Eight contended or saturated scenarios had at most 0.02 more owner changes for each arm on seed 1 |
| A backoff of up to 8 s, and no rejection of a standby after three moves | Tried first. When one of three paths worked at a time, an arm alternated between the other two for 14 s. One rejection now always remains, only for the brain that the robot has just left, and without a queue the wait is at most 2 s. The longest stop in that test is now 3.5 s |
| Decide only at each failure | Tried first. Link control slows the requests on a failed path, so a full standby took over 2 s. A timer now repeats the offer |

The brain's probe reply names its newest sent chunk. Without that, a chunk that is lost on every resend looks like a pending request.

## Policers

Moving does not help against a policer on the robot's uplink. 0.4.0 spread a request after three losses, and forgot that at its arrival.
`BurstLimit` keeps a pacing rate: it doubles the time at each loss, and decays it with each delivery.

Eight arms, 30 s, seed 1, virtual time. Each cell is avoidable fallback and the working arms' rate.

| Mbit/s, bucket, frame | 0.4.0 | Pacing after a lost request | Also after two repairs |
|---|---|---|---|
| 50, 32 kB, 64 KiB | 15%, 2.7 Hz | 0, 10.0 Hz | 0, 10.1 Hz |
| 10, 10 kB, 30 kB | 16%, 2.4 Hz | 0, 10.0 Hz | 0, 10.0 Hz |
| 20, 16 kB, 64 KiB | 19%, 2.1 Hz | 0, 10.0 Hz | 0, 10.0 Hz |
| 100, 64 kB, 150 kB | 17%, 2.0 Hz | 0, 10.0 Hz | 0, 10.1 Hz |
| 40, 3 kB, 50 kB | 100% | 0, 10.0 Hz | 0, 10.0 Hz |
| 13, 15 kB, 20 kB | 0, 7.5 Hz | 0, 8.1 Hz | 0, 10.0 Hz |

A resend request alone is no evidence: in a contended cell the second aggregate of a request waits for the channel, and the brain asks for the whole end.
Only a loss, or a reassembly that lasted until the resend, counts. Behind a policer, bursts last 1 ms and not 10.

A policer below the nominal demand needs smaller frames, so a loss at the longest pacing time lowers the byte budget.

At 30 Hz on a route of 300 ms, a fuzzer seed then stayed in fallback for good. The path's record held four requests, and the sender four messages,
so both had forgotten a request before its fate was known. The record now covers two round trips, and a heavy loss of an evicted message counts.
Such an arm, with 20 kB behind a policer at a third of its demand, still has up to 3.6% fallback (four seeds): each step of the limit takes two round trips.

## The arm without a reply

The first guess was the brain's window of finished messages. The cause was in the robot: after three losses it paced each request over its link's
period of 200 ms, limited to half its lifetime, while the owner's schedule sent one every 33 ms. The sender keeps four messages, so each was evicted before
its last fragment. Pacing now takes at most the actual period.

## Stale flows

The socket tracks silence for each destination. A change of port would lose the owner's reply in flight, so the previous socket still receives.
A timeout of 2 s, as for total silence, is too late for P4; it is 750 ms, and applies only while the robot still sends to that brain.

## Real processes

One run each, on a loaded host.

| Case | 0.4.0 | Now |
|---|---|---|
| Packets above 1,200 bytes lost on one path | 29.4 s of fallback | None |
| A policer of 50 Mbit/s | 2.2-2.8 Hz, 14-16% | 10.0 Hz, none |
| Stale flows, and the third brain drained | 44.3 s | None |

## Not done

A standby's silence is still judged by the owner's round trip, so a standby that is much further away can be reported as unusable at its first probes.
A robot that has left a failed path reports nothing about it, so an operator sees the fault only in the timeline of an arm that has stopped.
