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

**The ledger thread queues, other threads write and sync.** I first rejected a writer thread, because
reads would need an overlay of the queued batches. A set of key hashes is enough: a read that hits it
writes the queue first, and few do. [ledger_throughput.md](ledger_throughput.md) has the gain.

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

## Reads with 55 million picks

The first figures, twice as slow as with no history, came from separate runs on a busy host. With both
clusters running and taking turns with each request, the gap is 8-20%, and 30-36% in the worst run. The leader's ledger thread
spends 35-180 us more a request. The profile shows no single cause: reading, checking and
decompressing blocks, filter and index partitions in each level, and page faults while the cache
grows. Debian builds RocksDB with assertions.

Median microseconds of three rounds of 2,000 requests, on 10 cores at load average 30-65. Compare
within a row: each experiment had its own noise.

| Experiment | Request | 10,000 picks | 55 million | With the change: 10,000 | 55 million |
|---|---|---|---|---|---|
| Prefetch on the helper thread | Lookup | 714, 704, 738 | 839, 841, 865 | 747, 754, 799 | 842, 840, 888 |
| | Feed page | 1,088, 1,112, 1,061 | 1,310, 1,288, 1,232 | 1,099, 1,138, 1,082 | 1,282, 1,329, 1,285 |
| 4 KiB blocks, files split by key prefix | Lookup | 1,297, 1,182, 1,368 | 1,408, 1,315, 1,527 | | 1,432, 1,298, 1,533 |
| | Feed page | 1,436, 1,536, 1,668 | 1,650, 1,690, 1,849 | | 1,724, 1,762, 1,882 |

- **Prefetching while the followers confirm the read** should have hidden the block reads. It narrowed
  the gap only by slowing the small history, with one more wake-up. Removed.
- **4 KiB blocks and `sst_partitioner_factory`** gained nothing and took 8% more disk. Dropped.
- **Keeping every filter in memory** (not built) would save about half of a lookup's block reads. It
  needs 70 MB for the task ids, to be read at each start, and grows with the history.

## Power losses on real files

The simulator's disk keeps the store's contract by construction, and a killed process loses no page
cache. So no test could see a missing sync, and two gaps in the write-ahead log had only been reasoned
about.

| Option | Verdict |
|---|---|
| A fault-injecting `rocksdb::FileSystem` | Not built: `LogFile` and the directory syncs make their own system calls |
| A device that drops writes, such as `dm-flakey` | Not built: it needs root in every test run |
| Define `fsync` and `fdatasync` in the test program, and record what each covers | Chosen: `SyncRecorder` in `tests/power_loss`. It also sees the calls of `librocksdb.so` |

`RepeatedPowerLossTest` loses power 100 times a seed, each time at a random sync, in recoveries too,
and continues from the image. The store must hold a prefix of the batches, with every acknowledged one.
Many batches fill exactly one 32 KiB block, because RocksDB reports any other gap by itself. Before the
fixes below, 5 of 40 seeds failed in each of two runs, always by a gap and never by a lost
acknowledged batch. The seeds differed between the runs, since threads decide the order of the syncs.
After the fixes, all 40 passed. The suite runs 4 seeds.

| Bug | Effect | Fix |
|---|---|---|
| A zeroed block directly after the empty batch that `DB::Open` writes after a torn log | The store held `a` and `c` without `b` | The first replayed batch must be the first one in the oldest live log file |
| The oldest live log file is empty, and the next is not | The store held only `c`. The store's own sync excludes this for a power loss, but not for a damaged file | The same |
| `open_store` created the store's directory, and then failed to sync its parent or was killed | No later open synced the parent, so a power loss could remove a store with synced batches | Each open syncs the data directory |

The filter used to look for a header of zeros, which is a list of known symptoms. It now compares the
batch with the first bytes of the file. It reads those before `DB::Open`, because a callback can only
stop the replay, and a failed read would then drop acknowledged batches. Nothing on the write path changed.

Each removal below was built, and makes a test fail.

| Removed | Test |
|---|---|
| The sync in `create_durable_directory` | `KeepsASyncedBatchInANewDataDirectory` |
| The sync after a quarantine | `DoesNotUndoAQuarantine` |
| The store's own sync after 2 MiB | `LosesAtMostTwoMebibytesOfAWriterThatNeverSyncs` |
| The sync of a stale disk that `fleetsim` restores | `RestoredStaleDiskSurvivesAPowerLoss` |
| `LogGapFilter` | `RepeatedPowerLossTest`, 3 of its 4 seeds |
| `fdatasync` in `LogFile`; the flush during recovery | `RepeatedPowerLossTest`, every seed |
| The check of `LogFailureLatch` after a sync | `FailedSyncTest`. Its first version passed, because it only reopened the live files |

`FailedSyncTest` fails each sync of a creation, a recovery and a flush in turn. I expected an abort in
one of RocksDB's assertions, or a lost manifest, and found neither.

The model has limits: a directory has either its synced or its current entries, and only a log file
gets holes. The other files keep a prefix of what was appended.

## A pick that was confirmed and dropped

A reading of the replica, the ledger, backups and the robot's journal found one more bug. A task is
submitted after the last backup, and picked. The ledger is restored, and the client submits the id again
before the robot reports. The report then matched no attempt of the new record, so the leader confirmed
it and changed nothing: the feed lacked the pick, and the task ran again. Only the opposite order had a
test.

Applying a pick always leaves its task `picked`. So for a task in any other state, a pick from an
earlier generation is new, and is now saved. If a robot has already picked the task in a later
generation, the report raises `picked_twice` once. No stored format changed, and the history hashes of
300 fuzz seeds are the same, because no scenario restores a ledger.

## Known limits

- A backup does not confirm its source's leadership. One from a leader that has just been deposed is
  consistent, but can lack what its successor has committed.
- A snapshot transfer starts again if either side restarts.
- `restore` cannot know the generations that were used after its backup; the operator passes
  `--generation`.

## Writes, reopening and routing in 0.5.0

A brain or offline command locks the data directory, and reaches it and each database through
their descriptors in `/proc/self/fd`. If the path comes to name another directory or none, as when
a volume is mounted late, the brain logs `data_directory_replaced`, drains, and exits with status 1.
Its next start uses the directory that is then at the path. If only `site-N/` is replaced, the
replica's next sync fails, and it reopens; if it has no sync within 2 s, the brain exits likewise.
A database deletes only files that it has created, or
that were there when it was checked.

1. The ledger thread copies commands to the store's `WriteBuffer`. While a sync runs, it first
   collects them for up to 2 ms.
2. The replica's sync thread inserts the buffer into RocksDB, writes the log file and calls
   `fdatasync`. Commands that arrive meanwhile share the next sync. The leader syncs while its
   followers do. The file has up to 512 KiB of zeros after its data, so most syncs change no metadata.
3. Only then does the replica acknowledge the entries.
4. A committed entry is applied, and its changes are written in one batch with the key `a`. That
   batch needs no sync: after a crash, the entry is applied again from the log.

Under load, a helper thread looks up a command's new task ids while the command is replicated, and
inserts large batches of changes. A command below 1 KiB, or a batch of under 16 changes, does not
wake it. A read of a key that is still in the buffer inserts the buffer first.

A replica that needs compacted entries pulls the state from another, in chunks of 256 KiB. It asks
for one at a time, or for four if an answer takes 10 ms or more. The source
reads from a RocksDB snapshot, so it copies nothing and keeps working. The receiver writes to the next
state slot, and one batch then switches the slot and erases the old state and the log. A crash before
that batch leaves the old state, and the transfer starts again. The receiver needs disk space for both
states.

| Failure | The replica |
|---|---|
| A system call fails, during an open too, or the disk is full | Stops at once, and reopens its database after 100 ms, or a twentieth of the time for which it has been failing, up to 1 s. That succeeds once there is space to replay its write-ahead log. Reopening counts as a restart |
| A sync does not return | Acknowledges nothing, and is not healthy after 3 s. The API keeps answering. After 2 MiB of further writes, it pauses its proposals and snapshot transfer until the disk has caught up |
| A write-ahead log is deleted, moved or truncated while in use | Fails its next sync, writes the log's batches from memory to a table file, and reopens. An orderly stop saves them too |
| A checksum mismatch, a missing file, or files that do not fit together | Moves the database aside, and restarts empty |
| A torn or damaged write-ahead log, or a gap in it | Keeps the batches before the damage, as an old disk |
| A newer version, or another site id or group id | Stays stopped and says why; the files are kept |

Before any file changes, each open and `ledger reinstate` check that `CURRENT` names the newest
manifest, that this manifest lacks no flushed table file, and that the oldest write-ahead log exists
and continues the last write in the table files. Damage inside a log, or the loss of a log after the
oldest, looks like a power loss, and leaves an old disk.

`RepeatedPowerLossTest` in `storage_test` checks the real store against power losses. It records
each `fsync` and `fdatasync`, drops a random part of everything else, and reopens the result.
`StoreFilesTest` removes, cuts, zeroes, flips a bit in, and rolls back each file of a store.

Any brain accepts a request and forwards it to the site's leader.

| Event | The forwarding brain |
|---|---|
| It knows no leader, or the leader's connection closes | Asks the site's replicas. The one that wins the election answers at once |
| The leader is silent for 80 ms while requests wait | Asks it, and after 40 ms more asks all replicas |
| The leader changes | Sends every pending request again |
| The call of a robot that needs a grant has no answer after 30 ms | Sends it again, up to four times, and for at most 125 calls a second per site |
| A request has no answer after 0.5 s | Sends it again, with backoff |
| 65,536 requests or 256 MiB are pending | Refuses further ones; the API answers 429 |

A brain starts a replica for each site that lists it, for each database in its data directory, and
when a site's leader contacts it after a membership change. An empty replica never creates a ledger.
