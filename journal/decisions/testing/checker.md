# The history and the checker

## Problem

The design point has about 25 million requests, each with a reply and a run of ticks, written by
hundreds of threads on many machines. The fuzzer needs the same checker for runs of a few thousand
events, at 50 ms a run. And the checker must not take the product's word for anything.

Options marked "not built" were rejected by argument.

## History

**Shards, not one ordered stream.** A merge by time would need one pass over everything on one core,
and writers that emit in time order, which a run of ticks cannot: it is known only when it ends (not
built). Every promise concerns one robot or one site, so writers partition events by robot and by site,
and each thread loads one shard, sorts it and checks it. The checks are then plain loops over vectors.
The cost is memory that grows with the run: 1/256 of the robots' events per thread.

**Events are encoded without state.** Deltas between events would be smaller before compression, but
then the bytes of an event would depend on its neighbors. Without them, the history hash is a sum of
per-event hashes, equal for any thread count and any order. Zstandard takes `camera.toml`'s 649,000
events to about 9 bytes each; as JSON Lines they take 137.

**One description of each event** (Boost.Describe) drives the encoder, the decoder and the export.

## Where the definitions left a choice

**P4 needs a cause.** "From a kill to the next cloud tick of a fallen-back robot", read naively, charges
a robot whose scene changes 0.7 s after an unrelated kill with a 760 ms recovery, above
`access_point_reboot`'s limit of 500. Counting only robots that are in fallback at the kill misses the
victims, which fall back one horizon later. A recovery now counts if the robot has run no chunk that it
requested after it. A robot that is stuck without any fault is then no P4 violation, so
`unexcused_fallback_max_ms` reports it.

**`recovery_max_ms` includes suspended time.** The exceptions decide only the violation. That made
`ledger_faults.toml` miss its limit (2,157 ms) with no violation: some robots had both owner and standby
among their site's five replicas, which lose power together. The figure was left as defined, and
placement was changed.

**The quorum comes from the faults, not from the ledger.** If the ledger's own status suspended P4, a
ledger that failed to elect would excuse itself. The model follows kills, pauses, partitions and lost
disks. The fuzzer's harshest conditions were added to it later as assumptions: a stalled disk, a cloned
member and 10% loss between brains count as no quorum. They widen the exception, for virtual-only
faults, and `docs/history_format.md` states them.

**P5 is statistical.** A robot cannot tell a brain that sent late from a network that delivered late,
and the brain's reported hold time is the product's word. More than 25% late chunks from one brain in
5 s is a violation. Anything less shows only in `late_chunk_fraction`.

**An acknowledged pick that ends `in_doubt` is a violation**, unless the robot restarted between the
place and the acknowledgement. "Saved or in doubt" alone would pass a ledger that acknowledges before
its sync, because a lost outcome ends `in_doubt` too.

## A wrong guess

The first version excused a tick by its scheduled time. With real processes a scene change can fall
between that time and the tick's clock reading, which cost one false avoidable tick per scene change:
40 ppm on `fleet.toml`, against 0.2 ppm once the first tick of a run was judged by its clock reading.

## Checks that had been too loose

| Problem | Rule now | Rejected |
|---|---|---|
| A hanging input failed five batches on four workers and passed, because the checker excused what P8 allowed, whatever happened | `worker_failure` events; only those workers are excused, and their number is bounded | Reading the brain's log in real runs: it is rate-limited, and has neither the batch's start nor overruns. The simulated policy writes a file of its own |
| Deferred chunks counted as cloud control | A chunk starts on time or never | |
| No bound above a turnaround of 200 ms | `(1 + 3 * failovers + losses) * T` | Counting the robot's own epoch changes and unanswered requests: a robot that flaps or is ignored would extend its own limit for ever. A failover needs a brain that the faults made unusable, and losses are capped by the link's loss rate |
| 183 s more of drain for short permits, which three seeds at other timings still exceeded | The drain lasts while attempts start, and each task's wait is bounded from the end of its backoff | The sum of the idle times instead of the longest: seed 5000335 failed on the gaps between the tasks of a backlog |
| No P4 after a clone, even once the clone had ended | The copy with the higher boot count is checked | The robot's own `kFenced` state, with which a wrong fence would excuse itself |

The first real run under the new P2 had 118 violations, most by one tick and without any deferral. Lost motion time
made a chunk's offset negative, and the tick waited for it to reach 0. Virtual time has no wake-up jitter, and
showed this only after `robot_pause`.

Five seeds were the checker's own errors. In 9515831, 9516400 and 9523957 the only reachable brain shed the robot, and
in 9588776 the robot had dropped its grants for a new generation, each without a quorum. Their recorded histories now
have no violation of P4. In 9509758 a restored replica had stopped on its version.

The stricter P8 found that a quarantine is forgotten when the brain that imposed it restarts before the leader knows
of it, so that the detection costs two more batches. The limit was not raised for that.
