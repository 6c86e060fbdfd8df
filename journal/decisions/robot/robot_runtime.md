# Robot runtime: a tick that never waits, and a permit that cannot grasp twice

## Problem

The tick must check epoch, sequence, expiry and scene on every call without a lock, an allocation or a
system call, while another thread talks to the network. The simulator runs 40,000 of the same cores in
one process, so nothing may poll.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Chunks to the tick | A pool of buffers with one atomic bit each. The tick checks every published chunk on every call. | A queue. Chunks start out of arrival order when `d` shrinks, and the session must read them too, to predict the committed motion. |
| Pick events to the session | State, not events: one 8-byte atomic, and a triple buffer the other way | A queue, which needs a policy for overflow. An attempt with a permit is not replaced until its outcome has been read, so one slot cannot lose anything. |
| Waking the session | `eventfd` from `request_permit`, `report_outcome` and `notify_scene_change`; never from `compute_command` | Polling each tick, which is 200 wake-ups a second and 8 million events a simulated second |
| Limiter | Constant acceleration within a tick, and a deadbeat correction of the position error | Clamping differences of positions, which lags and overshoots. Ours follows a feasible sine within 1e-5 rad. |
| Committed motion | Samples of the held chunks while the limiter passes them through; otherwise the limiter simulated tick by tick | Always simulating, which would double the simulator's tick work. The prediction is within 2e-4 rad in `CommittedMotionEqualsTheCommandedMotion`, braking included. |
| Outcome report | Sent at once, in parallel with the journal's sync | After the sync. An outcome is true whether or not the disk has it, so a slow or full disk must not hold it back. |
| A record of intent before the grasp | None | It could prove "not grasped" after a crash, but a stale disk would prove the same thing falsely. |

The alternatives in the last column were reasoned about, not built.

## What went wrong

1. **A roaming gap moved a robot off a healthy brain.** Two overdue requests, each followed by an
   answered probe, counted as "alive but unable to serve". A 130 ms gap produces exactly that. A request
   now counts against the owner only if it was sent after a probe that the owner answered, and three are
   needed. The cost: an owner that answers only probes causes up to 5 fallback ticks at a 500 ms horizon.
2. **A double pick.** When a permit expired during the grasp, the state became `kPermitSpent` at once,
   while the gripper was still braking. The arm saw no item, reported a failure, and then the gripper took
   the item. The unit test had checked only that closing ended before the expiry. The fuzzer found it
   (seeds 5393, 6806, 7368), and so did an overloaded real run. The state now waits until the gripper stops.
3. **The same through a pause**, found by reading the code after 2. One command covers at most four ticks,
   so after a pause beyond the permit the gripper still travelled its braking distance (1.25 mm in the
   test). Skipped time now counts as braking time.

## Cost of a tick

Back to back, a tick of the 6-joint arm takes about 0.2 us. The wrong guess was that this is the figure
that matters. Called every 5 ms on a shared virtual machine, it takes 5 us after a sleep, and 3 us even
if the thread spins in between. The work is the same, so we attribute the difference to cache and TLB
misses; we did not confirm that with hardware counters.

Tried: all tick functions in one linker section (6 pages of code become 2), and no `memmove` call into
libc. Both versions ran at the same time, three times, at load average 35. Median ns:

| | Sleeping | Spinning |
|---|---|---|
| As committed | 5368, 5148, 5158 | 3135, 3606, 3055 |
| One section | 5118, 4657, 5067 | 2864, 2975, 5007 |

A gain of 2-10% does not pay for an attribute on ten functions, so it was dropped.

### A control shows the host's share

The benchmark now times four dependent loads from separate pages before each paced tick. Ranges in us
over three runs of 2,000 ticks, at load average 28-30:

| Pace | Tick p50 | Control p50 | Tick p99.9 | Control p99.9 |
|---|---|---|---|---|
| Sleeping | 4.0-4.5 | 1.4-2.0 | 13-106 | 22-42 |
| Spinning | 1.9-2.8 | 0.5-0.6 | 6.5-34 | 2.6-3.7 |
| Sleeping, pinned, SCHED_FIFO | 3.3-4.6 | 1.1-2.1 | 9-34 | 2.9-11 |
| Spinning, pinned, SCHED_FIFO | 2.8-3.4 | 0.9-1.3 | 16-57 | 4.1-67 |

A separate pinned program (one run, load average 20) took 0.3-0.6 us at p99.9 for two clock readings
alone, and a median of 0.9 us (spinning) or 2.1 us (sleeping) for 16 loads. So the clock is not the
cause, and spinning does not keep the caches warm, as we had assumed: after 5 ms, one load costs this
virtual machine 0.1-0.5 us. Four loads exceed 2 us at p99 in every run, and a tick needs more than four:
its state, the chunk, the joint limits, the snapshot and its code. The tick makes no system call and
wakes no thread. Packing its data could lower the median but cannot meet the target on this host.

### Prefetching makes the misses overlap

The linker section had gained little because the misses still came one after another. A tick knows
every address in advance, so `RobotRuntime::compute_command` now prefetches them first. The versions
ran at the same time, 1,200 ticks each, at load average about 50. Median us after a sleep, by run:

| Version | Tick | Control |
|---|---|---|
| Before | 4.16, 3.67, 4.18 | 1.74, 1.50, 1.63 |
| Data prefetched, and no `memmove` call | 3.49, 3.40 | 1.63, 1.66 |
| Also the code: one 4 KiB section, prefetched as data | 2.49, 2.44, 2.36 | 1.40, 1.42, 1.40 |
| The same, sharing the simulator's function, which loads whole chunks (kept) | 2.66 | 1.52 |

Three alternating runs of 800 ticks on an otherwise idle virtual machine, whose host has other tenants:

| After a sleep, us | Tick p50 | Control p50 | Tick p99 | Control p99 |
|---|---|---|---|---|
| Before | 1.14, 2.85, 3.04 | 0.38, 1.50, 1.66 | 2.7, 4.9, 5.4 | 1.3, 2.6, 3.1 |
| After | 1.08, 2.63, 1.84 | 0.26, 1.70, 1.16 | 2.8, 4.0, 3.0 | 1.7, 2.9, 2.4 |

The tick's excess over the control fell from 0.8-1.4 to 0.7-0.9 us there; with a spinning caller no gain
shows. Back to back the prefetches cost 20-30 ns. **Wrong guess:** that an idle machine would meet
the target. The control alone had a p99.9 of 1.9 to 54 us on it, so the host decides the tail.

g++ 12 treats a function that only prefetches as free of effects and deletes its calls; a four-line
test compiles to an empty function. The helpers in `common/prefetch.h` are therefore always inlined.
