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
