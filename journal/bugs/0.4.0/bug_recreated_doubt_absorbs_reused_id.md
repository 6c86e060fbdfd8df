# The doubt of a purged task absorbed a reuse of its id

- **Found by:** fuzzer seed 2090.
- **Symptom:** after a restore, a journal that had lost its last records put a purged pick in doubt. An operator resolved it as `picked`, and a new task with the id passed as its duplicate.
- **Cause:** a recreated task accepts any submission.
- **Fix:** it gets 409 if a recorded purge has passed the position of the attempt's assignment.
- **Test:** `RepeatedTaskTest.RecreatedDoubtOfAPurgedTaskAbsorbsNoReuse`.
- **Cost:** such a doubt cannot be requeued. Resolve it as `failed`, and use another id.
