# A crash lost the records of confirmed resolutions

- **Found by:** independent tester (a model), operator.
- **Symptom:** after a kill of all replicas, over a third of 100 records existed on no host. A later restore put those picks in doubt.
- **Cause:** the records are written after the answer, and a restart did not write them again.
- **Fix and cost:** see [the snapshot case](bug_snapshot_omits_resolution_records.md).
- **Test:** `tests/cases/operator/crash_loses_resolution_records.py`.
