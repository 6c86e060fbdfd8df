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

## What limits it now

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
  thread), it is the next thing to try.
