# The packet path: MTU, speed and its limit

## Problem

Release 0.1.0 sent 1,400-byte payloads, which WireGuard drops in silence, and ignored `EAGAIN`. One thread
opened every fragment under the core's mutex, at 3.9 ms per MiB. Beyond about 250 MB/s the kernel dropped a
fragment of each request, and the brain answered nothing while it reported load 0.

"Quiet" below is an idle 32-core AMD EPYC guest. "Busy" is a 32-core Xeon guest at a load average of 30-50.

## Roofline

CPU ms per MiB in 1,176-byte pieces, cache-hot, best of five, busy machine. Compare within a column.

| Step | Run 1 | Run 2 |
|---|---|---|
| libsodium 1.0.18, XChaCha20-Poly1305 | 1.39 | 1.99 |
| libsodium, AES-256-GCM decryption | 0.80 | 1.03 |
| OpenSSL 3.0, ChaCha20-Poly1305 | 1.28 | 1.59 |
| OpenSSL, AES-256-GCM (in 64 KiB pieces: 0.23, 0.36) | 0.47 | 0.86 |
| Nettle 3.8, AES-256-GCM | | 0.69 |
| libgcrypt 1.10, AES-256-GCM | | 0.47 |
| SipHash for the nonce, sender only | 0.52 | 0.61 |
| `send` on loopback: each packet, then 32 with `UDP_SEGMENT` and `UDP_GRO` | 1.49, 0.10 | 1.64, 0.11 |
| `recv`: each packet, then with `UDP_GRO` | 0.31, 0.06 | 0.33, 0.07 |
| One copy | 0.02 | 0.03 |

A brain needs one `recv`, one decryption and two copies: about **0.6 ms per MiB**. It takes 1.3-1.6. The
profile shows cache misses (the copies are not hot), per-packet bookkeeping and wake-ups as the rest.

## What each change gains alone

`measure_packet_path.py --arms 12`, quiet machine, three runs, alternating with the release. Each row turns
one mechanism off, by preloading a stub for the library call that detects it.

| Variant | ms per MiB |
|---|---|
| Release 0.1.0 | 4.25, 3.69, 3.79 |
| All on | 1.61, 1.39, 1.52 |
| XChaCha20 instead of AES | 2.65, 2.95, 2.64 |
| No `UDP_GRO` | 2.43, 2.84, 2.51 |
| A wake-up for each arrival instead of every 2 ms | 1.93, 2.01, 2.15 |
| libsodium's AES instead of libgcrypt's | 1.97, 2.06, 1.87 |

The steps on `raw_frames.toml` (limit: 1,000 us a request), busy machine. They differ in the host's load too.

| Step | us | Finding |
|---|---|---|
| Shards, offload, libsodium's AES | 1,134, 1,140 | The cipher was 42%, and parsing a 13-byte header 10% |
| libgcrypt | 923, 925 | OpenSSL was the plan, but its per-call cost equals its cipher's |
| Threads in proportion to the load, started at each change | 1,008 | Page faults rose from 1,300 to 6,000 a second, probably from new threads' heaps |
| Fragments stored in their order of arrival | 964, 803 | See below |
| Unused threads wait | 792 | |

The header's 10% was misread twice: inlining the parser and then using one copy only moved the samples. The
instructions were loads that wait for earlier stores, and those were the cache misses of the previous
fragment's copy into a zeroed buffer, in the network's order. The last three steps together took the quiet
machine from 1.95-2.17 to 1.39-1.61 ms per MiB, while the release went from 3.97-4.81 to 3.69-4.25 between
the same two series. They were not timed apart there.

**Missed: 250 us for 64 KiB.** It is 263-300 us at 270 requests a second (release: 436-524). A 256-byte
request costs 125 us at that rate on the busy machine, and jitter spreads a request over several wake-ups.
A longer read interval would close the gap at the cost of latency; it was not tried.

## Decisions

- **A fixed 1,232 bytes, not path MTU discovery.** It costs under 1% more bytes and 14% more packets, and
  has no state to be wrong after a roam. The receiver takes the fragment size from the packet, so one rule
  reads both releases.
- **Negotiation in the nonce.** Its last 8 bytes hold a marker and the highest version. They are
  authenticated, cost no space, and mean nothing to the release. 128 random bits remain.
- **AES-GCM needs subkeys.** At 4,000 packets a second, one key would reach the limit of 2^32 random IVs in
  12 days. A salt in each packet selects a subkey, which seals 65,536 packets.
- **Equal sizes and random draws for both ciphers** keep virtual histories independent of the CPU.
- **libgcrypt only in the brain.** The SDK seals with libsodium, whose 1.0.18 has no AES on aarch64.
- **`EAGAIN`:** packets wait in a queue, and the channel holds back further fragments, so probes overtake.

## At the limit

The first design measured the limit, lowered the scheduler's capacity, and dropped whole messages without an
answer. It collapsed with real processes: 64 arms at 1 MiB on one core had 99% fallback. Unanswered robots
probed, found the owner alive, and sent again, at 30 Hz; and the scheduler counted them as absent, so it never
lowered the rate. It also skipped a dropped message by time, which lost the first fragment under jitter.

Now the receiver decrypts 32 bytes of a packet to read its message id, opens only a dropped request's first
fragment, and the scheduler counts and refuses that request. The same run had 0 ppm, at 5-6 Hz.

Left open: the limit is measured as CPU time, so a small socket buffer is not seen as load. With
`rmem_max` at 208 KiB, 32 arms at 1 MiB on the busy machine had 3.9% fallback in a 5 s run, at 9 Hz by its end.
With arms of the release at 3.5 times the limit, half were shed, but the subset varied from 17 to 32 of 48,
as did the measured capacity of the shared core.

## Through the adapters

`policy_adapter_benchmark`, busy machine, median wall time over three runs. Python takes 0.51-0.55 ms for
8 x 64 KiB and 4.7-4.9 ms for 8 x 1 MiB, so it adds 0.6 ms per MiB. openpi takes 0.65-0.72 ms for 64 KiB and
6.0-6.1 ms for 1 MiB, with its Python stand-in server: four times the packet path. Neither was optimized.
