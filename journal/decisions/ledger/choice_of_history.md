# Two histories: suspend, and let an operator choose

**Problem.** After a mistaken forced recovery, a cold start quarantined the real ledger if the forced replica started first
(`mistaken_recovery_wins_cold_start`). If only its records were seen, the site stopped, and the status advised `force-recover`
(`mistaken_recovery_blocks_cold_start`). The disks equal those after a correct recovery, so no rule can know which history is real.

**Rule.** Precedence, which uses clocks, now decides only which history pauses. A store is quarantined with one of
[four proofs](../../../docs/design/consensus.md#histories), or by `ledger choose`. Choosing a history without a leader marks its stores as reinstated.
That existing mechanism gives a hold, overrides the records, and makes it the later history for good.

| Option | Result |
|---|---|
| Keep a history only if a majority of its voters is present | Rejected unbuilt: brains start seconds apart, and each would yield alone |
| The earlier history wins while the later one has confirmed nothing | Rejected unbuilt: it needs no command in the two cases, but one accepted task brings the fault back, and Raft would have to read the state machine |
| `ledger resume` counts as the choice | Rejected unbuilt: an operator who errs in the recovery also resumes |
| Three proofs: no leader yet, the origin, the member list | Built. `removed_brain_record_stops_site` failed: a forced replica that the running quorum had replaced only paused, and stopped the healthy site at its next cold start |
| A fourth: the other quorum has run throughout, by monotonic ages | Chosen |
| The choice covers the other generation, without a hold | Rejected unbuilt: the other history can have picked tasks that are queued here |

**Wrong guess.** The task counts in `ledger status` were to say what each history holds. After `SIGKILL` they showed 0 of 3 tasks,
because a replica without a quorum applies nothing. The `detail` therefore also names the entries that the other history may lack.

At first any chosen history without a leader started a hold. In 3 of 3,600 seeds with a recovery, the choice met an ordinary election, and stopped
a healthy site. The hold now needs evidence that the chosen history was replaced.

**Cost.** An old member that returns with entries beyond the origin is unready until the command, or until it is added again.
That is usual after a recovery under load, and for every generation that release 0.4.0 started, which has no origin.
A suspension is in memory: after a restart, only the records or a new contact stop that history.

**Tests.** The two cases now require that nothing is quarantined before the command; `HistoryTest.AColdStartAfterAMistakenRecovery*`
with three clock offsets; the simulated operator chooses after each recovery that has suspended a replica. The fuzzer has no mistaken recovery.
