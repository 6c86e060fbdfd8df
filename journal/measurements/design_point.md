# The design point on separate machines: the plan-age tail, and two congestion collapses

This continues [real_runs.md](../decisions/testing/real_runs.md). All machines are virtual, on shared hosts, with a
user-space tunnel as their network. The tunnel is one thread, and its cost is per packet.

## Where the misses came from

Run 6 (e87143f; 168 + 64 machines of 4 cores) missed with a plan age p99 of 264 ms and a recovery of
1,061 ms, at 21.9 ppm. We attributed every tick of its history to a robot, a machine and a request.

The p99 is at most 250 ms if at most 1% of the ticks are older. They were 1.30%:

| The request that should have replaced the chunk was | Share of all ticks |
|---|---|
| Lost | 0.43% |
| Refused for its deadline | 0.30% |
| In an outage or a roaming gap | 0.28% |
| In time, but `d` was above 150 ms | 0.26% |
| Late | 0.03% |

Of 7,019 avoidable ticks, 4,282 belonged to one robot machine with 105% of a core of steal time, which
stalled for about a second. Its arms then kept a `d` of 250 to 400 ms although their chunks took 60 ms
again. Another 1,857 followed the outage: a returning arm's first request was refused.

The wrong guess was the largest site's leader. Its machine moved 38,000 packets a second, but it serves
42 of 40,000 arms, and was not among the ten worst brain machines for avoidable ticks.

## The plan-age tail

Measured in virtual time on 1,000 arms at 90% load, with the real run's latencies, 2 stalls per 1,000
batches, and 150 ms of link delay for 20 arms for one second. One seed.

| Option | Plan age p99 | Refusals |
|---|---|---|
| Before | 275 ms | 1,646 |
| The next periodic request goes up to half a period early after an overdue one | 264 ms | 1,905 |
| The same, also after a refusal | 255 ms | 2,290 |
| Six fast answers bound the turnaround quantile | 268 ms | 1,628 |
| The same, and they bound the floor of `d` | 260 ms | 1,634 |
| All of these | 238 ms | 2,299 |

Unlike `early_resend` ([scheduling.md](../decisions/brain/scheduling.md)), an advanced request replaces a periodic one, so
the rate stays the same. At 150% load it still doubled the refusals (1,079 to 2,319), so it is off
while the owner has lowered the rate.

That version had a cost that this scenario did not show. With stalls of 50 to 100 ms, the advanced
request met the same stall, and two refusals moved the robot off a healthy brain. The first three
columns are from a scenario with such stalls:

| Option | Owner changes per robot | Chunk rate | Plan age p99 | Plan age p99, scenario above |
|---|---|---|---|---|
| No advanced request | 0.44 | 9.67 Hz | 248 ms | 259 ms |
| After every miss | 0.86 | 9.55 Hz | 233 ms | 238 ms |
| After a refusal only in fallback | 0.72 | 9.59 Hz | 235 ms | 243 ms |
| After a first miss only, and its own refusal does not count | 0.49 | 9.58 Hz | 231 ms | 239 ms |
| **Both restrictions** | 0.46 | 9.62 Hz | 233 ms | 244 ms |

For a short time, one refusal of a robot in fallback selected the longest `d`. With eight outages of
120 arms that gave 42 ppm; requiring two refusals gives 17.

## Collapse 1: leader queries

The test was the largest site alone: 5,448 arms on 648 brains, with each replica on a 2-core machine,
which its leader saturates. A brain that has waited 80 ms for the leader queries all five members.
With a query every 40 ms, that is 16,000 a second to each member, so the followers saturated too and
elections followed.

| Code | Cold start | p99 of saving a pick | Packets a second on a follower | Exit |
|---|---|---|---|---|
| e87143f: the query interval doubles to 320 ms | 2.5 s | 4.0 s | 9,400 to 9,900 | 0 |
| 846add5: 25 queries at 40 ms, and early retries | 16 s | 19 s | 19,000 to 25,000 | 3 (117 violations) |
| The same, with Nagle's algorithm for robot calls | 2.1 s | 36 s | 14,000 to 21,000 | 0 |
| **Token buckets, shared among the subset** (two runs) | 1.6, 2.3 s | 136, 184 ms | 900 to 1,500 | 0, 0 |
| The same, with Nagle's algorithm (two runs) | 2.0, 2.0 s | 148, 138 ms | 1,100 to 1,200 | 0, 0 |

A brain of a subset above 40 now gets a proportional share of the queries and early retries. That
costs little failover time, because a new leader announces itself to the brains that have asked.
Nagle's algorithm gained nothing beside it, and was dropped. The last four rows also hold periodic syncs
in the brain ([brain_wakeups.md](../decisions/brain/brain_wakeups.md)); the last two ran on other machines than the others.

Not built: forwarding calls over UDP, or answering on the request's connection. Either would save
the acknowledgements, which are up to half of the leader's packets.

## Collapse 2: probes

Run 7 completed, but its machines were released before its histories were checked, so it has no result.
Run 8 (22d88fd; 144 + 62 machines) had 424 violations, 4,901 ppm and a recovery of 11 s. One robot
machine lost over half of its CPU time for a second, and its tunnel fell behind. Every arm's request
became overdue, and each then probed its owner, its standby and its seeds: up to 150 packets a second
instead of 11. The machine's packet rate doubled, the queue grew to 6 s, and it took 14 s to drain.
A shared radio or WAN link can do the same. The link emulator cannot show it: it charges for bytes, not
packets, and drops above 100 ms of queue.

In an outage no answer arrives, and probes cost nothing. In congestion the answers arrive late. So a
round whose first answer takes over a quarter of the horizon sets the interval between rounds to that
delay, and stops the probes of all seeds. Those now also wait for eight unanswered rounds, not one.

To reproduce it, real-time processes took about 60% of each core of two robot machines for 16 s, with
one full stall of 0.4 s. Alternating runs, 2,390 arms:

| | Avoidable ppm | Latency p99 | Longest recovery | Violations |
|---|---|---|---|---|
| Before (22d88fd) | 336,000; 558,000 | 9.7; 10.9 s | 31; 33 s | 401; 556 |
| After (79d13d4) | 10,900; 11,300 | 240; 223 ms | 1.5; 1.3 s | 0; 0 |

Before, one machine stayed collapsed after its CPU time had returned.

## The machines

| Tried | Result |
|---|---|
| Idle-priority spinners, so that no virtual CPU halts | Worse: late ticks rose from 0.19% to 7.7%, and the latency p99 from 75 to 101 ms (7,003 arms) |
| Leaving out the 12 machines with the most steal time in a 5 s probe | Not enough: run 8 still had six machines above 110% of a core |
| A cheaper robot host | Not built. Its profile is flat: a third is the kernel, and no function of ours exceeds 7% |
| One robot host (at most 400 arms) a machine instead of two | A machine's packet rate fell from 13,000 to 7,700 a second. Not measured apart from the bound on probes |

## Runs 9 to 11

4bdc183, on 126 brain machines, 124 robot machines and the director's, with no selection by steal time.

| Run | Exit | Avoidable ppm | Ticks older than 250 ms | Of them, with `d` above 150 ms | Worst robot machine: late ticks |
|---|---|---|---|---|---|
| 6 (e87143f, for comparison) | 1 | 21.9 | 1.30% | 0.26% | 14% |
| 9 | 1 | 24.5 | 1.21% | 0.44% | 31% |
| 10 | 0 | 4.4 | 0.72% | 0.06% | 13% |
| 11 | 0 | 4.0 | 0.63% | 0.005% | 9% |

The share that follows a lost packet fell from 0.43% to between 0.17% and 0.19%. Run 9 missed because
one machine stalled throughout: its arms rightly kept a mean `d` of 211 ms, and 57% of their ticks were
older than 250 ms. So one bad machine in 124 still uses up the margin. It was replaced after run 10 had
started, for run 11. One attempt before run 7 and one before run 11 never powered on their arms,
because of errors in the host lists and the launch.

What remains in runs 10 and 11 is mostly the outage: about 500 ticks at its end, and 400 to 550 at its
start. In the cases that we read, those arms had entered it from a roaming gap.

## Runs 12 to 14, on the final code

56d5fd5, seeds 1 to 3, one run each on the same machines: 125 for brains (4 cores), 124 for arms
(3 cores) and the director's (8 cores). Before any run, a probe kept each core a third busy for 8 s.
The median machine had 3 to 4% of a core of steal time. The six worst of 130 robot machines (33 to 62%)
ran no arms; one of them ran brains, instead of a machine whose tunnel did not connect. The largest
site's replicas got five machines with no steal time. Every brain's metrics were read twice in each run.

| Run | Seed | Exit | Avoidable ppm | Plan age p99 | Ticks older than 250 ms | Longest recovery | Cold start | Most steal time: robot, brain machine |
|---|---|---|---|---|---|---|---|---|
| 12 | 1 | 0 | 4.4 | 231 ms | 0.67% | 349 ms | 1.6 s | 76%, 110% |
| 13 | 2 | 0 | 9.8 | 224 ms | 0.60% | 624 ms | 1.1 s | 57%, 98% |
| 14 | 3 | 0 | 3.9 | 222 ms | 0.57% | 351 ms | 1.5 s | 68%, 92% |

Three passes do not show that run 9's miss is fixed: no robot machine was as bad as that one (130%).
Nor do they show that the probe helps. The worst robot machine of each run had passed it.

The outage accounts for 71%, 93% and 80% of the avoidable ticks. In run 13, 1,942 of 3,126 belonged to
one robot machine that ran its ticks late just as its arms returned from the outage.

The other runs of that commit, each made once with seed 1, had no violation either. The first three ran
at the same time, on disjoint subsets of those machines. All figures are in
[performance.md](performance_before_0.5.0.md#separate-machines).

| Run | Exit | Avoidable ppm | Longest recovery | The same, while P4 was in force | p99 of saving a pick |
|---|---|---|---|---|---|
| `large_site.toml` | 0 | 1.0 | 265 ms | 263 ms | 702 ms |
| `peak_800.toml`, with a power cut of five replicas' machine | 0 | 0.5 | 321 ms | 321 ms | 146 ms |
| `design_point_150.toml` | 0 | 1.4 | 180 ms | 180 ms | 147 ms |
| `power_loss.toml` | 0 | 22,809 | 4,012 ms | 410 ms | 2,861 ms |
| The soak | 0 | 32 | 2,230 ms | 713 ms | 1,562 ms |

`power_loss.toml` had 37,233 ppm at 4bdc183. That is no measured gain: the figure follows the time for
which the machines are left off, here about 3 s, and the earlier run's is not recorded.

The soak's longest recovery doubled from 1,112 ms at 261c773. One arm's owner was killed with all five
replicas of its site, while another brain was paused. The arm returned 0.2 s after that brain resumed, so
that was presumably its standby, and no ledger could grant another. The longest fallback, 2.8 s for five
arms, was the converse: their owner was paused while all five replicas were down. The soak ended with
146 of 91,514 tasks `in_doubt`.
