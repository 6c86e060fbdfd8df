# Assumptions about libraries and the kernel

The problem: the simulator replaces the disk, the sockets and HTTP with models that keep our own
contracts, so no seed can show that a real library breaks one. This entry compares the code with each
dependency. "Tested" means that a test exercises the real library; "read" that only code was compared.

The first pass relied on memory for RocksDB's internals, libsodium and the kernel, and found the first
four mismatches. The second opened these sources, and found the others. Two of those contradict lines
that the first pass had marked as fixed or tested.

| Dependency | Source |
|---|---|
| RocksDB | Debian's 7.8.3-2, and the later bug fixes in `HISTORY.md` of 9.10.0 |
| libsodium | Debian's 1.0.18-1+deb12u1 |
| Linux | Debian's 6.1.176. The tests ran on 6.18 |
| OpenSSL | Debian's 3.0.20. The installed version is 3.0.22 |
| Beast, Asio, nlohmann-json | The installed headers, of Boost 1.81 and 3.11.2 |
| Protobuf | Only tests, on 3.21.12 |
| openpi | Commit 215abfb |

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
itself after an eighth of a memtable. The case was later reproduced, and the filter now detects it too:
see [replica_storage.md](../decisions/ledger/replica_storage.md#power-losses-on-real-files).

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

### A RocksDB 7.8 scan can hide a read error

We assumed that `Iterator::status` reports every failed read. `MergingIterator::SkipNextDeleted`
(`table/merging_iterator.cc`) drops a level's iterator without looking at its status when it enters the
next file, and when it steps over a key that a range deletion of the same level covers. The first case
needs no range deletion at all. With `a`, `b` and `c` in three files and the first block of the second
damaged, a scan ended without an error. A snapshot, a backup or a feed page would have omitted records.
Upstream fixed it in pull requests 11782 and 11785. Compaction takes another path in 7.8
(`VersionSet::MakeInputIterator` asks for no tombstone iterator), and is not affected.

The older test missed it because it had one table file, and damaged all of it.

| Option | Verdict |
|---|---|
| A newer RocksDB | Debian 12 has none |
| Check again only when `table_filter` shows that a file was opened | Not built: it misses the second case |
| Scan again when `PerfContext` shows a disk read | Not built: it misses an error that does not repeat |
| Follow an iterator with `ignore_range_deletions`, which has neither case, and use `Get` for each key that the ordinary iterator omits | Chosen |

Cost, for 2 million uncached keys in RocksDB alone, alternately, at a load average of 31: 169, 196 and
264 ns of CPU a key with one iterator, and 356, 531 and 509 ns with two. A scan of an erased range now
costs a read for each key, so `discard_slot` erases without scanning first.

Test: `ScanReportsADamagedFirstBlockOfALaterTableFile`.

### RocksDB 7.8 replays across a block of zeros

`log::Reader` (`db/log_reader.cc`) takes a record header of zeros for preallocated space, and skips the
rest of the 32 KiB block without a report. If the next block starts with a whole record, replay goes
on. The filter above compared sequence numbers only between files. It now compares all of them, and
refuses a file whose first header is zeros, where there is nothing to compare with.

One case remained. After a torn log, `DB::Open` writes an empty batch first, whose
sequence number can be below the next one. A gap directly after it was not detected. It needs over
32 KiB before the first sync, and a record that starts exactly at a block boundary. It is
[reproduced and fixed](../decisions/ledger/replica_storage.md#power-losses-on-real-files).

Test: `RecoveryStopsAtAZeroedBlockOfALogFile`.

### Smaller ones

The test of each of the first four fails without its fix.

| Dependency | We assumed | Actually | Fix |
|---|---|---|---|
| OpenSSL | Loading a key checks it against the certificate | `ssl_set_pkey` compares only within one key type. `config check` passed an RSA certificate with our EC key, which can complete no handshake | `SSL_CTX_check_private_key` |
| OpenSSL | Closing the TCP connection ends TLS | A version 3 client that reads to the end fails with "unexpected eof" | Send `close_notify` |
| Beast | An unknown `Transfer-Encoding` is an error | `basic_parser::do_field` ignores it, and the body is parsed as the next request | Answer 400 |
| Protobuf | A `string` field carries any bytes | One that is not UTF-8 makes the receiver refuse the whole message, such as every sync of a robot with a Latin-1 `access_point` | `bytes`, which is the same on the wire |
| Asio | A TLS client sends the server's name | Only if told to. The CLI also put the IP address in `Host`, so it could not pass a proxy that routes by name | `src/tls`, tested through the openpi adapter. `Host` was fixed only later ([server_review.md](server_review.md)) |
| Linux | A synced store is reachable after a power loss | `fsync` does not cover the entry in the parent, and the data directory itself was created without one | `create_durable_directory`, tested with `SyncRecorder` |
| nlohmann-json | Parsing with a callback takes linear time | `json_sax_dom_callback_parser::end_object` scans the parent after each object. A task file with an array of 25,000, 50,000 and 100,000 tasks took 0.26, 0.63 and 4.2 s of CPU | The checking pass discards each object: 0.23 s for 100,000, and 3.2 s for a million |
| openpi | Nobody needs a key or TLS, because the server has neither | `websocket_client_policy.py` sends `Authorization: Api-Key` and accepts `wss://` | The adapter does both; tested against the stand-in |

## Assumptions that hold

| Dependency | Assumption | Check |
|---|---|---|
| RocksDB | `FlushWAL(true)` writes the buffer, syncs every live log in order, and syncs the directory after a new log. Concurrent calls wait for each other | Read: `DBImpl::SyncWAL` |
| | A memtable switch writes the old log's buffer. A flush of a single column family syncs no log, and needs none, because it syncs its table and the manifest | Read: `SwitchMemtable`, `FlushMemTableToOutputFile` |
| | Recovery flushes what it replays and retires every log, those after a gap too, so an opened store is durable. An I/O error in a log fails the open | Read: `RecoverLogFiles` |
| | Transfers and backups use `GetSnapshot` and ordinary batches. There is one column family, and no checkpoint, ingestion or write without the log, so the later fixes to those do not apply | Read |
| | `LogFile` may write only in `Sync`: RocksDB never syncs one log from two threads, waits for a sync before it closes a log, and drops an unsynced log only after its memtable is in a table | Read: `SyncWAL`, `MarkLogsSynced` |
| | Zeros after the last record are skipped, and replay goes on with the next file | Read: `db/log_reader.cc` |
| | A failed write of a log is reported, and never resumed | Tested |
| libsodium | XChaCha20-Poly1305 derives a subkey from 128 of the 192 nonce bits, so random nonces are safe. It verifies before it decrypts | Read: `aead_xchacha20poly1305.c` |
| | `randombytes_buf` calls `getrandom`, and keeps no state that a fork copies. `sodium_init` is thread-safe, and returns 1 when repeated | Read: `randombytes_sysrandom.c`, `core.c` |
| | `randombytes_buf_deterministic` has a fixed nonce, so `SecureRandom` must replace its key with each block, and does | Read: `randombytes.c` |
| | Keyed BLAKE2b accepts our 32-byte keys and outputs. A length prefix separates purpose and context; `crypto_kdf` and its 8-byte context are not used | Read: `generichash_blake2b.c` |
| | `sodium_hex2bin` without an end pointer fails on any other character | Read: `codecs.c` |
| | A peer frame's nonce is 128 random bits of the sender and a counter, so a replayed challenge repeats the key but no nonce. The receiver's counter advances only after authentication | Read |
| Beast | `body_limit` applies to `Content-Length` and to the sum of the chunks. Pipelined requests and `Expect: 100-continue` work | Tested |
| | `Content-Length` together with `chunked` is refused | Read: `basic_parser.ipp` |
| | It has no timeouts without `tcp_stream`; the server's own deadlines cover handshake, request, response and idle time | Read; tested for requests |
| Linux | `SO_TIMESTAMPNS` is wall time; `ArrivalClock` bounds it and follows steps. A packet from before stamping was enabled gets the time of the read | Tested; `net/socket.c` |
| | A `timerfd` with a zero value is disarmed, so a past deadline becomes 1 ns. Setting it clears its expirations | Read: `fs/timerfd.c` |
| | `ppoll` counts `CLOCK_MONOTONIC`, which stops in a suspend. That delays the robot's session by at most its 100 ms wait; expiry reads `CLOCK_BOOTTIME` | Read: `fs/select.c` |
| | `sendmmsg` returns the count before a failed packet, and the error only if that is the first, which we skip. `recvmmsg` defers an error to the next call | Read: `net/socket.c` |
| | `SO_RCVBUF` is capped at `rmem_max` without an error; the package raises it | Read: `net/core/sock.c` |
| | The `SO_REUSEPORT` program sees the payload's length, and its indexes follow the order of binding | Tested; `sock_reuseport.c` |
| | A second brain cannot bind the port, because it binds without `SO_REUSEPORT` first | Tested |
| | Only the same user can join the group, and gets index 2, which the program never returns. That user can read `cluster.key` anyway | Read |
| | `IPV6_PKTINFO` with a mapped address sets the source of an IPv4 packet | Tested; `ip_sockglue.c` |
| | After a failed `fsync` the pages may be gone: the robot rewrites its journal, and a replica reopens its store | Read in our code |
| openpi | The server sends metadata first, reports an error as a text frame, has no compression or size limit, and encodes arrays as maps with binary keys; `actions` has no batch dimension | Read: `websocket_policy_server.py` |

## Known and left

- `SecureRandom` is seeded once. Two copies of a running process, from a snapshot of a virtual
  machine's memory, repeat the nonces of open peer and TLS connections, but no longer those of packets
  ([server_review.md](server_review.md)). Two copies of a disk repeat none.
- RocksDB 9.5 fixed a case in which a failed manifest write deletes the last valid manifest. With 7.8
  the replica would move its store aside and catch up as an empty one. It was not reproduced.
- An `Endpoint` has no scope id, so link-local IPv6 addresses are refused.
