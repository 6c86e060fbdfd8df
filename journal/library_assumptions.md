# Assumptions about libraries and the kernel

The problem: the simulator replaces the disk, the sockets and HTTP with models that keep our own
contracts, so no seed can show that a real library breaks one. This entry compares the code with each
dependency. "Tested" means that a test exercises the real library. "Read" means that only code was
compared: with the installed headers for Beast, with openpi's source at 215abfb, and with known
behavior for RocksDB's internals, libsodium and the kernel, whose sources were not opened.

## Mismatches

### RocksDB 7.8 replays across a gap between log files

`KeyValueStore` promises that a crash keeps a prefix of the batches, and we assumed that
`kPointInTimeRecovery` gives one. It stops only at a damaged record. RocksDB starts a new log file for
each memtable without syncing the old one, so a power loss can cut the old file at a record boundary
and keep the new one. With `a` and `b` in one file, `c` in the next, and `b` cut off, the store opened
with `a` and `c`. In a replica that is an applied index ahead of the state, and nothing would notice.

| Option | Verdict |
|---|---|
| `track_and_verify_wals_in_manifest` | Covers only synced sizes, and the lost batches were not synced |
| Sync the old file before the first write to the new one | Not built: it can block the ledger thread for a sync |
| A `WalFilter` that stops at a jump of the sequence number between files | Chosen: it runs only at startup |

Test: `RocksdbDiskTest.RecoveryStopsAtAGapBetweenLogFiles`, which fails without the filter.

The filter has nothing to compare with if the oldest live file has lost every byte. That needs a
whole memtable without a sync, which only a snapshot transfer writes. The store therefore syncs by
itself after an eighth of a memtable. This case was reasoned about, not reproduced.

### Beast 1.81 throws on a large trailer

`header_limit` does not apply to the trailer of a chunked body, and `basic_fields` throws
`std::length_error` for a field of 64 KiB. The session limited only an incomplete trailer. One that
was completed by a single read reached the parser and ended the process, before any token check. The
parser now gets at most 16 KiB at a time.

The first test passed without the fix: on a new connection the field did not arrive in one read.
`HttpTest.RefusesAnOversizedTrailerThatArrivesInOneRead` sends a large body first, and aborts without
the fix.

### A wildcard UDP socket replies from another address

With `--listen-robot 0.0.0.0:PORT` the kernel selects the source address by route. A robot matches
answers to its seed addresses and its owner by source, and a stateful firewall drops the reply.
`LocalAddressTable` now answers from the address that the peer last sent to (`IP_PKTINFO`,
`IPV6_PKTINFO`). A socket on a specific address, the default, keeps no entries. `[::]` also clears
`IPV6_V6ONLY`, whose default is a sysctl. Tested with IPv4 packets on both wildcards; native IPv6
packets are not tested.

### Our own router delivers duplicates

`LedgerClient` may deliver a request twice, but `enroll` and `disable` only set a flag, so a delayed
duplicate of one undid the other. Both now read the key generation and write with a compare-and-swap on
it. That alone is not enough: enrolling keeps the generation, so a `disable` of a disabled robot would
still match afterwards. It therefore writes nothing. The cost is one more ledger read for each request.

## Assumptions that hold

| Dependency | Assumption | Check |
|---|---|---|
| RocksDB | With `manual_wal_flush`, `FlushWAL(true)` makes all earlier batches durable | Read |
| | Recovery flushes what it replays, so an opened store is durable | Read |
| | Transfers and backups use `GetSnapshot` and ordinary batches; there is no checkpoint or ingestion | Read |
| | An iterator's status is checked after each scan; a damaged file is never taken for an absent key | Tested |
| libsodium | Robot packets use XChaCha20-Poly1305 with 192 random nonce bits, and one key for each direction | Read |
| | Every real process seeds `SecureRandom` from `randombytes_buf`; it replaces its key with each block | Read |
| | Keys are derived with keyed BLAKE2b, and a length prefix separates purpose and context | Read |
| | A peer frame's nonce is 128 random bits of the sender and a counter, so a replayed challenge repeats the key but no nonce. The receiver's counter advances only after authentication | Read |
| Beast | `body_limit` applies to `Content-Length` and to the sum of the chunks | Tested |
| | It has no timeouts without `tcp_stream`; the server's own deadlines cover handshake, request, response and idle time | Read; tested for requests |
| Linux | `SO_TIMESTAMPNS` is wall time; `ArrivalClock` bounds it and follows steps | Tested |
| | A relative `CLOCK_BOOTTIME` timer with a zero value is disarmed, so a past deadline becomes 1 ns | Read |
| | The `SO_REUSEPORT` program sees the payload's length, and its indexes follow the order of binding | Tested |
| | A second brain cannot bind the port, because it binds without `SO_REUSEPORT` first | Tested |
| | Only the same user can join the group, and gets index 2, which the program never returns. That user can read `cluster.key` anyway | Read |
| openpi | The server sends metadata first, reports an error as a text frame, and encodes arrays as maps with binary keys; `actions` has no batch dimension | Read |

openpi's client can send `Authorization: Api-Key` and use `wss://`. Its server checks no key, and the
adapter supports neither, as `docs/policies.md` states.
