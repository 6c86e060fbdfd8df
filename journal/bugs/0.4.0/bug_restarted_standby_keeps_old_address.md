# Without a quorum, arms could not reach a standby that had moved

**Found by** an independent tester (a model), field. The test is `tests/cases/field/restarted_standby_keeps_old_address.py`.
The cause, fix and cost are those of [standby_keeps_old_address](bug_standby_keeps_old_address.md).
