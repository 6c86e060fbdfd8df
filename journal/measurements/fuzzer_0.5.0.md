# 100,000 new fuzzer seeds for 0.5.0

Each row is `fleetsim fuzz --seeds A-B --max-failures 100000`, on seeds that no earlier run had used. A seed counts under its first finding.
A run takes 16 minutes on 32 cores.

| Commit | Seeds | P1, P2, P7 | P3 | P6 | Position jump | Trace | P4 | P5 | P8 |
|---|---|---|---|---|---|---|---|---|---|
| 35873965 | 10000001-10100000 | 0 | 2 | 0 | 7 | 0 | 91 | 0 | 103 |
| 4e961f57 | 20000001-20100000 | 0 | 1 | 1 | 0 | 1 | 132 | 1 | 62 |

The targets for P4 and P8 are under 10 each, and **both are missed.** [The causes](../open/open_fuzzer_failures.md) are many, and none has more than a sixth of the seeds of P4.

| Finding | Cause |
|---|---|
| P3, 10082305 | [A resolution repeated an erased pick](../bugs/0.5.0/bug_resolution_repeats_erased_pick.md) |
| P3, 10025480 | [The checker](../bugs/0.5.0/bug_checker_orders_clock_jumps_by_index.md) |
| P3, 20039653 | [A reread skipped purged picks](../bugs/0.5.0/bug_reread_skips_purged_picks.md) |
| P6, 20068178 | [A replayed boot ended a takeover](../bugs/0.5.0/bug_replayed_boot_ends_takeover.md) |
| Trace, 20013280 | [The simulated arm](../bugs/0.5.0/bug_late_item_splits_attempt.md) |
| P5, 20088062 | [Open](../open/open_late_chunks_on_slow_cellular.md) |

**Wrong guess:** that the rise of P4 from 91 to 132 was a regression of the rules between the two commits.
On the seeds 20000001-20033000, the first commit violates P4 47 times and the second 50 times, so the ranges differ and the commits do not. P8 falls from 27 to 15 there.
