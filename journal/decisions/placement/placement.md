# Placement without a global master

This entry describes placement by robot counts; [task_leveling.md](task_leveling.md) continues it.

## Problem

At 90% load a brain has room for 3.3 more robots, so the pool must be even to about one robot. Six to
forty leaders place robots on it at the same time, with reports that are up to 500 ms old.

## Subsets and the first grant

| Option | Verdict |
|---|---|
| Every site uses every brain | 40 leaders would each hear 960 brains. Not built. |
| Disjoint ranges by demand | The smallest site gets 6 brains, and the 27 orphans of one would overload the other 5. Not built. |
| Least loaded by the reports, on overlapping subsets | The first site to start fills its subset evenly, the next avoids the overlap, and a site whose subset is then full is overloaded. Not built. |
| Arcs that wind five times around a ring, with weights | Each brain's weights add up to 5, so no report is needed at a cold start. Chosen. |

With random first grants and no rebalancing, `peak_500` has p99 73.4 ms instead of 69.2 and a rate of
9.78 Hz instead of 9.85. The queueing model in the design predicted far worse (21% of chunks over
100 ms at 80% load); rate reduction and the brains' own move requests hide most of the imbalance.

## Rebalancing

The first version moved a robot from any brain above the mean to the lightest brain, with a rate
limit per leader and brain that was proportional to the distance from the mean. It counted advised
moves as done. `fleet` had 0.155 owner changes per robot without any fault.

**Wrong guess:** noise in the measured capacities. Keeping stalls out of the cost fit and reporting a
standard error changed the figure from 0.155 to 0.138 (the latter at a third of the size).

A trace showed 2,789 advised moves of which 227 happened, and loads in the leaders' views swinging
between 0.60 and 0.93 around a true 0.80. Six leaders each corrected the whole imbalance, a loop gain
of about 2.4, and moves that the target refused were reported to the others as load.

Now each robot draws independently at its sync, with probability 0.7 times its brain's relative
excess, and the target is drawn in proportion to its deficit. The total flow is then the same however
many sites share a brain, and the code lost its pending-move state.

| Owner changes per robot, a third of the size | Before | After |
|---|---|---|
| `fleet` | 0.138 | 0.0015 |
| `peak_500` | 0.355 | 0.147 |
| `rack_failure` | 0.602 | 0.400, the minimum for leaving and returning |
| `extra/load_waves`, avoidable ppm | 762 | 14 |

Without rebalancing, `peak_500` has 0.47 ppm instead of 0.03 and `rack_failure` a p99 of 69.2 ms
instead of 65.7, at half the handovers. It stays on because a restarted brain would otherwise stay
empty, and the next failure would find less room.

## Standbys

`ledger_faults` missed its recovery limit (2,149 ms): 13 robots had both grants on replicas of their
own site, so the power cut of that group left them without a brain and without a quorum. The site's
replicas now count as a failure domain: 1,050 ms, and 829 ppm became 12.

That rule lived only where a standby is first chosen. With real processes at `b9608a8`, `ledger_faults`
again took 2,196 ms. **Wrong guess:** that only real time showed it. Only seed 1 had been run in virtual
time, and 4 of seeds 1-24 failed the same way (2,074 to 2,091 ms). A standby could share a domain with
the owner in three ways: as the target of a refused move, as the brain that forwarded a call, or because
all better brains were doubtful at that moment.

| Option | Verdict |
|---|---|
| Apply the rule at each of the three places | Not built. Two of them have no better brain at that moment, and a ban on moves between replicas leaves an imbalance between two of them in a small pool for good |
| Check at every sync whether a better standby exists | Not built. A pool with one rack would scan its subset at every sync of every robot |
| Check one random brain at every sync, and give a move's target in a shared domain a fiftieth of its weight | Chosen. 0 of 150 seeds fail, and the longest recovery is 862 ms. The two parts were not measured apart |

## The rules of 0.5.0

A capacity within measurement noise of the pool's median counts as the median. Brains that extrapolate theirs count as equal if a batch of one takes the usual time. Held robots have no demand,
but a site's mean is at least that of 2% working robots, so that they are spread before their tasks arrive.

### Owners and standbys

| Step | Rule |
|---|---|
| Subset | The brains form a ring on which racks alternate. The sites take overlapping arcs, sized by their expected robot counts and extended to at least 40 brains. A brain therefore reports to about six leaders, whatever the size of the pool. It is lost after 1 s without a report. A site that lacks capacity also uses lightly loaded brains outside its arc, which offer themselves. |
| First grant | Until a site has its expected number of robots, owners follow the arc's weights. Their sum over all sites is the same on every brain, so a simultaneous cold start is even. Later robots go to the brain with the lowest mean load. |
| Standby | Where the pool allows, in another rack, and not a second replica of the robot's site. The robots of one brain, and of one rack, are spread over the others in proportion to capacity. A standby that shares a failure domain with the owner is replaced once a better brain is healthy. |
| Both lost | The robot gets the brain that forwarded its call: as owner if that has ample capacity, and otherwise as standby. |
| Stale grant | A lease records the address and the secret of its grant. If either has changed, the same brain gets a new epoch: as standby at once, and as owner when the robot has no usable brain. This needs ledger version 4. |
| Other joints | A robot that its owner refuses for `policy.joints` moves to a brain with other joints, if one exists. It gets no grant for a brain that is known not to match it, unless all others are lost. |

### Moves

The leader has one rule for moving a robot within a zone. At each sync, a robot leaves with a probability proportional to its
owner's excess over the zone's load, for a brain drawn in proportion to its deficit. The flow is then the same
however many sites share a brain. The difference must exceed a hysteresis, which is smallest at the loads where
imbalance lowers a request rate. Light load and overload of the whole pool therefore move few robots.

A robot that an overloaded owner refuses skips the draw, and the current load counts for it too. The robot probes
the target before it moves, and stays if that has no capacity.
