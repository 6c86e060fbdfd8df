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

## Evacuation

At 30% loss few robots fail over, and the rest fall back now and then. Behind a filter for large packets, a held robot notices nothing until it gets a task.
Both need the leader. The figures are the fallback of working arms during each fault, in single runs of seed 2 of `edge_cloud`. The target allows 8.4 s for the whole run.

| Version | 30% loss | Large packets dropped | Finding |
|---|---|---|---|
| Evacuate once more reports are late within 3 s than the zone has brains. JPEG frames of 6 kB | 3.7 s | 6.7 s | 63 of 74 stops behind the filter were of arms that got a task after it began |
| Also evacuate on the robots' path faults. Video | 20.0 s | 2.2 s | Video suffers far more from loss. The robots left after 2-3 s, with margins and pacing that had adapted to the lossy path, and fell back again at home. Refused robots were sent back into the zone |
| A CUSUM test of late reports; the zone's brains request the moves; no urgent move into the zone | 4.3 s | 3.1 s | Chosen. The six leaders decided after 0.5-1.1 s. The three changes were not measured apart |

- Move advice comes with the reply to a sync, which crosses the lossy link four times and is sent once a second. A chunk crosses it once, ten times a second and with copies.
- The CUSUM test also fires on one interruption of 0.1-0.75 s, if the zone has four brains or more. That costs moves and some rate for a few seconds, and no fallback.
  Reports after a longer one do not count, so that robots return at once after an outage.
- Not built: counting lost requests on the brain. It would need a comparison with the home zone to exclude Wi-Fi loss, and would arrive over the same TCP connections.
- What remains behind the filter is mostly arms whose scene changes in the 0.4 s that they need to find the fault.

## Joining

| Option | Verdict |
|---|---|
| A replicated membership table | Not built. It needs a ledger version, a write for each join at each site, and garbage collection |
| Gossip between all brains | Not built. Only leaders need to know a brain |
| An announcement in each load report | Chosen. A new leader learns the brains within one report interval, and a 0.4.0 leader ignores them |

An id is random, from 2^31 values. A fence compares epochs and never ids, so a repeated id or address cannot confuse it; at worst a
grant is refused, and the robot fails over. A leader keeps the first of two live brains with one id. Its replies go to that one, so it tells
the second by a query to the announced address, after 2 s of refusals. The first version counted the refusals by id alone, and so also stopped the first brain's successor.

A restarted brain with a chosen id would honour its predecessor's grants to revoked robots, because it stores no revocations.

| Option | Verdict |
|---|---|
| Reject a site's robots until its leader has sent the list | Built, and removed. It stopped robots while the leader was cut off, which violated P4 in 1 of 300 fuzzer seeds |
| Send the revocations with the cluster's description | Not built. A listed brain knows only those of its own sites |
| Store them, as a listed brain does | Not built. The id can come back on another machine |
| Allow `--id` only with the simulated policy | Chosen. Only `fleetsim` needs to choose ids, and a new id has no grants |

The CLI reads joined brains from the leaders, because their API may be on a loopback address. Each announces the digests of its files. Checking that
showed two false alerts: a joined brain reported its own file's digest, and 0 free bytes.

A joined brain reports to six sites, by weighted rendezvous hashing. That bounds its messages, but could leave a site short beside an
idle brain, so a brain under half load offers itself to one further site every 500 ms. The offer is a request of its own, because a
0.4.0 leader would show a brain that reported once as lost.

After an evacuation, directories grew fivefold in `edge_cloud_10x`. The evacuated zone's brains were idle, and offered themselves. The sites were short because of
the same evacuation, and accepted every offer. Once the zone had recovered, they spread their robots over all those brains. An offer now names its zone, and a site declines it
while it leaves capacity there unused. With 24 small sites and both evacuations, the mean directory went from 14 to 43 before, and to 15 after. Moving robots
off such brains after a shortage was therefore not built.

`brain drain` reaches a joined brain through a leader, which checks the token, and sends a command to its peer port. Forwarding the whole HTTP request would have been
less code, but would send an admin token to a cloud machine. A directive in the reply to a load report would have to survive a change of leader.

The configuration comes from a listed brain's peer port, not from its API: that needs only `cluster.key`, and no token or certificate.
The tokens come with it, or a revoked token would stay valid on every joined brain.

## Sizing

`fleetsim size` bisects one zone at a time: the home zones beside an ample cloud, and then the cloud. A joint search would need a price for each zone, and many more runs.
For `scenarios/sizing/edge_and_cloud.toml` it finds 3 brains at the edge and 5 in the region, in 8 runs.

## The rules of 0.5.0

| Rule | Detail |
|---|---|
| Nearest first | The home zone is filled to 80% load, and then each other zone in the order of its measured round trip. Above that, all fill equally |
| No flapping | A zone keeps 5% more than its part before robots leave it |
| One brain at home | A robot whose owner is elsewhere has its standby at home. A move between two other zones passes through the home zone |
| Packet loss | If over 9% of a zone's load reports arrive late, it is evacuated: its brains tell the site's robots to move home, unless they would be shed there |
| Paths without chunks | If 2% of the robots in a zone report a path fault within a second, and far fewer at home do, it is evacuated for 3 s. Idle robots leave too. Robots then return slowly at first |
| Home zone unreachable | The leader also tells each robot one brain elsewhere. The robot calls its ledger through that one if no brain at home answers |
| Shares | A site may use what others leave of a common zone, or its share by `expected_robots` if that is more. It loads that zone beyond 100% only if its robots would otherwise be shed. Sites with the same home zone share an overload there equally |
| Failing paths | If robots fail over from a brain that still reports, the moves into its zone slow, down to one a second. The next zone takes the rest meanwhile |

`--id` is allowed only with the simulated policy, for `fleetsim`. If a running brain has the id, the second one gets no robots, and exits with an error after 2 s.

- It reports to at most six sites, which its id selects in proportion to `expected_robots`. While it is under half loaded,
  it offers itself to the other sites in turn. Listed brains do that too.
- Each start draws a new id, so no grant for an earlier process is valid on it.
