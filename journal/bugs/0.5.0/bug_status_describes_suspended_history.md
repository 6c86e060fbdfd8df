# The status described a suspended history instead of the one that served

- **Symptom:** after a reinstatement, a replica of the other history returned. `ledger status` showed no leader and that replica's members,
  `brain check-restart` allowed a restart that cost the quorum, and `force-recover` was not refused. [The review of the manual](../../reviews/0.5.0_manual.md) has the steps.
- **Cause:** the reports were ranked by term, which orders one history only. A reinstated history has the lower terms.
- **Fix:** a healthy leader outranks every other report.
- **Rejected:** ranking a replica with a rival last. Without a leader both sides can have one, and a stale replica that has met neither would win.
- **Test:** `ReplicaQueryTest.HealthyLeaderOutranksASuspendedHistoryWithHigherTerms`.
