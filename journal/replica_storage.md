# Replica storage, snapshots and routing

## Problem

A replica must acknowledge only synced entries, keep its memory and restart time flat over 55 million
picks, and be rebuilt while its site works. The ledger thread also sends heartbeats, so it may never
wait for the disk. Options marked "not built" were rejected by argument.

## Decisions

**One RocksDB database per site, for log and state.** One batch stores a command's changes with the
applied index, and one batch installs a snapshot. A separate log file (not built) would write less,
but needs an order between two files after every crash. One database for all sites (not built) would
let one corrupt block take every replica of the brain.

**The ledger thread writes, another thread syncs.** With `manual_wal_flush` a write is a memory copy.
A writer thread (not built) would save 15% of the ledger thread, but reads would need an overlay of
the queued batches.

**A failed read throws.** With an empty result and an error flag that is checked later (not built), the
state machine would take a failed read for "no such task", and create a duplicate.

**Snapshots are key ranges, received into a second slot.** Copying RocksDB's files (not built) would
be several times faster than the measured 236 s for 55 million picks. It would also copy the source's
log and vote, tie the wire format to RocksDB's, and leave the simulator without the real transfer
code. Backups use the same chunks.

**Indexes and filters are partitioned and live in the block cache.** Pinned, the filters of 110
million keys would need 140 MB and keep growing. The measured peak is 259 MiB in all, with a rebuild.

**A replica reopens itself after a storage failure.** Ending the process would also end the chunk
service and the brain's other replicas. Reopening is safe because every start is treated as an old
disk, and because RocksDB flushes what it recovers.

**A new leader tells the brains that asked.** Polling alone would add half an interval to each
failover, or need fast polls from 960 brains.

## What went wrong

- **A full disk aborted the whole brain.** Every simulated full-disk test passed; a 64 MiB tmpfs did
  not. Debian builds RocksDB 7.8 with assertions, and one fails when a file is written after an error.
  I blamed the write-ahead log and wrapped its file, and the abort stayed: it came from RocksDB's own
  `LOG`. With `LOG` discarded the wrapper looked useless, until a test that writes during a failing
  sync aborted without it. Both are needed. At first the test showed nothing at all, because the
  preallocated log file held the whole run.
- **Each reopen on a full disk replayed the log before it failed**, on the ledger thread. It now checks
  the free space first.
- **A failover after a restart took up to 772 ms**, not 200. The 80-140 ms that RocksDB takes to open
  counted as a scheduling stall, and the election timeout is twice the worst recent stall. Stalls of a
  recovering member are now ignored.
- **A graceful handover cost a forwarded request 23 ms**, because it waited for its retry timer. A
  refusal now starts the search for the leader at once.
- **Loading 55 million random ids stalled on level-0 files**, and took 533 s with one compaction thread
  and 416 s with up to three (both on a busy host, and the second also with mimalloc).

## Known limits

- RocksDB does not detect a lost tail of one write-ahead file if the next file survives. That needs a
  power loss within the one sync that follows a switch of files, and a disk that stores the newer file
  first.
- A snapshot transfer starts again if either side restarts.
- `restore` cannot know the generations that were used after its backup; the operator passes
  `--generation`.
