# Ledger write throughput

## Problem

The goal is twice the durable writes of a three-node etcd, with 256 clients and one record a request.
I expected etcd at the 19,000 a second of the early research. That figure was for 8 cores; on 32 it
reaches about 32,000, and the first version reached only two thirds of that.

etcd is driven through gRPC, its fastest interface. Each figure is the range of three runs on an idle
32-vCPU machine. Runs on the shared development machine were useless: at load average 60 they showed
fleetbrain ahead when it was behind.

| Version | Clients on all three nodes | Clients on the leader |
|---|---|---|
| Everything on the ledger thread (`468633a`) | 20,400-24,300 | 14,500-16,700 |
| API threads, B-tree of open tasks, mimalloc (`694bbb6`) | 45,700-46,200 | 44,300-48,400 |
| The same with jemalloc preloaded | 47,300-48,500 | 45,300-48,000 |
| Before the next row, in its session (`f9e79e1`) | 49,800-51,300 | |
| Immediate peer writes, commands batched behind a sync (`8eeed1f`) | 49,500-56,800 | 52,100-59,100 |

The idle machine was rarely available, so single changes were compared by the leader's ledger-thread
time per write on the busy one, which varies by about 10%:

| Change | Microseconds a write |
|---|---|
| Start | 47 |
| HTTP sockets and JSON on API threads | 25 |
| B-tree with an inline 8-byte prefix, for `std::map` | 23 |
| jemalloc, mimalloc or tcmalloc, for glibc's allocator | 18, 20, 18 |
| Immediate peer writes and batching | 19.6 to 18.9: within the noise |
| A Protobuf arena for each applied command | No gain that could be seen; removed |

## What limited it then

The leader's ledger thread is about 85% busy. Its profile is flat: the lookup that refuses a duplicate
id 18%, RocksDB writes 15%, peer sockets and sealing 18%, allocation 15% (partly inside the others).
Threads for peer I/O and for RocksDB writes would remove about a third. They were not built: the first
adds wake-ups to every brain, and the design point needs 6,667 picks a second over 40 leaders.

## Second pass: 8% less CPU, and the target is still missed

The guess was that the leader's ledger thread is the only limit. It is one of two. At 43,000 writes a
second it was 78% busy, the followers' 64%, each API thread under 30% and each load generator thread
about 1%. With the stores on tmpfs the rate rose only to 52,000, at 89%. When other programs used the
disk, it fell to 32,000, at 58%. Twice etcd's best run needs under 13 us a write and a fast sync.

Leader's ledger-thread microseconds a write, in alternating 3 s runs on the shared 32-vCPU machine.
Each row includes the rows above it, except where it says otherwise.

| Version | Disk, load average 27-38 | tmpfs, 26-29 (1) | Disk, 19-27 |
|---|---|---|---|
| Before | 19.2, 18.0, 18.0 | 18.5, 17.7, 19.8 | 19.6, 16.8, 15.5 |
| Forwarded responses sent before the state's write | 18.8, 18.5, 16.9 | | |
| B-tree entries of 16 bytes, not 32 | 17.7, 16.8, 18.1 | | |
| Operations serialized on arrival from a reused message; RocksDB's batch reserved | 17.1, 16.5, 16.7 | 16.5, 17.7, 14.8 | 16.0, 15.4, 15.9 |
| The same with jemalloc preloaded | 16.9, 15.6, 15.5 | | |
| **Kept:** the B-tree and allocation rows only | | 16.8, 17.3, 16.2 | 17.0, 15.2, 14.9 |

(1) System tests and a spinning SCHED_FIFO thread ran at the same time.

`run.sh writes --seconds 3 --rounds 1`, alternately, at load average 20-33:

| | Writes/s | etcd | Ratio |
|---|---|---|---|
| Before | 48,400, 50,800, 50,400 | 31,800, 28,900, 30,600 | 1.52, 1.76, 1.65 |
| Kept | 53,700, 50,400, 50,000 | 32,700, 31,400, 22,200 | 1.64, 1.61, 2.25 |

The CPU time fell in every pair. The change in the rate is within the noise.

- **Sending responses before the state's write** should shorten the closed loop by 0.1 ms. The rate was
  28,500-33,900 against 34,100-35,900 by itself, and no different in combination. Dropped.
- **Huge pages** (`MIMALLOC_LARGE_OS_PAGES=1`) took 16.7 and 18.2 us against 16.2 and 16.7. Dropped.
- **jemalloc** saves about 4%, too little to change the allocator of every brain.
- **Overwriting a zero-filled file** takes 0.3-0.7 ms a sync where appending takes 0.65-0.87 ms (three
  processes, 20 kB and `fdatasync` each). It was not built into the write-ahead log, because it changes
  how recovery finds the end of a file. With a writer thread for state changes (11% of the ledger
  thread), it was the next thing to try.

## Third pass: move work to other threads

On an idle 32-vCPU machine, 2 s a run. Each cell has three alternating runs, in thousands of writes a
second; the third run of a session was often the fastest for every variant. "us" is the leader's
ledger-thread time a write. Compare only within a table.

I began with the sync and with allocations, and they were not the limit:

| Version | Rate | us | Sync, ms |
|---|---|---|---|
| Before | 51.4, 50.6, 54.1 | 15.8, 16.6, 15.4 | 1.16, 1.18, 1.04 |
| Results not serialized, B-trees for two `std::map`s, memtable insert hints | 51.2, 48.6, 53.6 | 15.9, 16.8, 15.1 | 1.22, 1.30, 1.15 |
| And zeros ahead of the log's data | 51.7, 51.9, 58.2 | 16.3, 16.0, 14.3 | 0.99, 0.98, 0.89 |
| That, with 2.5 kB commands applied one at a time | 54.1, 50.9, 58.6 | 18.1, 19.3, 16.6 | 0.84, 0.86, 0.76 |
| That, with huge pages instead | 56.0, 57.3, 62.5 | 14.9, 14.9, 13.3 | 0.96, 0.92, 0.80 |

The fourth row kept the thread 98% busy for the same rate, so work had to leave the thread. With the
next changes the rate was 65.7, 67.8 and 76.7, at 11.7, 11.4 and 10.3 us. Each was then switched off by
itself, in a build without the 2 ms batching:

| Version | Rate | us |
|---|---|---|
| All changes | 61.6, 69.2, 75.5 | 14.2, 12.9, 12.1 |
| No lookup of new ids on a helper thread | 59.3, 62.7, 66.5 | 15.0, 14.3, 13.6 |
| RocksDB insertions on the ledger thread | 65.5, 65.6, 70.2 | 14.1, 14.2, 13.2 |
| No zeros ahead of the log's data (sync 1.16-1.29 ms, not 0.86-1.11) | 62.9, 61.1, 66.8 | 13.9, 14.4, 13.4 |
| No huge pages: **dropped** | 67.4, 69.3, 74.6 | 13.3, 13.1, 12.3 |
| No insert hints: **dropped** | 70.7, 70.3, 74.2 | 12.9, 12.9, 12.3 |
| 8 API threads, not 4: not adopted | 63.3, 65.8, 75.6 | 14.0, 13.8, 12.3 |
| jemalloc: not adopted | 68.0, 70.7, 78.1 | 13.1, 12.8, 11.7 |
| tcmalloc: not adopted | 67.4, 72.3, 80.9 | 13.2, 12.4, 11.4 |

Open tasks also became serialized records, and commands are parsed into an arena. Those two had no
switch, so their own gain in time is unknown. Resident memory after 3 s fell from 88 to 70 MiB, which
is probably why huge pages stopped paying.

With spare time on the thread, smaller steps pay:

| Version | Rate | us |
|---|---|---|
| 64 KiB commands, all committed ones applied at once (six runs) | 66.9-72.4 | 11.1-11.9 |
| State changes inserted by the sync thread, not the helper | 63.3, 67.5, 68.7 | 12.3, 11.6, 11.5 |
| Responses sent before the state's write | 70.5, 66.0, 69.0 | 11.4, 12.2, 11.6 |
| **Kept:** 4 KiB commands, applied 4 KiB at a time | 73.7, 75.9, 72.5 | 12.3, 11.6, 12.1 |
| 2.5 kB, one at a time | 70.8, 75.2, 66.5 | 13.2, 12.5, 13.9 |
| 1.5 kB, one at a time | 67.7, 69.4, 66.7 | 14.1, 13.8, 14.6 |

A fixed slice could starve the state machine of a saturated leader, so the slice grows with the backlog.

Rejected:

- **`recycle_log_file_num`**: RocksDB 7.8 silently turns it off under `kPointInTimeRecovery`
  (`db_impl_open.cc`), because it once left holes. `LogFile` writes zeros instead, which the reader
  skips (`log_reader.cc`), and `LogGapFilter` stops at a hole.
- **`O_DIRECT` with `O_DSYNC`**: 0.39-0.49 ms at the median, against 0.42-0.60 for overwriting and
  0.71-0.92 for appending (three writers, 21-25 kB, busy host). Too little for a second code path.
- **`MultiGet`** for the new ids (not built): it disables the memtable's filter when there is a range
  deletion, and has had wrong answers with them (RocksDB pull requests 9453 and 10513).
- **No batching behind a running sync**: the same rate for 12.1-14.2 us a write instead of 10.3-11.7.

The leader's ledger thread is still the limit, at 88-90%. Before the slices, its largest parts were
allocation 16%, receiving from peers 12%, sending to them 11%, and the B-tree of ids 11%.
