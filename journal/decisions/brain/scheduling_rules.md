# Scheduling: the exact rules

The rules at commit b3d2116c, with the thresholds and special cases that [scheduling](../../../docs/design/scheduling.md) leaves out. The other entries of this directory have the reasons.

## Four rules

**1. Stamp late.** A request names a window for its start, and the margin that the robot's own downlink needs.

- When the batch starts, the brain chooses the **splice time**: the batch's predicted end with an allowance for its
  jitter, plus the margin. The allowance is larger if the horizon holds fewer than three batches. The policy gets the motion up to that time, and the previous plan after it.
- When the batch ends, the brain stamps the start. A chunk for an arm at rest is shifted to the earliest start. Any
  other starts at its splice time, or is trimmed after an overrun. Beyond 50 ms of trimming, it is sent only if it agrees
  with what the arm does by then.
- A working arm with large requests asks for two copies of each chunk, unless its link is full. That halves the jitter in its margin.
- Time beyond the coverage is fallback, so a robot with too little coverage gets smaller allowances.

**2. Order by coverage.** Robots whose coverage does not last until the next batch go first. Then come those whose coverage
leaves no time for a retry and a failover, the shortest first. The others go by arrival, with idle arms one batch behind
working ones. A request is refused only if its chunk could not be used.

**3. One computation for each robot.** A newer request replaces a waiting one, and waits for a running one unless the
scene has changed. Each chunk continues the previous one, even if that is still on its way, and names it as its parent.
The robot drops a chunk that does not continue its plan. A slow policy therefore lowers the rate, to one chunk for each
batch time. A probe can ask for a lost chunk, which the brain resends at most once a round trip. A working arm asks only if
the next chunk would not follow soon.

**4. Invite requests.** Observations should not age in a queue, so the brain says when to send.

| Situation | The next request is sent |
|---|---|
| Batches are short | At the time that the previous reply named. At the nominal rate, the brain shifts these times until the requests arrive at equal intervals. A request that was held for longer than planned also postpones the next one |
| The wait for a worker is well above the round trip | On an `Invitation`, to arrive just before its batch. Without one, the robot sends up to a batch later. If the horizon holds fewer than three batches, it sends at its due time, and the worker waits briefly for a late request |
| A queued request has aged by a quarter of the coverage that two turnarounds leave, and a round trip is short | On an `Invitation` when the worker is free, which waits for it |
| A batch outlasts the period, and its jitter exceeds a round trip and the wait for a worker | On the arrival of the previous chunk |

## Batches

- **Cost model.** The brain fits `base + per_robot * size` to its own batch times, and uses a size's own mean where that
  differs, as next to a padded size. It follows a change of speed within three batches, or one if batches are long or most other workers are late too. A
  single stall does not change it. Repeated stalls lower the capacity, until three of their mean gaps have passed without one.
  An idle brain replays a recent input to keep the fit current. Before its first batch, a brain splices at the end of a robot's
  coverage, or half a horizon ahead.
- **Size** is at most `max_batch`, and at most the size at which the most robots keep their coverage. A smaller batch
  runs if it has the higher throughput. A batch outlasts the period of working arms only if the demand needs its size.
- **Layout.** A batch holds only requests with equal tensor names, types and shapes, in any order, so layouts alternate. One batch
  of each must fit half of the horizon. Otherwise whole layouts are shed: first those with only idle robots, last those with a task, and among equals the smallest.
  A shed layout returns within a second of fitting again. Give such arms a pool of their own.
- **Workers run batches of equal size.** The brain plans the smallest size at which they keep up, and they share a backlog.
  A batch takes the whole queue only if the brain has one worker, invites requests, or a robot's coverage is short.
- **Workers are staggered**, so that a request waits for a fraction of a batch.
- **The horizon must hold two turnarounds** (a batch and a round trip each). With less, each chunk expires before the
  next one starts. The status then names the horizon that the policy needs.

## Overload

A robot's demand is the rate for its activity, or less if its link allows less; a held one has none.
Capacity is the policy's measured
throughput, or the packet limit if that is lower. **Load** is the demand of
active robots at `rate_hz` and idle ones at their minimum, over the capacity.

With capacity to spare, active robots get `rate_hz` and idle ones `idle_rate_hz`. Otherwise the brain degrades in this
order, and always keeps 1-3.5% of its capacity for extra requests, less with more workers:

| Step | Down to |
|---|---|
| 1. The idle rate | `min_idle_rate_hz`. By default, the rate that leaves coverage for a retry and a failover, but at most the active rate and two requests a horizon |
| 2. The active rate, evenly | `min_rate_hz` |
| 3. A stable subset of idle robots goes local, in equal fractions across sites | |
| 4. Active robots go local, those with a task last | |

- No rate falls so far that a chunk would expire before the next one starts. A robot whose chunks end before the horizon has its own
  minimum rate, whose period is one batch shorter than its chunks. So does a robot with a jittery link, also under link control.
- `min_rate_hz` is a floor while all robots fit at it. A robot has one computation at a time, so more robots can need batches that outlast its period.
  The brain then serves them below that rate, and sheds only beyond its capacity at `max_batch`. Lower `max_batch` to shed instead.
- A robot that becomes active is served at once, even if it was shed. At over 3,200 requests a second, or near the limit of
  packets or decoding, it displaces only robots of a lower rank, or of a site with a larger fraction.
- A slight overload sheds nobody for one horizon, during which running chunks cover it.
- A shed robot keeps asking, and moves if its standby can take it without shedding. The standby reserves the capacity
  that it offers.
- Frequent scene changes also lower the idle rate, because smaller batches end each hold sooner.

If your policy works at a lower rate, lower `min_rate_hz`: more robots then stay under cloud control in deep overload.

## Failures that leave a brain reachable

| Failure | Detection | Response |
|---|---|---|
| Slow policy | The cost model | Lower rates. For one horizon the brain accepts no robot, and asks twice as many working arms as no longer fit to move to their standbys. It plans without them until they send again. Placement moves the rest. A robot leaves by itself if the planned hold time threatens its coverage and its standby is much faster |
| Stall | Batches overrun by a fifth of the horizon, or are late right after that | A robot stays until the last time at which a failover prevents fallback |
| Hung or failed worker | A stall lasts for a horizon or 1 s, or a batch returns an error | The capacity falls. With no worker left, every answer requires a handover |
| A worker's chunks are invalid for every input | A known good input gets an invalid chunk too | The worker is corrupt, and counts as failed |
| One robot's input fails the policy | It fails again in a batch of its own | Quarantine; the robot keeps its owner |
| One-way link to robots | The standby answers probes and the owner does not | Failover; the ledger avoids that brain |
| Owner and standby both lost | A seed brain answers probes and they do not | The ledger issues two new grants |
| Cut off from other brains | Missing reports | Its robots stay; it gets new grants only for robots that have no other usable brain |

## A brain's packet limit

The kernel steers each robot's packets to one of up to 8 shards, one for each core. Shards decrypt, reassemble
and encrypt apart from the scheduler, on as many threads as the load needs. Each thread has a socket, whose buffer
Linux caps at `net.core.rmem_max`. The usual 208 KiB loses requests at hundreds of MB/s;
`deploy/systemd/sysctl.conf` raises it to 8 MiB.

| Busiest shard's CPU time | Effect |
|---|---|
| Up to 70% | The measured limit bounds the brain's capacity. The scheduler lowers rates and sheds robots to stay within it |
| Beyond 85% | Whole requests are dropped, robots taking turns. Each is answered with `GoLocal` if its first fragment arrives |

Near the limit, the brain reads one whole request a second of each shed robot, to see whether it has become active.
These take at most a tenth of the limit, so more shed robots take turns.

The `fleetbrain_bulk_` metrics give the utilization, the limit in bytes and packets a second, and the drops.
Small requests have a limit of their own.

## Held arms

| Topic | With `idle = "hold"` |
|---|---|
| Frames | A held arm compresses and sends no tensors. Its first request with a task has a new observation, captured once the tick after the one that delivered the task has started |
| Rate | Four requests a horizon, and at most half of `rate_hz`. It falls to the minimum idle rate if `min_idle_rate_hz` is set, on a link at risk, or if the brain's packet limit is below the nominal rate of all its arms |
| Sensor faults | A held arm calls `capture_observation` about once a second, only to check the data's age. A stale or failed camera sets `refusal` and ends cloud control, so the arm gets no task. That takes about 1 s longer than with `"run"`, or 2 s for images without a capture time |
| Wrong tensors | The policy runs once on the first observation of a new or restarted arm, unless other requests are queued. An arm that it refuses, then or during a task, is not held until it has accepted one. The policy must not skip its model for this call, which also measures its speed |
| Worker faults | A brain without requests for its policy runs one input every 0.3 to 1 s, on each worker in turn: a recent one, or else the policy's example. With no usable worker it is not ready, and its arms get no task. They stay held until they have moved to another brain |
| Capacity | Only working arms need an accelerator. Held arms are never shed, but their requests count against the packet limit. Until a brain has measured its capacity, it takes one task for each site and load report |
| A wave of tasks | Assignment stops where a brain's working arms would fall below `min_rate_hz`. The other tasks stay `queued`. Beyond the throughput of the batch sizes that have run, each load report admits at most one more task of a site |
| Counters | `held_robots` and `held_chunks` in the status, `fleetbrain_held_robots` and `fleetbrain_held_chunks_total` in the metrics, and `held_chunk_fraction` in `fleetsim` reports. `chunks` and `fleetbrain_chunks_total` count only the policy's |

## Decoding on the brain

A brain decodes each admitted request once, when it arrives, for a Python policy and for an openpi server alike.
It has one decoder thread for each core that it may use: at least 2, and otherwise at most 64 and one for each 256 MiB of its memory limit.

- **Capacity.** The brain measures the time of a request, and plans for 90% of its decoders' time. Beyond that it lowers
  rates and then sheds, as for a full accelerator. A shed robot's images are not decoded. Compare
  `fleetbrain_decoding_capacity_hertz` with `fleetbrain_capacity_hertz`: if they are equal, add cores.
- **Fairness.** A robot occupies one decoder at a time. Robots whose images take more than a fifth of the horizon, while
  those of others do not, share half of the decoders and lower no other robot's rate beyond that.
- **Memory.** Decoded requests that wait for a worker take at most the sum of the workers' budgets. Others wait compressed.
  The reference pictures of video take at most 1/8 of the memory limit. Any decoder can continue any robot's stream.
- **Transfer.** While a Python worker computes, the brain copies its next batch into memory that it shares with that
  process alone. Raw arrays take this path too, if an observation has an image or 64 KiB of them. If another worker becomes
  free first, the inputs are copied again, so a brain that its decoders limit copies no batch early. A worker has at most four buffers. While the policy keeps arrays of all four,
  and for a rerun after an exception, batches go through the worker's socket, which is slower.

## Worker caches

The warm-up and calibrations get empty caches of their own. `serve_policy(..., free_cache=function)` is called with each cache
that is no longer used: when its memory goes to another cache, or at the first batch after four horizons without a request.

- A robot's requests wait for the worker that has its cache. A new cache goes to the worker with the fewest robots.
- The ledger moves a robot to another brain only between attempts, unless its owner fails, drains or refuses it.
- Both stages run in one call of the worker, and both count in the load. Refreshes that fall due together are spread over several batches.
