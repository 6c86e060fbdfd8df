# The workload sweep's limits, and CI's time

## Problem

Release 0.2.0 met the limits of the scenarios that it was tuned on, and failed between them. A sweep over random
deployments needs limits that come from no run of the product. The first ones had a factor of 2 and 100 ppm of slack on
fallback, applied the idle arms' bound to all arms, and did not cover task wait, cold start or owner changes.

## Limits

Seeds 1 to 200 at 9e11402, in virtual time: 181 pass, and 10 violate a promise, 8 of them in contended cells.

| Fallback model | Median limit, active and all arms | Highest share of a limit among the passing runs |
|---|---|---|
| Compound Poisson; 1% of the attempts overrun and are lost | 2,863 and 4,184 ppm | 0.37 |
| Only packet loss fails an attempt, and only the time beyond the coverage counts (chosen) | 2,038 and 3,378 ppm | 0.68 |

The chosen limits are half of the first ones at the median, and lower on every seed. Nine runs in ten
still use less than a twentieth of their fallback limits. The reference takes a high quantile for
every turnaround and sends no redundant copy, so these limits find cliffs, and not small regressions.

| New limit | Median share used | 90th percentile | Runs above it |
|---|---|---|---|
| Task wait | 0.13 | 0.58 | 6 |
| Cold start | 0.23 | 0.66 | 15 |
| Owner changes | 0.04 | 0.44 | 0 |

## CI

Every scenario on five seeds adds ten runs of the two large design points, which dominate the added time:
`design_point.toml` took 1,694 CPU-seconds and 3.2 GiB on one thread of a busy host. The stages
therefore overlap, except those that judge processes against the wall clock. The barriers of a virtual run poll, so
those ten runs have the highest priority, and two threads each.

Rejected: all stages at their full job count, which needs more memory than one job per 1.5 GiB; and low-priority work
beside the real-time stages, which still shares their caches and disk.

## What each limit is derived from

| Limit | Derived from |
|---|---|
| Avoidable fallback, of active and of all arms | The rate and the cost of lost exchanges, scene changes, outages and failovers: the mean, three standard deviations and one recovery |
| Active arms' rate, plan age and observation size | The period and the turnaround, with 10%, 10% and 20% of slack |
| Task wait | One notification and its retry, the M/M/c wait for a free arm, and the faults' timeouts |
| Cold start | A boot and a request of every arm, with the retries of the arm that loses the most |
| Owner changes | Two for each arm of a failed brain, one for each in a link fault, and the moves that level the active arms |
