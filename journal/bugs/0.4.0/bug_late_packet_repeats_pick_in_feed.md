# A late copy of a sync repeated a pick in the feeds

**Found by** an independent tester (a model), record.

**How it showed.** After a restore, a consumer with a stored cursor received a pick again.

**Cause.** The copy reached the new generation before the robot's report, and lacked the pick's feed positions.

**Fix.** The outcomes of an unknown boot are applied and acknowledged only if the sync echoes the leader's term.

**Failed attempt.** Ignoring every outcome of an unknown boot failed 13 existing tests, and would have silenced a fenced
runtime, which never boots again.

**Tests.** `RobotReportsTest`, `tests/cases/record/late_packet_repeats_pick_in_feed.py`.

**Cost.** Such an outcome is saved after the next boot reply, or one round trip later.
