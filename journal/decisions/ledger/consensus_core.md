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

## Timing rules and limits of 0.5.0

- Everything proposed between two drains shares one write and one message per follower. The leader
  sends while its own write syncs, so a commit takes one round trip and one sync.
- Appends are pipelined: at most 256 KiB a message and 4 MiB in flight per follower.
- Each periodic heartbeat also repeats up to 4 KiB of unacknowledged entries, so a lost append or
  acknowledgement costs one heartbeat. A follower that is silent for 40 ms gets one every 10 ms, until
  it answers or times out.
- A follower acknowledges, and advances its commit index over, only the prefix that it has checked
  against the current leader.
- Committed entries are delivered 4 KiB at a time, or a quarter of the backlog up to 1 MiB, so
  that the caller sends answers and reads input in between.
- A member applies only entries that its own disk holds. A leader whose disk stays behind the
  commit index for 400 ms hands over. So does one whose syncs and stalls, in three of five seconds,
  take 60 ms more than three times those of a follower in the home zone.
- Memory holds 4 MiB of applied entries. A leader refuses proposals at 64 MiB of unapplied ones.
- Reads are linearizable and use no clock: a batch of reads waits for one heartbeat round.
- A follower that needs compacted entries pulls a snapshot. The leader suspends compaction for a
  follower that still answers, up to 20 million entries, so that one transfer is enough.

The leader sends a heartbeat every 30 ms. A follower starts a pre-vote after 1 to 1.5 election
timeouts of silence, and a member that has heard the leader recently refuses it. A leader that no
majority answers for a timeout plus 150 ms steps down and starts a pre-vote.

| Signal | Effect |
|---|---|
| The longest recent gap between heartbeats, or stall of this process | The timeout is twice that, between 150 ms and 1 s. One gap raises it to at most 300 ms or by half, so only recurring stalls reach 1 s. The measurement halves every 10 s. A gap above 1 s is a fault, and is ignored |
| A candidate's log is older than this member's | This member campaigns within 60 ms, if it has no leader |
| This process did not run | That time does not count toward the timeout |
| Round trips and sync times, up to 125 ms each | Widen the random spread, and the time that an election may take |
| Elections that ended without a leader | Each doubles the wait of its candidate and of its voters, up to 4.8 s |
| The votes took over 150 ms | The winner waits that much longer for its first replies |
| The leader's connection closes, or the leader restarts or asks for a pre-vote | Followers campaign after 5 ms, 10 ms apart in id order |

Median time from a leader's crash to its successor's first commit, in the core's simulation (virtual
time, 41 seeds, syncs of 0.5 to 1 ms). `raft_test --gtest_filter='ElectionTest.Replaces*' --gtest_output=json`
writes the medians to `test_detail.json`.

| Crash | Members | One-way delay | Pause |
|---|---|---|---|
| Silent | 3 | under 0.5 ms | 161 ms |
| Silent | 5 | under 0.5 ms | 154 ms |
| Connections close | 5 | under 0.5 ms | 9 ms |
| Connections close | 5 | 31 ms | 225 ms |
