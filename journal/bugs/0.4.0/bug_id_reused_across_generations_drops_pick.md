# A restore counted one pick for an id that two generations had used

- **Found by:** independent tester (a model), ledger.
- **Symptom:** 1 pick for 2 moved items and a false `picked_twice`, if the later pick was reported first.
- **Cause:** a purged pick counted separately only if the task had a later attempt of the same generation.
- **Fix:** a robot's later attempt of any earlier generation suffices, as in the other order of the reports.
- **Test:** the case of this name.
- **Cost:** a second run of one task in another discarded history can be counted without `picked_twice`, once a purge has passed the first.
