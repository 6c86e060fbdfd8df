# A poll through a 0.1.0 brain repeated erased picks

**Found by** an independent tester (a model), recovery.

**Symptom.** After a restore and one such poll, a consumer received 6 of 6 picks again.

**Cause.** Release 0.1.0 does not print a cursor's `erased_cursors`.

**Fix.** The leader answers 429 if the next cursor has any and the forwarder supports only ledger version 1.

**Test.** The case `old_forwarder_repeats_picks`, which runs the released build.

**Cost.** That consumer needs a later brain.
