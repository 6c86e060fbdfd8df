# Fuzzer seeds with resets and archives

Fresh seeds of `fleetsim fuzz`, of which only those with a restore, a forced recovery, a reinstatement or an archive were run: about 31%.
Each batch ran on the code of its time, so they do not add up to one result.

| First seed | Code | Run | Violations of P3 | Lost tasks | Other failures |
|---|---|---|---|---|---|
| 950000001 | Tombstones | 6,288 | 3 | 0 | 19 |
| 951000001 | The feed's mark too | 12,419 | 0 | 0 | 69 |
| 952000001 | The choice of histories too | 3,611 | 1 | 0 | 9 |
| 953000001 | The same | 7,870 | 0 | 0 | 36 |
| 954000001 | The kept cancellation too | 3,711 | 0 | 0 | 12 |

Two of the first three were [repeats in the feed](../bugs/0.5.0/bug_restore_repeats_pick_in_feed.md). The third was a false finding: the checker
expected the event of a task that a restore had erased. The fourth was a [requeued cancellation](../bugs/0.5.0/bug_requeue_runs_cancelled_task.md).

Nearly all other failures are of P4 and P8. Two of the second batch had a position jump of 1.13 and 1.41 times the limit (951017159 and 951034865).
Their scenarios passed on later code, and their cause was not traced.

Seed 951009387 never recovered on the code of its batch. It passes at a3bec361, and nobody has traced why.
