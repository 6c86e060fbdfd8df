# A replaced history served again without a hold

- **Found by:** independent tester (a model), recovery.
- **Symptom:** the replicas from before a forced recovery returned through `declare-lost`, or beside an empty disk. 6 of 6 items moved twice.
- **Cause:** the records and the robots showed the later generation, but only a leader that had decided to start one asked them.
- **Fix:** a new record, (generation of the terms, generation), names the history. A quorum that has ended elects no leader while any
  member that answers has a later record of another history. `force-recover` ends the wait, with a hold. Without any record,
  the leader refuses each robot whose journal names a later generation of its group that this quorum has not outlasted.
- **A healthy site:** a quorum that keeps running beside such a record, as after a drill, records that it has outlasted it.
  The `.generation` files of earlier releases stop nothing: those releases never recorded that a generation was discarded.
- **Tests:** `tests/cases/recovery/return_to_old_history.py`, `tests/system/test_history_records.py`, `HistoryTest`, `OldReplicaTest`.
- **Cost:** a site that stops within about 2 s of a drill that shares its `secrets/`, or is down during it, needs `force-recover`.
  Each brain checks the change time of two directories four times a second, on its own thread.
- **Not covered:** without a record, a robot that never synced with the later generation, or has an SDK before 0.3.0, gets work.
  One robot's word must not stop a site (P8).
