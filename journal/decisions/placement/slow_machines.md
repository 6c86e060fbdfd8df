# Machines that stall, and slow leaders

## Problem

[On separate machines](../../measurements/edge_cloud_machines.md), seven brain machines lost half of their CPU time to other tenants. Their brains kept their
arms, and a site's saves took 7 s at p99 while one replica's machine waited for syncs 80% of the time. A brain keeps pauses out of its cost model on purpose, so its
capacity did not show them. A leader handed over only if its disk made no progress at all for 400 ms.

## Reproduction

One site of `edge_cloud`'s kind in virtual time: 400 arms, 6 brains at home, an autoscaled region, 60 s. From 2 s on, some home brains get a series of
`brain_pause` faults with log-normal lengths (sigma 0.8, at most 400 ms). Each figure is before / after.

| Fault, seeds 1-3 | Working arms, ppm | Hz | Owner changes an arm | Saves, p99, ms | Workers |
|---|---|---|---|---|---|
| None (seed 1; the same history) | 7.9 | 10.01 | 0.45 | 121 | 43 |
| 2 brains lose 8%, in pauses of about 30 ms | 10-14 / 7-12 | 9.89-9.90 / 9.87-9.92 | 2.4-3.2 / 1.2-1.7 | 126-132 / 123-133 | 44-47 / 48-49 |
| 3 brains lose 35%, in pauses of about 60 ms | 27-40 / 5-25 | 8.52-9.13 / 9.37-9.56 | 6.1-7.6 / 2.7-3.7 | 173-269 / 146-154 | 51-53 / 53-57 |
| The leader's syncs take 300 times as long | 4-7 / 15-18 | 9.97-10.00 / 10.00-10.01 | 0.5-0.9 / 0.5-0.8 | 526-545 / 325-365 | 43-45 / 43-46 |

In the last row the 99th percentile still holds the 3 s before the transfer. Its fallback is higher on all three seeds; on the one seed that was examined, none of it was
within 15 s after the transfer. 10 ppm are 0.17 s in the whole run.

**Wrong guess:** that such pauses would reproduce the run's 1,666 ppm. They do not come near it. An arm leaves a brain that is silent for long by itself, mostly without
a fallback. The old placement then sent it, or another one, back to the emptied brain, so the cost was owner changes and request rate. What the real machines did
besides (dropped datagrams, stalled arms, both of an arm's brains on one machine) is not modelled here.

## Brains

| Question | Option | Verdict |
|---|---|---|
| Who measures | The leader, from late reports | Not built. It sees only pauses above 125 ms, and its own stalls look the same |
| | Steal time from `/proc/stat` | Not built. It misses swapping, throttling by a cgroup and a busy neighbour, and virtual time has none |
| | The brain, from missed deadlines | Chosen. An idle brain has few deadlines, and would look sound once its arms had left, so a pause adds one each 10 ms for 10 s. A run without pauses keeps its history |
| What follows | Scale the capacity by the time lost | Not built. A brain that loses 10% would keep 90% of its arms |
| | Treat the brain as unusable | Not built. It would shed arms that the brain can serve, against P4 |
| | Count only the part that the site needs | Chosen. Zones, moves, standbys and task leveling all follow from that one capacity |
| Against what | A fixed threshold | Not built. Where all machines stall, it would ask an autoscaler for three times the brains |
| | Also three times the lower quartile | Chosen |

Three things prevent flapping: the reported value is a peak that halves in 30 s, a brain is sound again only below half of the threshold, and the part that the site
uses changes only when the other brains' load leaves 0.88-0.96. A pause counts as at most 80 ms, so it takes three long ones to mark a machine.

The review, on real processes, found that half of the arms kept the stalling brain as their standby. A sound standby now replaces it, unless that shares a failure
domain with the owner. The gain is within the noise of two seeds: with 2 stalling brains and a WAN outage, 12 and 40 ppm became 8 and 23; with 3 and no outage, 21 and 25 became 26 and 33.

Two costs are accepted. Four pauses of 100 ms in a row move a brain's arms away for about half a minute. And a brain's own thread that is busy for over 20 ms counts as
stalled, because its arms wait just as long.

## Leaders

Each member measures the longest sync plus the longest stall of each of the last five seconds. A follower in the home zone reports its worst second with each
heartbeat reply. The leader compares its own median with those, so a single fault moves nothing.

| Risk | Rule |
|---|---|
| A follower's timers are 60 ms apart, so it underestimates a stall that the whole host shares | The leader must be 60 ms above three times the follower's delay |
| A follower whose disk hangs completes no sync, and looks fastest | It also reports the age of its oldest open write |
| The leader's own work causes the delay, which then follows the leadership | A former leader reports its old delay for 2 minutes |
| A leader in the cloud is lost with the WAN | Only a member in the home zone reports a delay. A member of release 0.4.0 reports none |
