# A replica without a leader counted as working

**Found by** an independent tester (a model), access.

**Symptom.** `status` showed 3/3, and no alert was pending, while a follower was cut off.

**Cause.** Both counted the role `candidate`.

**Fix.** [One health test](bug_hung_disk_replica_looks_healthy.md), which requires a leader. `status` counts only the
leader's members.

**Tests.** `FollowerIsUnhealthyWhileItsRepliesAreLost`, `deploy/prometheus/alerts_test.yml`, and the case of this name.

**Cost.** None of its own.
