# Arms stayed local after their only brain had moved

**Found by** an independent tester (a model), access. The test is `tests/cases/access/readdressed_brain_keeps_stale_grant.py`.
The cause, fix and cost are those of [standby_keeps_old_address](bug_standby_keeps_old_address.md).
