# The consensus core

## Problem

The only packaged Raft library lost acknowledged commits in 39 of 2,000 simulated runs, and neither
it nor etcd handles a rolled-back disk. We needed our own core, with a write pause under 300 ms after
a leader's crash and no needless elections on a busy host.

Options marked "not built" were rejected by argument; only the figures given were measured.

## Decisions

**Snapshots are pulled, and have no term.** Textbook Raft has the leader push them, and libraft had
three bugs in that path (a term change during an install, an acknowledgement before the sync, a
stall after the transfer). A snapshot holds only committed state, so any member's is safe to install
at any time. The core only says "I need one from member S", and later gets its metadata. The
transfer, which can take minutes, is not in the core at all.

**A member applies only what its own disk holds.** A leader could apply on its followers' syncs
alone. Then the stored state could be ahead of the stored log, and start-up would need a repair path
(not built). The cost is that a leader with a stalled disk stalls the group, so it hands over after 1 s.

**The membership target is in the log.** The first sketch had add, promote and remove calls. Each
caller would then have had to resume a half-done replacement after a leader change.

**Timeouts.** The median pause after a leader's crash, in the simulation (41 seeds, 5 members):

| Mechanism | Pause |
|---|---|
| Timeout of 150 to 225 ms alone | 154 ms |
| With the hint that the leader's connection closed | 9 ms |
| With the hint, at 31 ms one-way delay | 225 ms |

The hint is safe to get wrong, because the others refuse a pre-vote while they hear the leader.

A constant delay does not widen the gaps between heartbeats, so the round trip is not in a follower's
timeout; it only widens the random spread. The timeout follows the measured gaps. A stall of the
leader that exceeds the timeout is never seen as a gap within one term, so a follower also measures it
when the deposed leader's next message arrives. With that, 50 stalls of 250 ms cause at most 2
elections (`AdaptsToRecurringStallsOfTheLeader`). Gaps above 1 s are ignored. Otherwise a 2 s pause
would slow the failover after a crash a few seconds later.

## What went wrong

- With a 420 ms round trip no leader survived. Check-quorum gave a new leader 300 ms, and the round
  trip was only measured from heartbeat replies, which never came in time. The election's own duration
  is now the first estimate. A scripted test found it; the random simulation draws at most 40 ms.
- Check-quorum first counted recovering followers. Such a leader can commit nothing, yet its
  followers refuse pre-votes. It now steps down.
- The random simulation passed its first 16,000 seeds, which proves little until it is shown to fail.
  See [planted_bugs.md](../testing/planted_bugs.md).

## Cost

`build/release/bin/raft_core_benchmark` runs a whole group on one thread, with serialized messages and
100-byte commands. Entries per CPU second, range of three runs on an AMD EPYC at load average 68 on 32
cores:

| Members | Batch of 1 | 16 | 256 |
|---|---|---|---|
| 3 | 114,000-173,000 | 337,000-597,000 | 267,000-595,000 |
| 5 | 51,000-69,000 | 210,000-312,000 | 153,000-239,000 |

The ledger needs about 40,000 operations a second and puts many in one entry, so the core was not
optimized. In the simulation's profile over a third of the time is allocation.
