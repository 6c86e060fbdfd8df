# Placement by demand, and task assignment that levels load

## Problem

In `dense_fleet` a brain has 67 arms, of which 17 are active, with a standard deviation of 3.5 if tasks fall at
random. Each activation adds 2.2% of the capacity, so a pool at 90% has brains above 100% much of the time. Robot
counts cannot see that. In deep overload, nothing stopped the ledger from assigning more tasks than a brain can serve.

## Design

Two time scales have two mechanisms. Leases balance the mean demand, which single tasks do not change. Assignment
levels the current demand, at no cost in ledger writes: a declined sync writes nothing.

| Option for choosing the robot | Verdict |
|---|---|
| Push the task to the best idle robot | Not built. The leader can only answer syncs, so the task would wait half a sync interval |
| A fixed load threshold | Not built. It selects everyone or nobody, except at one pool load |
| Decline a robot if, for each waiting task, a cheaper one has synced in the last 50 ms | Chosen. By Little's law the added wait is about the window, at any site size, and a wave selects everyone |

## Each mechanism alone

Virtual time, 25 s, seeds 11 and 12, on 1,000 arms in three sites with the default policy. *Dense* has 15 brains.
*Kill* loses one of them for 8 s. *Slow* has 17, of which three are 2.5 times as slow for 10 s. *Busy* is dense with
a 20 s backlog at its smallest site. *Overload* has 5 brains, and *wave* adds 500 tasks in one second to it.

| Variant | Workload, measure | Full design | Variant |
|---|---|---|---|
| No leveling | Dense, active rate in Hz | 9.72, 9.72 | 9.54, 9.66 |
| | Kill, active rate | 9.69, 9.70 | 9.52, 9.50 |
| | Kill, task wait p99 in ms | 153, 130 | 142, 137 |
| Window of 200 ms | Kill, active rate | 9.69, 9.70 | 9.69, 9.68 |
| | Kill, task wait p99 | 153, 130 | 214, 240 |
| Moves follow the current load | Dense, owner changes per robot | 0.001, 0.004 | 0.79, 0.62 |
| Moves follow robot counts | Busy, active rate | 9.66, 9.66 | 9.68, 9.66 |
| | Busy, owner changes | 0.051, 0.051 | 0.002, 0.003 |
| | Busy, avoidable ppm | 89, 102 | 55, 51 |
| No moves but urgent ones | Kill, mean rate of all arms | 4.34, 4.32 | 4.20, 4.19 |
| No urgent moves | Slow, avoidable ppm | 346, 383 | 225, 282 |
| No limit on tasks | Wave, active avoidable ppm | 64, 84 | 367,000, 314,000 |
| No wake-ups | Overload, mode switches per robot-minute | 0.42, 0.58 | 0.08, 0.15 |

Three results are unfavorable.

- **Mean demand gains nothing over robot counts** where every site shares every brain: the other sites' leveling
  absorbs a busy site. It stays for pools larger than a subset, where counts would leave a busy site's brains
  overloaded. That case was not measured.
- **Urgent moves gain nothing** here, and 4,000 fuzzer seeds gave the same result without them. They stay for P4: a
  robot that fails over to a brain that sheds it would otherwise wait 1.25 s before it may move.
- **Wake-ups cost mode switches.** Without them, a task that is pinned to a shed robot waits until the overload ends.

## What failed

| Version | Wave, active avoidable ppm | Cause |
|---|---|---|
| Each site assigns up to the limit | 11,200 | The guess was that few served idle robots would bound the overshoot. Wake-ups supply more, and they are active but hold no task yet: a brain with a limit of 59 had 75 tasks |
| Each site takes its fraction, and counts its wake-ups | 6,700 | A woken robot reported cloud control when its first chunk arrived, about 50 ms before the chunk started |
| The robot accepts a task only once a chunk runs, and not while it is shed | 117, 205 | |

The wait for the first chunk at first applied only to woken robots, and `overload_600` had 115 to 339 active ppm on
seeds 2-5, against its limit of 300. Robots that a brain readmits by itself had the same gap. With them it has 13 to 21.

Waking a robot for a shared task whenever no candidate had been *declined* for a second gave 2.6 mode switches per
robot-minute in the wave, because a backlog declines nobody. Requiring that no candidate has *synced* gives 0.46.

A hysteresis of at least 2% of the load gave `extra/double_failure` 0.54 to 0.58 owner changes per robot, against its
limit of 0.6. With 5% and a slope of 0.25 instead of 0.2, and a newer scheduler, it has 0.51 to 0.53.

## `mixed_brains`

**Wrong guess:** that this is a placement problem. Robots reach their final brains in 2 s, three on each slow brain
and seven or eight on each fast one. The limit allows 190 ticks of fallback in all. Seeds 1-4:

| Experiment in the scheduler or the robot | Avoidable ppm |
|---|---|
| None. A slow brain planned batches of five for three robots, and a batch of three outlasted the period | 8,200 to 16,500 |
| One rate, at most one batch of all robots per period | 6,600 to 7,600 |
| That with 8% slack, and after a refusal a start delay of the whole coverage | 4,900 to 7,600 |
| That, but lowering the idle rate first | 6,800 to 8,900, and 4.2 Hz against a limit of 4.4 |
| The third row, with predictions scaled by the newest batch's overrun | 4,600 to 6,200 |

Most of the remainder falls in the 2 s after the slowdown. The cost model needs three batches to detect it, and
three slow batches outlast a chunk's coverage. No move can be that fast.

## Results

Virtual time, seed 1.

| Scenario | Active rate | Active avoidable ppm | Task wait p99 | Owner changes per robot |
|---|---|---|---|---|
| `dense_fleet` | 9.67 Hz | 14 | 120 ms | 0.14 |
| `vla_fleet` | 4.77 Hz | 12 | 140 ms | 0.22 |
| `overload_600` | 4.97 Hz | 50 | 117 ms | 0 |
| `design_point_100k` | 9.79 Hz | 5 | 81 ms | 0.11 |

`design_point_100k` took 7 minutes with 8 threads on a busy host, 2,000 s of CPU time and 4 GB.
It meets every limit on seeds 1 and 2. `vla_fleet` misses its plan age, with 448 ms against 420.
`mixed_brains` misses its limit of 300 ppm, with 3,800 to 4,900 on seeds 1-5.

## Call routing

The syncs of a refused robot now use the backoff of retries, in place of their own interval and count. The lifetime
of a seed probe and the lag after which a seed is silent follow from the probe interval. The other timeouts bound
recovery under P4 ([recovery_margin.md](../link/recovery_margin.md)), and were not changed.

## The rules of 0.5.0

Only an idle robot under cloud control gets a task, at one of its syncs. While a task waits, the leader
prompts a robot that could take it to sync at once: at most 4 robots in 50 ms, and for a shared task only if
fewer than 80 robots are idle, because their periodic syncs are otherwise as frequent. After a lost prompt,
or one to a robot of an earlier SDK, the task waits for a periodic sync or for the next robot's prompt, 250 ms later.

| Situation | Rule |
|---|---|
| Ample capacity and airtime | The first robot that syncs gets the task. |
| A brain or a link is nearly full | A robot is passed over if, for each waiting task, one with the task's labels and a lower current load or a less congested link has just synced. A task waits about 50 ms for this. In a wave, every robot qualifies. Pinned tasks and retries do not wait. |
| One more task would not fit at `min_rate_hz` | The brain's robots get no task, so that arms with a task keep their chunks. Tasks stay `queued`, and those with a pin or labels resume first, in the order in which they were refused. Each site takes only its fraction of the free capacity per report. |
| A task is pinned to a shed robot, or no served robot has been free for a second | The leader tells a shed robot that a task waits. It then counts as active, its owner serves it, and it gets the task once its first chunk runs. |
| A robot's tensor layout does not fit beside the others of its brain | It gets no task; a held robot counts with the layout of its last task since its start. A shed one is woken for a task only while its brain runs none. |
