# Overload by small packets

With an instant policy and 5,000 arms on each of three brains, real runs were reported to violate P4 from the
power-on. The aims were to find the limit, to degrade at it, and to bring a chunk's CPU time from 100 to 75 us in
`peak_500`, and from 26 to 18 us with an instant policy. [Performance](../docs/performance.md#brain) has the current figures.

The runs are `benchmarks/brain/trace_counters.py` on `instant_policy.toml` with 15,000 arms and 5 or 10 measured seconds,
on otherwise idle 32-core guests, alternating with `b14f337`. Rates are means of one brain. "A minimum of 8 Hz" sets
`min_rate_hz` and `min_idle_rate_hz`, which moves the overload within reach: the machine cannot simulate many more arms.

## The limit, and the collapse beyond it

With default rates the violation did not appear, in three runs each of `b14f337` and of the new scheduler. A brain
sent 28,000 to 34,000 chunks a second, and lowered the idle rate. The fault needs a minimum demand near that limit.

At a minimum of 8 Hz (40,000 chunks a second), a brain should shed a fifth of its arms. Instead, 4 of 6 runs of
`b14f337` fell to 3,000 to 8,000 chunks a second, and none of them recovered. The kernel's counters gave the cause: the
processes read 10 to 13 million datagrams in such a run, against under 4 million without overload.

1. A saturated brain discards requests that are older than 40 ms.
2. Each of those robots probes its owner and its standby, every 10 to 30 ms: ten times its request rate or more.
3. A read opens at most 64 probes, but discarded any number of stale ones for up to 10 ms, and prefetched each sender's
   state. The chunk rate fits a cycle of 10 ms for that and 6 ms for requests.
4. The meter charged this time to the requests, so the brain shed more robots, and a shed robot probes too.

## Changes

Each row adds to the one above. The last column is the steady state of each run.

| Version | Minimum of 5 Hz, which fits | Minimum of 8 Hz: chunks a second |
|---|---|---|
| `b14f337` | No violation in 3 runs; one shed 900 arms at the power-on | 33,000-39,000 in 2 runs, 3,000-8,000 in 4 |
| The new scheduler | **710 violations** in 1 of 3 runs | 5,000-7,000 in 1 run |
| Probes count as requests in the meter. They lower the rates, and shed nobody | None in 3 runs, at most 2 ppm | 7,000 in 1 run |
| A 256 KiB buffer for probes; no prefetch for stale packets | 954 ppm in 1 run | 6,000-10,000 in 2 runs |
| A brain that sheds leaves capacity for the probes (kept) | | 30,000-35,000 in 3 of 3 runs |
| Shed robots probe every 83 ms instead of 10 (not kept) | None in 3 runs, at most 2 ppm, and no arm shed | 30,000-35,000 in 3 of 3 runs |

- Counting probes raised the capacity estimate in the first second from 23,000-26,000 to 36,000-39,000, so the boots no
  longer start any shedding. **Wrong guess:** that probes should never count toward shedding. The served robots then
  fill the whole limit, and the shed ones' probes saturate the brain every time.
- The small buffer halved the datagrams read in a collapse, to 6 million. **Wrong guess:** that this would end it.
- The robots' slower probes lowered the probe rate from 4,000-7,000 to 2,000-4,000 a second, with the same throughput.
  They would also delay a shed robot's failover by 0.2 s.
- The last two rows kept the arms' journals in `/dev/shm`. On a disk, a further run of each column of the fourth row
  had 21-24% late ticks, took 8 s to power on and violated P4; the creation of 15,000 journals is the suspected cause.
  So those rows differ in more than the code. `b14f337` collapsed in 2 of 3 runs either way.

**The final runs did not confirm the fix.** At `c91b70d`, on another guest, the minimum of 8 Hz gave 7,000, 12,000 and
28,000 chunks a second; the hypervisor withheld CPU time from the first two. In the second, a brain answered 16,000
probes and refused 7,000 requests a second for its 3,100 shed arms, and reserving that capacity kept them shed. So
dropping the slower probes was probably wrong. That change set the first round interval of a shed robot without
coverage to 250 ms divided by the failure threshold. It is the next thing to try, with fewer offers to a standby that
is itself shedding.

The checker knows only the policy's capacity, so it reports P4 for the arms that are shed at the packet limit.
Not measured: whether a brain leaves a collapse that a long stall has caused. Shedding cannot help at a minimum below
about 5 Hz, because a shed robot still sends 2.5 requests and at least as many probes a second.

## CPU time

The targets are **missed**. `perf record` of one brain with 2,500 arms, an instant policy and the site's ledger, at a
load average of 60, is flat: no function has 2% of the samples.

| Part | Share |
|---|---|
| Kernel | 42% (`sendmmsg` 20%, with loopback delivery; `recvmmsg` 8%) |
| libsodium | 12% |
| The copy of each robot's plan, which is new | 4% |
| Queue, planner, admission and cost model | 4% |
| The leader's search for robots to prompt, which is new | 2.7% |

**Wrong guesses:** the loops over all robots in a plan update and the `exp` calls are within those 4%, and packets
already share system calls. Only the search was changed. It visited every idle robot 20 times a second, and in a large
site now visits only those with a pinned task: 2.7% to 0.5%, in one profile each, with the same history hashes.

With 30 arms on each of 15 brains, three of them replicas, the ledger's two threads have 43% of the samples, and the
kernel has 45% of all. A quarter less would take fewer wake-ups and ledger messages, not faster functions.

## The collapse was an equilibrium

A shed arm sent 2.5 requests a second, and two or three probes after each, to offer itself to its standby. So it cost about as
many packets as an arm that is served at 8 Hz, and shedding freed almost nothing. The refusals were not even subtracted from the
capacity. **Wrong guess** above: that the collapse was a transient which a better estimate would end.

Two changes, both in `PacketLimit`, and not timed apart. The retry time of shed arms grows from 0.4 s to 1 s, so that their requests
take a twentieth of the limit if they can. And those requests count against the capacity, as held arms' do. One second is half of
P4's limit. It falls slowly, because an arm that waits longer than the brain expects counts as absent.

`trace_counters.py` on `packet_overload.toml`, on an otherwise idle 32-core guest, alternating. Counters are means of one brain, 8 s
after the power-on. The hypervisor withheld more CPU time from the old code's first and third runs than from any other.

| Version | Thousand chunks a second | Refusals | Probes | Rate of served working arms, Hz | Latency p99, ms |
|---|---|---|---|---|---|
| `d7acbbe` | 7, 10, 6 | 6, 7, 5 | 10, 15, 6 | 5.0, 6.0, 4.8 | 145, 72, 242 |
| With both changes | 11, 18, 13 | 4, 3, 3 | 10, 7, 8 | 8.2, 8.7, 8.5 | 42, 36, 32 |

The served arms now get their minimum rate. Probes still take a third of the packets: an offer is repeated after 10 ms, before its
reply can arrive.

With the default minimum rates, and the arms' journals on a disk, none of six runs (three of each version) violated P4 or shed an
arm. One had 42,000 ppm of fallback, because its arms took 6 s to power on; the others had 3 to 103.

## Where a chunk's CPU time goes in `peak_500`

The kernel's run time and wake-up counts of each thread, over 4 s without faults, summed over the 150 brains, at 45,000 chunks a
second. Each cell is the median of three alternating runs on the idle guest: us for a chunk, and thousands of wake-ups a second.

| Threads | `d7acbbe` | Periodic work at the end of a batch |
|---|---|---|
| Workers: read, schedule, the toy policy, seal, send | 40.6; 10.4 | 44.0; 10.9 |
| Chunk threads: timers and probes | 9.3; 5.4 | 2.3; 1.7 |
| Ledger threads of the 120 brains without a replica | 10.0; 6.1 | 10.1; 6.0 |
| Ledger threads of the 30 replicas | 30.6; 13.7 | 30.3; 13.7 |
| Their disk syncs | 12.5; 9.4 | 12.6; 9.4 |
| The report's `brain_cpu_us_per_chunk` | 107, 99.0, 99.4 | 103, 95.8, 96.9 |

The second column also had the prefetch and the compiler options below.

**The roofline.** With warm caches a chunk costs 18 to 19 us, two fifths of it in the kernel. Here a batch has 4.2 chunks, and takes
185 us: about 105 us more than warm ones would, for the caches and TLB that 18 ms of sleep have lost. Each other wake-up costs 60 to
100 us. So at these wake-up counts the floor is near the measurement, and the ledger has 53% of it. Reaching 75 us takes two fifths fewer
ledger wake-ups.

| Option | Result |
|---|---|
| Plan updates, load reports and forwarded syncs run up to a quarter of their interval early, at the end of a batch | **Kept:** 3 to 4 us. The mean intervals do not change. Virtual time does not use it |
| Prefetch the robots of a finished batch | From 0.7% less to 0.5% more |
| Also `-fno-semantic-interposition -fno-plt` | 0.8% to 2.2% less. Not worth a difference between the unity and the incremental build |
| Also LTO | 0.2% to 1.1% less than none of the three |
| Huge pages for the heap | Within the noise of a busy host, and 90 MiB resident instead of 30 |
| A client's submission waits for the next heartbeat | Not built. It should halve the log entries, for an estimated 15 us, but a sequential client would get 33 writes a second |
| Periodic syncs travel only with load reports | Not built: released SDKs allow only 125 ms for that wait |

The three compiler and prefetch rows are six runs of four clusters at the same time, each with 40 brains and 1,200 arms. With an instant
policy, on a core each, all four took 22 to 32 us in no consistent order. The same code took 18 to 19 us on another guest with one cluster,
so the machine decides whether that target is met.
