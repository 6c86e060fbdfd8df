# Review: histories, records and late writes

Model-reviewed, by a model that did not write the code. It read the changes to `raft`, `ledger/replica`, `ledger/recovery` and the write rules, ran
clusters of real processes, and ran fuzzer seeds with resets.

| Find | Evidence | State at the review |
|---|---|---|
| The virtual operator chose a history that had no leader, which began a hold that nobody resumed | 3 of 3,611 seeds with resets ended with open tasks | Reported |
| A forced recovery whose survivor was the only upgraded brain raised the ledger version, and locked out the others | 3 of 20,000 seeds | The simulator's guard against it was restored |
| `tasks` and `picks` of `ledger status` are those of the applied state, which lags after a crash | A replica with 5 confirmed tasks showed 2, like the restored backup beside it | Reported |
| After a restore on 2 of 3 replicas, no `detail` names `ledger choose`. Choosing the third's history quarantines both and then needs `force-recover` | Real processes | Reported |

Without a find: a restore on 1 of 3 replicas at a cold start, a choice of the restored generation, a choice of an unknown one (409), and a truncated record
file, which gets an error that names it while the site runs.

## Changed tests

| Change | Verdict |
|---|---|
| The two `mistaken_recovery_*` cases run `ledger choose` | Accepted. No rule can justify the automatic restart that they expected, and `wins` now also requires no quarantine before the choice and a hold after it |
| `rereading_repeats_resolved_pick_6596` restarts its drained brain | Rejected. It changes the workload, and the original passed again at the review |
| Seven cases use stored files, and five lose their control input | Accepted: the control needs the old program. Judged from their descriptions only |
| Cases and tests that only mix with refused releases are deleted | Accepted, from their descriptions |
