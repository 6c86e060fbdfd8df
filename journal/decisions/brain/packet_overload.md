# Overload by small packets

With an instant policy and 5,000 arms on each of three brains, real runs were reported to violate P4 from the
power-on. The aims were to find the limit, to degrade at it, and to bring a chunk's CPU time from 100 to 75 us in
`peak_500`, and from 26 to 18 us with an instant policy. [Performance](../../measurements/performance_before_0.5.0.md#brain) has later figures.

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

## Copies at the limit (release 0.5.0)

With 12,000 arms a brain collapsed and stayed there. Each stale packet that it discards looks like a loss, so arms send copies and ask for copies of each chunk.

Once small packets take half of the measured limit, the brain now:

- says so in `RequestSchedule.is_at_packet_limit`, and skips the copies that it receives without decrypting them;
- sends no copies, if the minimum rates need half of the limit too;
- asks shed robots to probe their standbys at 1% of the limit at most.

It also plans at most every 25 us for each robot, up to 250 ms, searches for the rates over runs of equal robots, and sorts the candidates for shedding once.
These were measured only together. One brain with an instant policy had two cores of an otherwise idle 32-core AMD EPYC guest, and a second brain held the ledger.
The arms are those of release 0.4.0. Each cell has three alternating runs, of 3 to 8 s after the power-on.

| Arms | Brain | Thousand chunks a second | Avoidable fallback |
|---|---|---|---|
| 4,200 | 0.4.0 | 41.6, 41.7, 41.6 | 0 |
| | New | 38.1, 41.5, 42.0 | 0 |
| | Always withholding copies at the limit | **32.8**, 41.5, 40.7 | 0 |
| 12,000 | 0.4.0 | 9.3, 11.4, 18.5 | 61%, 61%, 27% |
| | New | 30.5, 22.9, 33.4 | 2.3%, 30%, 0 |
| | Always withholding | 26.6, 31.2, 32.3 | 5.9%, 0, 0.02% |
| 12,000 at a minimum of 10 Hz | 0.4.0 | 1.4, 7.5, 13.2 | Most are shed |
| | Always withholding | 16.1, 21.5, 12.2 | Most are shed |

**Wrong guess:** that withholding copies is free. A released SDK counts each missing copy as a loss, and then sends more itself: the uplink of 4,200 arms
nearly doubled in two runs. Hence the second condition. Three runs do not show whether that condition costs anything at 12,000 arms.

**The target of 90% of the peak is not met:** 12,000 arms get 55-80%, and 30-50% if most must be shed. Each arm also costs ledger calls, a shed one a refusal a second,
and a released SDK its copies, and one thread at a time handles them all. Not measured: arms of the new SDK, which stop their copies, and the time to recover.
