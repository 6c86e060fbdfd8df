# Link control, fragments and interfaces: the exact rules

The rules at commit b3d2116c, with the thresholds and special cases that [link control](../../../docs/design/link_control.md) leaves out. The other entries of this directory have the reasons.

## Rules

A request is **large** above 3.5 kB. A link is **busy** if the robot has yielded to a queue, or has not yet reached its
nominal large requests. A busy link is **at risk** of a collapse, unless a whole slow start has passed without a queue: no peak of delay,
and a mean over 4 s below 2 ms or the jitter.

| Aim | Rule |
|---|---|
| Measure the queue in both directions | The queueing delay is the round trip less the hold time, the request's transfer time, the minimum of the last 15-30 s, and the jitter. The jitter is measured on the uplink, because Wi-Fi delays replies first |
| Keep it at a few milliseconds | A slow integral term and a fast proportional one set the level. The target grows fivefold up to the minimum demand, so a robot that has yielded more recovers sooner. The recovery slows in proportion to the delay. Once frames grow, the delay of the first 3 s counts as noise, up to 4 ms |
| Ignore noise | A queue delays a request's packets together. Jitter that they do not share raises the target, by up to 30 ms. A single late reply, as after a pause of a host, counts as at most three targets until a queue has shown. A gap between the robot's own ticks excuses that much delay of the packets in flight |
| Start slowly | Fragmented requests start at the minimum rate and size, and others at a lower idle rate. Boots and first requests are spread over about 0.2 s, or up to 0.8 s at a minimum size of 12 kB. Without a queue, the nominal demand is reached in 1.2 s with small requests, and in about 16 s from 12 kB at 2.5 Hz to 64 KiB at 10 Hz |
| Leave a collapse | An outage, and each further consecutive loss of a large request, raises the level. Outages shed only a robot that has sent large requests. After an outage of a link at risk, large requests wait until a probe is answered promptly. The first prompt reply to a request ends the shedding that a collapse has caused |
| Do not feed congestion | On a link at risk or a silent one, probes and retries slow down to 250-400 ms; an active arm probes every 100 ms during what may be a roaming gap. A limited rate starts at its minimum with each task. An owner at its packet limit gets no copies, and requests and probes at most 1.33 times a period |
| Share channel accesses | A sync that is not urgent follows a request back to back. While airtime is short, and with video, so does one that acknowledges a task, and their replies follow a chunk |
| Keep chunks in time | The start margin grows with the recent peak delay. With video, or large requests on a limited link, the first delay beyond the jitter adds up to 90 ms at once. On a busy link, an idle camera arm's chunks start late, except after a failover |
| Tell a longer path from a queue | A delay that outlasts two halvings of the demand without a loss becomes the new minimum. So does one that stays the same for 250 ms while large requests wait |
| Fit a slow link | The byte budget is at most what the link carries in 70% of a period. Fragments are paced so that they put at most 50 ms into a queue |
| Pass a policer | If a request loses its end, or two in a row need it resent, fragments are spread evenly over more time, up to 70% of a period. Beyond that the byte budget falls. The pacing then shrinks again, more slowly after each loss. Consecutive losses of any fragmented request lower the budget too, and from the fourth they halve the rate |
| Spend airtime on loss only while it lasts | Chunks and small requests are sent twice above 2.5% recent loss, and three times above 7.5%. With spare airtime, high jitter also doubles them, and so does any loss in about 300 requests if a retry would come too late. Large requests get more parity |

The code is in `src/robot/session`: one `path_state` measures each brain's path, `link_controller` sets the level, and `link_demand` maps
it to a period and a byte budget. `delivery_monitor` leaves a path that fails.

## With video

A queue delays confirmations, so frames refer to older pictures and grow. These rules of `video_control` and
`link_probing` apply only while a robot sends video.

| Aim | Rule |
|---|---|
| Bound the queue | A request waits up to 250 ms for an earlier reply that is due, as far as the coverage allows. A full cell thus lowers the rate at once |
| Keep the quality | Most of an exchange's airtime does not depend on the frame. An active arm's size falls one unit of the level later, and for four times the queue |
| Return together | After an outage, the first frame has 40% of the nominal size, and each timely chunk adds a quarter. An arm with a chunk sends nothing for the first 250 ms, and then uses the longest margin |
| Probe less | Once every brain's reply would be overdue, rounds back off to 100 ms. In an outage, one round replaces each frame; held arms and ledger calls slow down to 300-400 ms, and probes of all seeds to 1.6 s |
| Fit a slow link | The byte budget is divided by the recent fraction of it that frames take, but not for a new owner's key frame |

## Fragments

| Mechanism | Behavior |
|---|---|
| Parity | One XOR parity fragment follows for every 16 data fragments. Groups are interleaved, so the 4 parity fragments of a 64 KiB request also repair 4 consecutive losses. This needs no round trip |
| Selective resend | If fragments stop arriving for three times their usual longest pause, the receiver asks for those that parity cannot repair, at most three times. The sender resends at most a quarter of the message plus 4 fragments, and nothing after the request's start time |
| Pacing | Fragments leave at 400 Mbit/s at most, in bursts of 32. Probes and pick reports are sent at once, ahead of the fragments that wait. On a slow link or behind a policer, link control spreads them further |
| Progress | While a message arrives slowly, the receiver says so every 40 ms, so that a robot whose probes wait behind its fragments does not fail over |
| Full send buffer | Fragments wait for room, until their message expires |
| Dead link | Only the receiver triggers a resend. While the owner does not answer probes, the robot sends no fragmented request |
| Memory | A brain holds at most 4 partial messages and 2.7 MiB per robot, and drops one 500 ms after its last resend request. A sender keeps at most 4 messages |
| Replay | Each fragment is sealed by itself. A replayed fragment of a delivered message is ignored |

A robot whose packets get no reply for 2 s moves to a new UDP port, which leaves a dead NAT or firewall entry
behind. It does so again after 4 s, 8 s, and then every 16 s. If only one brain is silent, and the robot still sends to it after 750 ms, it moves then.
The previous port still receives.

## Changing the interface

| The interface in use | The robot moves to the first one on which |
|---|---|
| Gets no reply for a round trip and three probes | Any brain answers |
| Gets none from the owner | The owner answers. Otherwise it changes owner |
| Passes probes, but loses or delays three requests, or two if fallback is near | The owner answers, and whose hold-down has ended |
| Has spent its budget | Any brain answers |
| Works, but is not the first | Seven of eight probes were prompt, and whose hold-down has ended |
| Is not the first, and the arm has been without a chunk for 500 ms | A preferred one answers promptly |
| Is not the first, and a reply is overdue | The owner answers promptly, if that one is preferred and had been silent |
| Is not the first, and has been silent for 10 s | Bytes are not metered, if that one is preferred |

A failed interface is held down for 1 to 1.5 s. That doubles, up to 64 times, whenever it fails within 10 s of a return.
If a missing chunk would show a failure too late, as at a short horizon, a probe follows each request of a working arm.
Each interface has its own link control. A backup starts at the minimum size and rate, because all arms of an access point arrive together.

## Metered interfaces

An idle arm sends its smallest requests. A working arm's observations start small, and take about 10 s to double.
The budget counts IP packets in both directions. It is full at each start of the runtime, and refills continuously.
Below half of it, a working arm yields size and then rate. With none left, the interface sends nothing until 1% has refilled.
A backup that is not in use costs one probe every 5 s: about 4 MB a day. While no brain answers at all, it costs about 25 MB a day.
