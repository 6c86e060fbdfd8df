# An empty replica alternates between two generations

**Symptom.** After a reinstatement, `force-recover` was accepted and never produced a leader (fuzzer seed 7200227). One brain quarantined
its empty store seven times a second, without end.

**Cause.** A former member of the discarded history still ran, without a leader. A replica with an empty log joined its generation, which is later.
There it found a majority of the configured replicas in another generation, yielded, restarted empty, and joined again. Each start has a new incarnation,
which restarts the reinstated members' recovery round, and a forced recovery needs one round of 1 s. All six traced seeds had this loop.

**Wrong guess.** The simulated operator was suspected, because it stops only current members and runs no `ledger choose`. It follows the guide, and is unchanged.

**Fix.** An empty log that must yield to a majority without a leader joins that generation without a restart, as it already did for a leader.
It returns to the generation that it left only for a leader, or after 2 s without a message from a member with a log.

**Safety.** Only a member without entries is affected. It already forgot its term and vote at this point, and it still recovers under a new incarnation before it votes.
A refusal to join equals a lost message. The timeout therefore decides only where an empty member waits, and no log is discarded or chosen by it.

| Option | Result |
|---|---|
| An empty log never yields | Not built: it would stay in the generation of a discarded restore, where the real history cannot count its answer |
| It joins only a generation that lists it | Not built: a former member's configuration can list it too |
| It refuses the generation that it left until a restart | Not built: that generation can need its answer once the other members are gone |

**Tests.** `HistoryRuleTest.AnEmptyDiskStaysWithTheMajorityWhileItAnswers` and `empty_replica_alternates_7200227.toml`.
That scenario failed on 6 of seeds 1-36, and now passes on seeds 1-200.
