# A bind-mounted journal stopped the robot after 5 picks

**Found by** an independent tester (a model), field.

**How it showed.** Every rewrite failed with `EBUSY`, and `refusal` was empty.

**Cause.** A mount point cannot be renamed over, and the error was discarded.

**Fix.** The start refuses it, after a trial `link` that fails with `EXDEV`. A rewrite in place would not be atomic.
Errors of later writes appear in `refusal`.

**Tests.** `tests/system/sdk/test_journal_faults.py`, `tests/cases/field/journal_bind_mount_stops_robot.py`.

**Cost.** A container must mount the directory.
