# A brain that had seen a discarded history ignored revocations

- **Found by:** an independent tester (a model), operator.
- **Symptom:** 10 to 15 s after `robot disable`, every tick of the robot still ran a chunk.
- **Cause:** a leader never answered a higher `revocation_version` than its own with a list, because it might be deposed. A discarded
  generation's version stays higher for good.
- **Fix:** the leader confirms its leadership with a quorum, and then sends its list. `LeaseTest` expected the old answer from a current leader;
  `DeposedLeaderDoesNotReplaceNewerRevocations` now tests a deposed one.
- **Tests:** `tests/cases/operator/discarded_history_blocks_revocations.py`; `DiscardedHistoryTest.BrainWithItsRevocationVersionGetsTheLedgersList`, which failed without the fix.
- **Cost:** one round trip for that report. A brain takes the list of any ledger that has a quorum, also of one that runs on old disks.
