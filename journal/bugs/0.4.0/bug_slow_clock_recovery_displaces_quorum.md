# A forced recovery with a slow clock displaced the running quorum

- **Found by:** independent tester (a model), operator.
- **Symptom:** after the partition, both healthy replicas quarantined their stores. 20 of 25 accepted tasks were gone.
- **Cause:** precedence compared the wall clocks of different machines. A generation from a fast clock likewise lost to old members that
  restarted after it, which a unit test confirmed.
- **Fix:** messages carry the quorum's age by monotonic clocks. The ages decide if the start times contradict them by more than 2 s.
  A generation also counts as created no later than its quorum started.
- **Rejected on paper:** always using the ages. Each side measures them with another delay, so near a threshold neither would yield.
  A lower bound from the log's command times does not help if the quorum restarted after the last entry that the member has.
- **Tests:** `tests/cases/operator/slow_clock_recovery_displaces_quorum.py`, two tests of `HistoryTest`.
- **Cost:** about 7 bytes in each Raft message. Brains of earlier releases still compare wall clocks.
