# Virtual time

## Problem

`fleet.toml` must run at least as fast as real time, also on two cores, and CI runs the 40,000-arm design
point. That is 0.8 and 8 million ticks, and 40,000 and 400,000 sealed round trips, per simulated second.
One seed must give one history on any number of threads.

## Windows in two stages

Conservative parallel simulation needs a minimum delay between shards. The uplink has one (5 ms by
default). The hand-off from a brain to its ledger thread has none, and the downlink must enter the link
emulator at its exact time, because access points share airtime. So each window runs the brains first and
the robots and ledgers second: anything can go forward with no delay, and only the way back to a brain is
deferred to the next window. That costs nothing for packets, and up to one window for a ledger's answer.

Events are ordered by (time, source, serial), and the shards depend only on the scenario, so the order
in which threads post is irrelevant. Faults are applied between windows, by one thread.

## Ticks in bursts

The first version visited every arm every 5 ms. `small.toml` cost 0.16 ms per robot-second and
`fleet.toml` 0.8 ms on the same busy machine: the fleet does not fit the cache, and the tick's functions
were 40% of the profile, waiting for memory.

A tick matters to the rest of the world only if it leaves work for the session, and the arm can bound when
that can next happen (a scene change, an adoption, the approach to the item or the bin). Until then its
ticks are postponed, and run together when a packet or a timeout needs the arm. A wrong bound only wakes
the session late, as a real scheduler can. On `small.toml` the exported history equals that of the eager
version in every event but the one-second traffic counters.

CPU seconds for the first 5 s of `fleet.toml` on one thread, all five at once at load average 34:

| Variant | CPU seconds |
|---|---|
| Every tick on time | 17.3 |
| Bursts | 11.9 |
| Bursts, transparent huge pages | 10.9 |
| Bursts, mimalloc (kept) | 10.7 |
| Bursts, mimalloc, huge pages | 10.2 |

Huge pages are off: 4% is within the noise of that measurement, and the same program runs the robot hosts
of real runs, where they would cost memory.

## Ledger lanes

Messages between brains take 0.1 ms, so I put all ledgers into one shard, and estimated 1 s of CPU per
simulated second at the design point. That was wrong: the shard used 580 s of the first 940 s of CPU, on one
thread, and I stopped the run. Its profile had 17% in the router's deadline, which visited every site's
route after every input, and about 25% in the `std::map` of the in-memory disk. The router now keeps its
busy routes apart, and the disk is a B-tree; I did not measure those two separately.

From 300 brains on, the ledgers run in 31 lanes that advance in steps of 0.1 ms. The cost is 50 more
barriers per window, which is slow on an oversubscribed machine, and a commit check that runs up to one
step late. Small clusters, and so the fuzzer, keep one lane and the exact check.

## A margin for fleet.toml on two cores

`fleet.toml` only just kept up with real time: about 50 us of CPU for each sealed round trip and its 20 ticks,
against 30 us for `small.toml`, which fits the cache. I expected waste in the barriers, the event queue, the
history and the checker. The profile has 1.4%, about 3%, 4% and 2% for them. The rest is flat, and is production
code: sealing 17%, ticks 18%, the ledgers 12-14%, the allocator 8-10%.

Consecutive runs of one build differed by 15% on the busy host (load average 25 to 80), and my first comparisons
showed gains that did not exist, such as 15% for jemalloc. `benchmarks/compare_simulators.py` lets the builds take
turns on one core instead. Each cell is the range of three such ratios of CPU time, against the same code without
the change, for the first 6 s of `fleet.toml` on one thread and for 120 fuzz seeds.

| Change | `fleet.toml` | Fuzzer | Decision |
|---|---|---|---|
| Prefetch the arms, links and packets of a window's events | 0.84-0.88 | 1.01-1.06, with the next three rows | Kept, above 128 robots; the fuzzer is then at 0.97-1.01 |
| Reuse the buffers of delivered packets | 1.00 | | Dropped |
| Return policy inputs to the brain's pool | 0.98-1.00 | | Dropped |
| Encode an event in a scratch buffer first | 1.00-1.01 | | Dropped |
| Transparent huge pages | 0.90-0.93 | 0.98-1.00 | Kept for `run --virtual`; 20-55 MiB more memory |
| Encode a varint in a local array | 0.99-1.02 | 0.98-1.01 | Dropped |
| No lock to collect from a queue without posted events | 0.99-1.00 | 0.98-1.01 | Dropped |
| Shards of 256 arms instead of 64 | 0.98-0.99 | | Dropped: it changes every history |
| No repeated ledger timeout events, fewer clock conversions | | 0.97-1.00 | Dropped |
| tcmalloc | 0.97-0.98 | 0.95-0.98 | Dropped: another package |
| jemalloc | 0.98-0.99 | 0.94-0.98 | Dropped: another package |
| `-fno-semantic-interposition` | 0.98-0.99 | 0.95-0.97 | Not applied: it changes every binary, the product's too, and came too late to measure them again |

- **Prefetching** works because a visit to an arm touches about 6 KiB in a dozen heap blocks, one miss after another.
  A shard knows its window's events in advance, so it loads all their arms, and then those arms' buffers.
- **The profile misleads.** `operator new` had 7% of the samples (11-15% in the fuzzer), nearly all on the load of the
  free block. Removing allocations or changing the allocator only moved that miss to the first write.
- **Huge pages** were within the noise of the earlier measurement, and are clear in this one. Setting mimalloc's
  option in the running program first gained nothing: it applies to new segments only, and the arms lie in the main
  thread's first one. The simulation therefore runs on a new thread. Real runs do not set the option.
- **A fuzz seed did not get faster.** Over half of it is the ledgers' Raft traffic, and the checker is 2%. It
  costs 8-11% more than at `e87143f`, across the protocol changes made since; I did not find which of them adds it.

The whole run on two cores, with `e87143f` on two other cores at the same time, at load average 35 to 53: 37, 33 and 32 s
against 49, 41 and 40 s. Taking turns on one core, its CPU time is 0.70, 0.77 and 0.77 of that commit's. About 5 points of
that come from the brain's reuse of requests.

Not tried: link-time optimization, which would add to every link of a two-core build.

## The check of each commit

Each commit is checked against the disks: a majority must have synced the entry, and no two terms may
commit one index. Below 300 brains the check runs before any client learns of the commit; from 300
on, within 0.1 ms. A disk that a fault has destroyed counts with its last content until its replica
has caught up, because an acknowledgement can still be in flight.
