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
