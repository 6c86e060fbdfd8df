# Failover: the exact rules

The rules at commit b3d2116c, with the thresholds and special cases that [the protocol's page](../../../docs/design/protocol.md) leaves out. The other entries of this directory have the reasons.

## Messages

| Robot sends | Brain answers | When |
|---|---|---|
| `ChunkRequest` | `Chunk` or `GoLocal` | To the owner, when its previous reply or an `Invitation` says; at once after a scene change, a task, a permit, a failover or an outage |
| `Probe` | `ProbeReply` | Before the first request, while a reply is overdue, or before a handover |
| `BootRequest` | `BootReply` | Once per boot. Any brain forwards it to the site's leader |
| `SyncRequest` | `SyncReply` | About once a second, and at once after a change. It holds the robot's whole state: epochs, task, permit request and unsaved outcomes with their traces. In a takeover it carries observations, and its reply commands. A brain delays a sync that reports no change by up to 125 ms, to forward several together. Such a sync, and on a limited link its reply, waits for another packet |

A request carries the grant, the observation, the task and the **committed motion**: what the arm does if no
further chunk arrives. A brain that has never seen the robot can answer it. Only while the arm follows the
owner's chunks exactly is that motion omitted. `motion_lag_us` is the motion time that the control loop
has lost, by which the owner delays its copy of the plan.

## Time

All times are on the robot's `CLOCK_BOOTTIME`. A chunk expires at `observation_time + horizon` at the latest.
The robot takes that from its own record of the request, so a brain cannot extend it. The brain
stamps the start, and the robot drops a chunk that arrives after it.

- **The brain** maps the robot's clock by the minimum of arrival time less send time over a few seconds. A wrong
  mapping costs time, and nothing else.
- **The robot** measures what each reply takes beyond the brain's own delay, and states two margins: one that
  a few percent of the chunks exceed, and one that almost none does. Its samples expire, and outlive the owner.

A chunk names its parent. If that is not the robot's newest chunk, it runs only if it agrees with the arm's
motion at its start. The same holds for a lost chunk, which the owner stamps again when a probe asks for it.

A robot of this release needs a brain of this release. It reports an older owner, and leaves it.

## Failover

The robot leaves its owner by itself only when the owner cannot serve it. It is in one of four states:

| State | Entered when | The robot |
|---|---|---|
| Served | The owner replies | Sends no probes |
| Suspected | A reply is overdue, or none has come for as long as P4 allows | Probes its owner and its standby in rounds |
| Offering | The ledger or the owner requests a move, the owner is slow, or it or its path keeps failing requests until the coverage allows only a failover | Moves if the standby has capacity. It leaves a slow owner only for a much faster standby |
| Leaving | The owner reports that it cannot serve, or is stalled when the coverage or P4 allows only a failover | Moves once the standby can serve, or else asks the ledger |

| Replies while suspected | Conclusion | Action |
|---|---|---|
| The owner | A packet was lost, or the link is back | Stay. Retry at once, unless the owner still holds the request, or the robot is at an idle rate and has the coverage for a further request, a retry and a failover |
| Only the standby | The owner has failed | Send requests under the standby grant, then report it to the ledger |
| Only a seed brain | Both have failed | Ask the ledger for new grants through that seed |
| None | The link is down | Keep the grants, and probe less often |

A brain has failed once it has missed more rounds than the link's measured loss and jitter explain, and at
least three. Rounds are faster when coverage is short or only the standby replies, and slower when probes wait in a queue.
If neither replies, the robot probes all its seed brains, or one at a time on a link at risk. Only the time
above the link's shortest round trip counts as queueing. In an outage of over a second, a robot with spare airtime probes its standby three times
as often as its owner.

A refusal says whose fault it is. Only the brain's counts against the owner: not a request or a chunk that the
link delivered too late, and not an input that the policy cannot use.

A robot calls the ledger through its owner. An unanswered call is repeated after 80 to 300 ms (180 ms
without a usable brain) through the standby, and then through each seed brain that answers probes.

The robot adopts the new epoch at the tick where that epoch's first chunk starts. Until then the old
chunk keeps running.

### A path that passes only probes

A wrong MTU, a policer or heavy loss can pass small packets and drop large ones. A robot therefore judges each brain's path by
the chunks that it delivers. A request has failed if a probe shows that it or its chunk was lost, or if its chunk is late. Losses in an outage do not count.

| Event | The robot |
|---|---|
| Three failures in a row, or more if small packets are lost too. Failures that caused fallback count for 2 s more | Moves to the standby if that has capacity, before its coverage ends |
| The owner has lost eight more probes than the standby in 32 rounds, and three more for each that only the standby lost | Moves to the standby at once if that has capacity |
| 500 ms of fallback on a failed path | Moves to any standby that can serve |
| No reply for 500 ms, and none to a second request for 1.25 turnarounds, unless a trial runs. A queue, or a single request, doubles the time | The same, whatever the owner's probes show. If no request has arrived, the next ones have the minimum size until the fallback ends |
| No request has arrived for 250 ms and two turnarounds, not even one after a probe's reply, and the coverage leaves time for only two more | Moves to any standby that can serve |
| It has left a failed path | Makes no optional move to that brain for 30 s, doubling to 8 min, and asks the ledger for another standby |
| Three moves have not helped | Waits 1 s before the next, and then 2 s, or up to 8 s behind a queue. It can therefore need several seconds to find one path that recovers |

While a path fails without a queue, the robot's `refusal` and `fleetbrain robot list` name the path and what it loses, and the robot reports no
degradation of its access point. A new owner's first start delay follows the round trip of its probes.
