# When the brain reads its socket

The targets were 150 us of CPU per chunk at 27 arms, and 5,000 arms on one core with an instant
policy. The sections are in the order of the work; docs/performance.md has the current figures.

"Quiet" figures are three alternating runs of `benchmarks/brain/run_benchmark.py` on an otherwise idle
32-core machine. "Shared" ones are single runs at a load average of 35 to 80, where everything costs
about 1.5 times as much.

## 27 arms: wake-ups are the cost

The first version woke the chunk thread for every packet, 410 times a second. Shared, that thread
took 140 us per chunk, and its profile was flat: cold caches after each sleep, no hot function. From
the start a worker sent its own results under the core's mutex, which avoids two switches per batch
but leaves the accelerator idle while the replies are sealed.

At 80% load the worker is always busy, so reading a request early gains nothing. Options:

| Option | Result |
|---|---|
| Read everything at the end of each batch | Not built: a probe would wait up to one batch, inside the failover budget |
| The same, but stay awake after a probe | Not built: at 0.5% loss some robot is probing almost always |
| Steer by size to two sockets (`SO_REUSEPORT` and five BPF instructions); probes and fragments wake, requests wait | Chosen. Chunk thread: 410 to 16 wake-ups a second |

Quiet, without a replica: 100-105 us per chunk before, 59-64 after, with the same p99 of 58 ms. With a
replica: 244-250 before, 203-222 after; the ledger and its sync thread dominate there. That change also made
the ledger's timer exact, so that it no longer wakes for cancelled deadlines; the
two were not measured apart. Syncs and their replies now wait for the batch too, at most 40 ms each.

## 5,000 arms: congestion collapse

The first run (shared) delivered 0.02 chunks a second per arm on a full core. Each step, shared, with
the replica on the same core:

| Step | Chunks a second, of 50,000 | What the counters showed |
|---|---|---|
| Start | about 100 | Capacity was measured as 300 Hz, so 4,900 arms were shed, and sent 22,000 probes and 22,000 syncs a second |
| Batch time excludes reading input; reads every 4 ms | about 200 | **Wrong guess** that the estimate was the cause. It was now right, but the 8 MiB socket buffer held 375 ms of requests, and all of them were decrypted and then refused |
| Read about one batch at a time; discard packets older than 60 ms unopened | about 6,000 | 35,000 probes a second took most of the core |
| Probes get a quarter of each read | about 6,000 | Probes fell to 4,500 a second; the host was busier, so no gain is shown |

Quiet, all together: 2.5-3.9 Hz per arm before and 3.5-4.8 after, p99 159-197 ms before and 102-113
after. These limits apply only above 3,200 packets a second, which an ordinary brain reaches only in
the backlog after a pause.

These overloaded runs also exposed a second grasp of one task, twice in about ten runs. The robot
runtime's handling of a closing gripper was changed afterwards, and twelve later quiet runs showed no violation.

## Cost per chunk

A profile at 2,000 arms: `sendmmsg` 23% (on loopback it includes delivery to, and waking of, the
robot), context switches 12%, glibc's allocator 12%, libsodium 10%, `recvmmsg` 5%.

- Handing ledger requests over once per read, not one by one: the ledger thread's kernel time fell
  from 15% to 7% of the samples (shared).
- mimalloc: the allocator's share fell from 12% to 8% (shared), for about 1 MiB more resident memory.

Quiet, without a replica, before and after those two and the other changes of that half hour: 21.5-31.6
and 21.7-23.5 us per chunk at 3,500 arms; 4.8-5.7 and 5.3-8.3 Hz at 5,000 arms. The ranges
overlap, so neither gain is proven alone.

5,000 arms need under 20 us. About half of the 22 us is in the kernel. Not tried: reusing the
`PolicyInput` vectors, and robots on another machine, which
takes their delivery off the brain's core.

## The limit at 5,000 arms is CPU time, not admission

One run of `run_benchmark.py capacity --seconds 5`, shared (load average 40), with counters over 3 s:
99% of the core, a commanded rate of 10 Hz, no robot shed and no `go_local`. Each second the brain
handled 28,500 requests, 8,400 probes and 3,500 ledger requests; robots saw 6.1 Hz at a p99 of 104 ms.
At 3,000 arms the same counter showed 0 to 2 probes in 3 s. So overload adds about 30% more exchanges.

Admission does not see this overload. It estimates capacity from batch time (54,000-69,000 Hz here,
230,000-690,000 Hz at 3,000 arms), which leaves out reading packets. `ReadPacer` limits the reads and
discards the stale excess, and the rate is never lowered. Not tried: limiting capacity by CPU time per
request. That should prevent the probes, but it would not reach 10 Hz.

Samples at 3,000 arms: kernel 50-53%, fleetbrain 19-21%, libsodium 14-16%, mimalloc 9-11%. The largest
symbol is `_raw_spin_unlock_irqrestore` (8-9%), probably the wake-up of a robot's thread; no call
graph was recorded.

Two changes were tried at 3,000 arms, shared (load average 35 to 55), under `perf record`. **Neither
was kept,** because neither lowered the CPU time per chunk measurably.

| Version | us per chunk, by run | mimalloc | Protobuf | Robot lookup |
|---|---|---|---|---|
| Unchanged | 25.6, 31.4, 23.6, 27.4, 29.0 | 8.6-11.4% | 1.6-2.5% | 3.2-4.1% |
| `UplinkMessage` on a 4 KiB stack arena, alternating with the above | 29.6, 28.8, 25.8, 28.1, 28.6, 42.6 | 6.4-8.5% | 2.7-3.1% | 2.9-4.0% |
| The arena, and `absl::node_hash_map` in `RobotTable` | 26.8, 27.8 | 7.8-7.9% | 2.9-3.3% | 2.8-3.0% |

The run of 42.6 us was overloaded (8.1 Hz, 61% kernel); its shares are left out, and it has no
unchanged partner. Lookup shares cover the first three runs. Parsing frees the members of a `oneof`, so
the reused message allocates on every request. The arena removes that, but Protobuf's own share takes
back about a third of the gain. Both changes together are worth 2-3% at most, and runs differ by 30%.

## Call graphs: the cost is cache misses

`perf record -g` at 3,500 arms, shared: `sendmmsg` 32% (17% is loopback delivery, which includes the
robot host's epoll callback), `recvmmsg` 12%, the ledger thread 8%, the API thread 3%. In user space
the largest symbols were `operator new` (7%, a miss on the free list) and the robot lookup (4.4%).
**Wrong guesses:** no packet makes a `getrandom` or clock system call, derives a key or verifies a
grant. The benchmark was left as it is: loopback delivery stands in for the receive interrupt that a
network card would charge the brain.

| Tried at 2,500 arms, one shared run each | us per chunk | Allocator's share |
|---|---|---|
| mimalloc | 33.1 | 11.9% |
| jemalloc | 33.0 | 4.7%; the misses move to the callers |
| tcmalloc | 32.3 | 8.1% |
| mimalloc with huge pages | 43.2 (overloaded) | 12.3% |

So the allocations were removed instead. These went in together, and keep the history hash. The shares
are from one overloaded profile before and one after:

| Change | Share of the samples |
|---|---|
| `optional` fields instead of a `oneof`, so that parsing keeps its memory; reused inputs, queue nodes and chunks | Allocator: 9.2% to 2.7% |
| A flat hash table, and a prefetch pass over each `recvmmsg` batch | Lookup and first touch of the channel: 6.3% to 4.1% |
| Sockets leave the epoll set while reads are deferred; they ran a callback for each packet sent | 0.8% before |

What remains is flat: the kernel has about 58%, libsodium 14%, and no function of ours 2%. With all
changes of this page, runs at the same time as the old code, at 2,500 arms, took 19.0, 19.4 and 19.8 us
against 21.6, 23.1 and 23.3. The old code held 5,000 arms in two of three later quiet runs, at 17.7 us,
so the next section matters as much as this one.

## Overload of the CPU

`PacketCapacityMeter` divides the time under the core's mutex by the requests, and admission takes
the lower of that capacity and the policy's.

The first version divided by chunks, and was **worse than no limit**: quiet, 5,000 arms got 8.8, 10.07
and 7.2 Hz, where the old code got 10.07, 6.2 and 10.07. Counters every 500 ms showed why. After a
stall of the host, the backlog stayed at the age limit of 60 ms. Robots allow 60 ms including the
network, so 22,000 requests a second were decrypted and refused, and 13,000 probes followed. The
meter saw few chunks, halved the rate, and at times shed robots. The old code's collapse was
probably the same state, with no lower rate to end it.

Three changes, made together:

- The meter counts requests, refused ones included.
- At a sustained high rate the age limit is 40 ms, and the brain adds 60 ms to its announced hold
  time. A request that is read is then never too old, and no chunk is overdue. The cost is a longer
  delay, so older plans, on brains above 3,200 requests a second.
- The ledger thread is woken at most every 16 ms at such a rate.

Shared, 5,000 arms then held 10 Hz at 91% of the core with no refusal after the start, and 8,000 arms got
5.7 Hz at a p99 of 71 ms and 34 ppm. The capacity never falls below 3,200 requests a second, so
that a flood of forged packets cannot make an ordinary brain shed.

Quiet, alternating with the baseline, 5,000 arms got 10.02, 10.02 and 9.81 Hz with no fallback. One of three
runs with 6,500 arms still had 47,000 ppm of fallback; the next section has the cause.

## Fallback at 6,500 arms is shedding on a core that has slowed down

Five more quiet runs, with the brain's counters read every 500 ms, gave 5.1, 6.3, 6.3, 6.7 and 6.8 Hz,
with 30,300, 0, 800, 0 and 0 ppm. Every chunk cost 21 to 28 us there. On another virtual machine of the
same type, 6,500 arms got 9 to 10 Hz at times. So the rate follows the speed of the virtual core, which
varies by half. The guest saw at most 4% steal time on that core; a busy sibling thread or shared cache
on the host is a guess. The worst run:

| Time | Requests read a second | Probes | Measured capacity | Announced rate | Shed arms |
|---|---|---|---|---|---|
| 5.6 s | 40,000 | 0 | 42,200 | 6.3 Hz | 0 |
| 6.6 s | 26,000 | 8,000 | 30,500 | 5 Hz | 0 |
| 7.1 s | 22,000 | 11,000 | 24,900 | 5 Hz | 108 |
| 7.6 s | 29,000 | 13,000 | 25,000 | 5 Hz | 1,700 |
| 8.6 s | 33,000 | 0 | 34,700 | 5.2 Hz | 0 |

A saturated core discards stale requests, and their robots probe. The meter charges the probes to the
requests, so the capacity falls further. 6,500 arms at `min_rate_hz` need 32,500 requests a second, and
below that the brain sheds, as designed. That ends the probes, and the arms are back within 1.5 s.

Tried: counting probes as requests in the meter, so that a passing overload lowers the capacity less.
The runs alternate, and a spinning process shares the brain's core for 400 ms of each:

| | Lowest capacity, thousands a second | Avoidable fallback, ppm |
|---|---|---|
| 6,500 arms, unchanged | 25, 31, 25, 31 | 29, 521, 2,029, 6 |
| 6,500 arms, probes counted | 35, 36, 27, 32 | 50, 28, **22,140**, 38 |
| 5,000 arms, unchanged | 20, 35, 33 | 183, 0, 0 |
| 5,000 arms, probes counted | 36, 37, 45 | 0, 0, 0 |

**Not kept.** The estimate falls less in every pair, but the worst run of all had the change, so no gain
in fallback is shown. It would also overestimate the capacity of a brain whose probes do not end, such
as the standby of robots on bad Wi-Fi.

## 27 arms with a replica: fewer messages and entries

A wake-up of the ledger thread costs 50 to 130 us, in no particular function. With 270 arms and 15 picks
a second, the leader woke 550 times a second and a follower 240 times, and each synced 54 times.

Separate runs differ by 30% on a shared host. Clusters that run **at the same time** on the same cores
agree within 1-2%, so these are such runs, as CPU per chunk relative to the old code:

| Version | With a replica | Without |
|---|---|---|
| The section above; a periodic sync waits up to 125 ms in its brain; a robot's operation waits 20 ms in the leader | 0.72 | 0.79 |
| The same with jemalloc, or with huge pages | 0.72, 0.72 | 0.79, 0.78 |
| The operation waits for the next heartbeat instead, which saves a timer and a message (kept) | 0.75, 0.71 | 0.85, 0.85 |
| Also LTO, `-fno-plt` and `-fno-semantic-interposition` | 0.73 | 0.83 |

Quiet, with a replica, alternating with the old code: 170, 201 and 211 us before; 165, 175 and 157 after.
A later commit, which also has cheaper disk syncs, took 133 to 155 on another host.

Neither the heartbeat variant nor LTO shows a gain. The former was kept because it adds no timer. The
two delays were not timed apart, but their counts separate: the leader's replies to brains fell from
about 285 to 165 a second, and syncs from 54 to 33. A client's command is never delayed, and takes the waiting
operations with it. A robot under cloud control adds both delays to its retry time; any other robot
does not.

Not done: a delay of 250 ms, so that syncs travel only with load reports. A drain relies on every
robot syncing within 1.5 s. Skipping a heartbeat after an append was dropped too, because heartbeats
measure the round trip and repair lost acknowledgements.
