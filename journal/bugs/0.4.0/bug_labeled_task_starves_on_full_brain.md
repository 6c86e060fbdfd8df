# Tasks with labels waited on a full brain while others took its free capacity

- **Found by:** fuzzer seed 500197901, on commit 1cf4112.
- **Symptom:** a zone's task stayed queued while a robot of another zone took each free slot.
- **Cause:** the robot that frees a slot syncs first. Only pinned tasks reserved the next one.
- **Fix:** a refused task with labels reserves a slot too, one for each label set, until a robot claims such a task on that brain.
- **Test:** `TaskLevelerTest.GivesFreeCapacityToEachLabelSetInTurn`. The seed's scenario no longer starves a task even without the fix, on seeds 1 to 30.
- **Cost:** a slot stays free until the waiting robot syncs, or for 2 s if its task has gone elsewhere. Reservations do not bind other sites.
