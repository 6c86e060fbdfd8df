# A second run was confused with a reused id

- **Found by:** the fuzzer, with the retention stage forced on. In each seed but the last, an arm was accepted as unreported, and its task ran again.
- **Tests:** `RepeatedTaskTest` and `PurgedOutcomeTest.LateDoubtOfATaskThatRanAgainRecreatesNothing`.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 804 | The arm returned with an interrupted attempt after the second run was purged. The task returned in doubt, and was counted twice | An ordinary pick leaves no tombstone | It leaves one while a robot has not reported since a recovery, if it was submitted before the first purge of that generation's tasks |
| 1222 | A reinstatement purged a task that no history had purged, without an archive, and the feed lost its start | The task's age alone made the second run, of a discarded generation, a reuse | For an attempt of a discarded generation, only a recorded purge counts. Otherwise the task gets `picked_twice` |
| 1379 | A reuse of the id passed as a duplicate, and never ran | The 409 ended once the old task had run again | It lasts until the task is purged |
| 1814 | One task had two entries in the feed | After a second recovery, the second run looked like a later task | Attempts that this history assigned to the old content show no reuse |
| 7184 | After a reinstatement, the second run closed a new task with the id, without an alarm | It equals the pick of a reuse that the client has submitted again | The task gets `picked_after_close`. In the other order it has `unknown_task` |
| 9638 | A reuse passed as a duplicate after a reinstatement | This history kept the task for its requeue, and the other had purged it | Each old task that is exempt from purges gets the 409 |

- **Rejected on paper, for 804:** ignoring every doubt that precedes a purge. It would drop the doubt of an erased task that never ran again.
- **Cost:** after a recovery with an arm that never reports, one tombstone for each task of about one retention period. A true duplicate of a
  task that is older than the retention period gets 409 for longer. After a purge, a task that is submitted again before the report of its
  pick in a discarded generation gets an alarm.
