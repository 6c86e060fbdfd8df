# The tail of P4 at long turnarounds

## Problem

The fuzzer began to draw rates of 1 to 30 Hz, horizons of up to 2 s and round trips of up to 330 ms. At 42dc6bd, 514 of 300,000
seeds (0.17%) missed P4. [The earlier work](recovery_margin.md) had assumed 10 Hz, 1 s and a short route.

## Method

A temporary patch printed every message of one robot, and scaled the checker's limit by 0.8, so that near misses were reported
with their time. It skipped seven in eight of the seeds with a turnaround below 120 ms, which had shown few
failures. About 190 traces were read. Classifying them by a script was planned and not done: hardly two had the same sequence of
events, and the causes showed only in the messages. The schedules of slow seeds were also rerun with other values of `seed`.

The host gave 20 to 100 seeds a second, so no single change has a rate of its own. Each has a traced seed, and most have a test.

## First pass: bounds that grew with the horizon

Commits b67c54e to 2c4839a took the rate from 0.17% to 0.06%.

| Cause | Change |
|---|---|
| Retry gaps, pacing, queueing allowances, the failover deadline, the overrun limit and the idle period grew with the horizon | `recovery_limit.h` bounds each by a fraction of the 2 s |
| A ledger's silence raised the congestion level until link control shed the robot | Silence alone sheds no robot |
| Round trips of a fault that had ended delayed the first chunks | In fallback, earlier samples count as at most 250 ms. Discounting all of them made chunks late at 50 ms of jitter |
| Replies that had waited in a paused robot's socket passed for a queue | They are no samples |
| The silent owner was probed as the third brain | It is excluded |
| A change of the detector's state discarded the standby's replies on their way | A timely one counts |
| Probes' samples displaced those of requests on a jittery link | They count only in a long wait |
| The simulated arm stayed active for a tick after it gave a task back | The simulator was corrected |

## Second pass

Seeds are those of the commit before each change.

| Cause | Seeds | Change |
|---|---|---|
| Probes began only when a reply was overdue, and ended with the owner's first reply. Each restart cost a round trip | 700001117, 700002692 | Probes accompany a request in fallback. On a long route they continue, and the evidence is kept by send time |
| Replays of a cut-off owner's lost replies ended the suspicion, or passed for the round trip | 600003225, 700001787 | A late reply that a later probe has overtaken is ignored |
| One copy of a cloned owner refused a request, and the other's chunk was dropped | 600001399 | A request can be answered after a refusal |
| At 1 Hz, a refused input waited for the next period | 700005085 | Every refusal is retried |
| A restarted owner lacked the committed motion, which cost a round trip | 700003662, 700000277 | A long route always carries it |
| A brain without a measured batch, or with four workers, reported a stall after 1 to 1.6 s | 700000948, 700024138 | The robot judges the wait by the hold time that it knows |
| A probe to the dead previous owner held back the first large request for 800 ms | 700005386 | It is no sign of a silent link |
| A shed robot reported cloud control until its 2 s chunk had expired | 700009910 | It reports the refusal at once |
| Probes of a suspected owner displaced the offer to the standby | 700054741 | Each probe of the standby carries it |
| The hysteresis kept two robots on one brain while two brains were empty | 700099798 | The least hysteresis toward a brain that sheds none |
| A boot took two round trips | 700054833 | The journal's count is the first guess |
| On a long route, the chunk that restarted a chain was lost too | 700132008 | It gets a copy |
| Link control's gap after a request to the failed owner delayed the failover | 1425 | It does not apply to a new owner |
| After both brains had failed, the new standby was probed although it had just replied | 2392 | The robot moves at once |
| With rounds 300-600 ms apart, the two reference probes went to the dead owner and standby | 700153547 | They skip those, and last for six rounds |
| The owner's report that it cannot serve was discarded with a change of state | 700174583 | A timely one counts |
| Link control's period for a shed idle robot was the horizon plus 1 s | 700162464, 700179752 | It is at most 1.75 s, less the base delay |
| A robot that link control had shed waited a second after each scene change | 205, 700188884 | At most 250 ms |
| At a 500 ms horizon and a 156 ms round trip every shared brain counted as slow, and robots kept moving | 700004368 | The gain must exceed a round trip |
| A held arm's period of 1 s left one failover and no scene change | 700097910, and a third of the near misses | 500 ms at a long turnaround |
| Boot requests to a restored ledger went unanswered, so the link counted as silent and large requests waited | 700261012 | Only those before the first chunk count as probes |
| After a boot without a grant, syncs were 300 ms apart | `replayed_replies_of_a_failed_owner` | 180 ms. That file still misses P4 on 4 of seeds 1-60, as before |

False quarantines of healthy robots were the largest class after these; see [fault_isolation.md](fault_isolation.md).

## Result

**The goal of no violation in 100,000 seeds is not met.** The filter skips short turnarounds, so the filtered counts are lower bounds.
Other work changed link control and the fuzzer's schedules between the rows.

| Commit | Seeds | Violations of P4 |
|---|---|---|
| d7168a5, before the second pass | 8,000, unfiltered | 3-4 |
| 08a1226 | 18,000 | 13 |
| 8e2aa0e | 21,000 | 6 |
| 3dbacbc | 13,000 | 7 |
| 34f30d8 | 76,000 from 700300001 | 26 (0.034%) |

The first row is too small to show that the second pass lowered the rate. Of the last 26, 21 exceed the limit by at most 21%. The largest:

| Seeds | Time | Cause |
|---|---|---|
| 700341764, 700345068 | 5.4 s, 5.2 s | The robot is quarantined, though no fault gave it a bad input |
| 700365239 | 4.0 s | The accepted boot had no grant, and the next came 2.6 s later, during a partition |
| 700327405 | 3.2 s | At 1 Hz after degraded Wi-Fi, probes were 250 ms apart and the failover took 2.1 s |

Left from earlier commits: a faulty canary refuses one arm repeatedly (700118243), a new owner waits for the previous one's
verdict on an input (700074081), and a cloned owner refuses with `DEADLINE` in a loop (700155729).

## What went wrong on the way

- **Continuous probes on every route** raised the owner changes of `slow_jittery_policy` from 0.4-0.7 to 2.9 an arm. One cause was
  that a standby's reply to a round that the owner had answered counted against the owner (0.5-1.0 after the fix). The other was
  hundreds of further chances for three losses in a row. They now need a round trip above 62 ms and one more missed round: 0.5-0.8.
- **The 1 s bound on a held request counted an outage** as the owner's time, so that robots failed over after each long one.
- **Early probes of robots that return together** violated P5 on contended links: sweep seed 200 went from 0.02% to 1.2% late
  chunks, and from 11,600 to 24,600 ppm. Seed probes as samples of the path did the same at power-on (seed 83: 1.4% to 2.2%). Each was found
  by switching it off alone.
- **Early probes under cloud control** were 18 for each request in sweep seed 83, and each made the owner resend its chunk. They are
  now a quarter of a round trip apart, and ask for no resend.
- **An SDK that meets only brains of an earlier release** asked for new grants 36 times a second. That predates this work.

## An owner that fails during an outage

`overlapping_faults` loses its margin to the robots whose owner has failed in an 8 s outage: requests cannot show the outage's end,
and probes are 125-375 ms apart. Avoidable ppm, on the link control of d7168a5:

| Probes in an outage, on a link with spare airtime | `overlapping_faults`, seeds 1, 2 | `access_point_recovery` |
|---|---|---|
| Unchanged | 49, 23 | 3 and 130 on seeds 1, 2; 72-112 with a 3 s outage |
| All in every period | 15, 8 | 5,100 and 84 |
| The standby three times as often | 18, 6 | 3,200-4,500 on three of five seeds |
| The same without further reference probes | | 2,200-3,400 on those |
| The same, from the second second on | | 1,400-2,500 on three of four seeds with a 3 s outage |

A link at 95% of its airtime has no queue, so it counts as having spare airtime, and any further packet at the outage's end builds one.
The link control of 08a1226 drains such a queue. With it:

| Probes | `overlapping_faults`, seeds 1, 5 | `access_point_recovery` with a 3 s outage, seeds 1, 4, 5 |
|---|---|---|
| Unchanged | 44, 29 | 142, 208, 365 |
| A reply of the ledger ends their backoff too | 46, 34 | 154, 594, 236 |
| **The standby three times as often, from the second second on** | 15, 11 | 639, 705, 553 |

The last was kept: both scenarios then meet their limits, of 25 and 1,000 ppm.

## Third pass

**The overall rate did not fall.** 23 of the 45,000 seeds from 820000001 violate P4 (0.051%), against 106 of 300,000 (0.035%) at f0aa66b.
18 of the 23 fail at 6026d1c too; the whole range was not run there. These runs precede the concurrent changes to fault isolation.

### Method

A turnaround of 280 ms or more selects a fifth of the seeds, and 18 of 21,932 of those failed. A local patch reported each recovery above 85% of
its limit as a near miss, and cut the drain to 3 s. Rerunning 85 such schedules with other values of `seed` gives 3% violations.
A count of 50 varies by about 7. Each cell is violations + near misses.

| Change | 1,190 runs | 1,870 other runs |
|---|---|---|
| None | 45 + 89 | 57 + 152 |
| A: continuous early probes above a round trip of 125 ms, and the stable version between a canary's refusals | | 42 + 104 |
| B: A, and the first five caps below | 27 + 70 | |
| B without the early probes | 32 + 103 | |
| B without the stable version | 35 + 75 | |
| **Kept:** above a round trip of 250 ms, early probes a quarter of it apart, unless the link is full | | 67 + 114 |

The kept change replaces the early probes of low rates. Five schedules with faults around a boot went from 42 + 60 to 4 + 14 in 600 runs:
link control's slow start had counted as a queue, so a dead first owner was probed only after a reply's timeout. On a third set of all 85 schedules,
36 + 109 became 37 + 84.

Also kept: a stable version's refusal that ends after a task has begun no longer excuses the canary (700118243; 3 of 200 reruns, then 0).

### Wrong guess: a cap on every interval

None of these gained more than the noise, and none was kept.

| Cap | Result |
|---|---|
| Failover after two missed rounds once P4's limit is near | B without it: 16 + 65. The owner was not yet silent, so the input tracker waited a round trip for its result. With that corrected: 37 + 100, against A's 42 + 104 |
| Link control's longest period follows P4's limit | B without it: 29 + 77 |
| A held request counts as a stall after twice the planned hold time | B without it: 28 + 70 |
| The rules of fallback (copies, continuous probes, discounted samples) once the limit is near | B without them: 29 + 79 |
| An earlier probe between requests, and the detector's round trip at most 62 ms above the minimum | With the previous row: 35 + 98, against A's 42 + 104 |
| The reserve for scene changes lowers no idle rate below 2 Hz | Three schedules: 7 + 29 became 6 + 20 |
| Every second call without a grant goes to the brain that relayed the last reply | 700365239 is unchanged: its partitioned leader replies, but issues no grant |

A's probes violated P5 in sweep seed 200 again, with 23,700 ppm against 13,400. Above 250 ms only, they still delayed that cell's cold start by 0.85 s on
a 310 ms route. The kept spacing does not.

### What remains

- **A faulty canary's three refusals** take three turnarounds: 5 of the 18 failures above. In the reruns of such schedules, 16 of 154 fail. With the stable
  version between the refusals of an idle arm, which was kept, 4 fail. With an abort after two refusals, 1 does, but a rollback then needs less evidence.
- **A period of 1 s, then two scene changes or a failover.** The limit's formula has no term for the period, and its clock starts at any brain's recovery.
- **A boot whose first brains are silent.** Link control allows one call and one or two probes in 500-700 ms (620023281, 620038001).
- **The input tracker's wait** for a previous owner's result (620034793, 620074115), and trials (620046604, 620105628).
