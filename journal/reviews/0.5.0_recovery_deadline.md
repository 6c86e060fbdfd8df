# Review of the recovery deadline

Subject: "Bound a robot's waits for a chunk by P4 and by its coverage" ([decision](../decisions/link/recovery_deadline.md)). The reviewer did not write it.

## Finding

**A stalled owner counts as a failed path.** The replaced timeout excluded a reply with `is_stalled`; the new one does not. In a scripted cluster with a horizon of 3 s,
all brains stalled for 0.8 s and had no capacity. The arm had 2 s of coverage left, moved to the equally stalled standby, and reported a path fault to the ledger.
That fault advises the operator to check the MTU, and counts toward the evacuation of a zone. "Report no path fault for an owner that only stalls" fixes it, with a test.

## Runs

Real processes on one busy host: 40 camera arms, 4 brains, a horizon of 2 s. The faults were a kill, a pause of two brains, a partition from the robots, an MTU of 1,000 for 3 s,
an outage of an access point, and batches 40 times slower on all brains for 1 s. One run each; the newer build has all other changes of that day too.

| Build | Violations | Picks saved | Working arms, ppm | Longest recovery | Owner changes for each arm |
|---|---|---|---|---|---|
| b8ca1118 | 0 | 394 of 394 | 14,013 | 365 ms | 2.6 |
| With the change | 0 | 394 of 394 | 13,095 | 229 ms | 2.5 |

In virtual time, seed 77, `power_on_burst`, `long_stalls` and `stalling_policy` meet their limits with both builds. The faster boot calls did not slow the cold start
of `power_on_burst` (1,029 and 1,014 ms). `long_stalls` had 69 and 167 ppm; one seed does not show whether that is a trend.

## Checks

The commit and its three successors add nine tests, and change no test, limit, excuse or expected failure. The successors were read, but not run on real processes.
