# Zones

## Problem

Placement did not know where a brain was. With an edge rack and two regions, 17 of 24 arms ran in the cloud beside an idle rack,
and a lost WAN stopped a quarter of the arms and nearly all picking. [The simulator's entry](../testing/zones.md) records that baseline.

## Allotment

A leader splits its site's mean demand over the zones, and moves robots until each zone carries its part. Within a zone the
[earlier rule](placement.md) is unchanged, so a file without zones draws the same moves.

| Option | Verdict |
|---|---|
| Add a distance penalty to each brain's cost | Not built. It gives no bound on a site's share, and the penalty has no unit in common with a load |
| Configured priorities, as in Envoy | Not built. Distance is to be measured |
| Fill by round trip to one level, then all zones equally | Chosen. A brain times its own load reports, so the measurement needs no further message |

The level was 0.85, then 0.87 to match the autoscaler. In a quarter of `edge_cloud_jpeg`, the home zone then sat at 0.93-0.99 while
a region that was already paid for had 0.2. The level is now 0.8, and the autoscaler has its own, 0.84.

**Shares.** A site may use what other sites leave of a common zone, or its share if that is more. It does not load that zone above 1
until its home zone would shed. Beyond that point P4 comes first: no robot is shed while a brain that it may use has capacity at
`min_rate_hz`. The first version forced a robot home with a new owner, for fear that a full brain would decline it. That was
unnecessary, because a standby accepts a robot up to its capacity at the minimum rate.

**One brain at home.** A move makes its target the standby, so a move between two distant brains would leave both grants away.
It is therefore two moves, through the standby at home. A new owner in one step would avoid that, but is a failover: it loses a
request, and does not probe the target first.

With all seeds and both grants at home, a robot that could reach only other zones had no route to its ledger: all 24 robots of
`home_zone_unreachable.toml` stopped for 8 s. Each fourth sync reply now names one distant brain, and the run has no fallback.

## Paths that fail in silence

A region that drops large packets still reports, so it looks empty and healthy once its robots have failed over. A token bucket limits
the moves into it.

| Version | Result |
|---|---|
| The rate grows fourfold each second, and falls with each failure | 232 trial moves in 20 s in the unit test: the rate recovered while all brains were suspect |
| The rate grows with each move, as in a slow start | Under 40 |
| Each unadvised departure is a failure | **Wrong.** Brains with two workers hand robots over whenever they are briefly overloaded. In `daily_ramp` the home zone reached a load of 1.84 beside a region at 0.33; 9.16 Hz, and tasks waited 3.1 s at p99 |
| Only as many departures as robots still work there | 9.43 Hz. A preemption of a fifth of the region still left the home zone at 1.76 for 10 s |
| The same, judged at the brain's next report | Chosen. 9.50 Hz. A dead brain sends none |

The first two `daily_ramp` figures are with 256-byte observations, and each step also changed the [forecast](autoscaling.md).

At 30% loss few robots fail over, and the rest fall back now and then. A leader therefore counts each zone's late load reports. More than one for
each brain within 3 s is a lasting loss, unless the home zone's are late too, and the robots leave. [The measurements](../../measurements/zones.md) have its gain.

## Joining

| Option | Verdict |
|---|---|
| A replicated membership table | Not built. It needs a ledger version, a write for each join at each site, and garbage collection |
| Gossip between all brains | Not built. Only leaders need to know a brain |
| An announcement in each load report | Chosen. A new leader learns the brains within one report interval, and a 0.4.0 leader ignores them |

An id is random, from 2^31 values. A fence compares epochs and never ids, so a repeated id or address cannot confuse it; at worst a
grant is refused, and the robot fails over. Two live brains with one id are not told of it: the leader keeps the first.

A joined brain reports to six sites, by weighted rendezvous hashing. That bounds its messages, but could leave a site short beside an
idle brain, so a brain under half load offers itself to one further site every 500 ms. The offer is a request of its own, because a
0.4.0 leader would show a brain that reported once as lost.

The configuration comes from a listed brain's peer port, not from its API: that needs only `cluster.key`, and no token or certificate.
The tokens come with it, or a revoked token would stay valid on every joined brain.
