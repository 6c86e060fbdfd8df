# A discarded generation locked out an arm after the upgrade

- **Found by:** independent tester (a model), recovery.
- **Symptom:** under 0.3.0, an arm synced with a mistaken forced recovery, and then worked for the real ledger again. After all brains
  restarted with this release, it got no task. No release has this bug; it came with [the robot check](bug_return_to_old_history.md).
- **Cause:** 0.3.0 sends no membership while `voter_change_count` is 0, so the journal kept the discarded generation.
- **Fix:** the leader accepts a sync whose `saved_generation` is its own: a later generation would have changed that value. It accepts a
  boot if it has issued the journal's boot count, and has booted the robot since that generation. The first sync reply replaces the membership.
- **Tests:** `tests/cases/recovery/discarded_generation_locks_out_arm.py`, `OldReplicaTest`.
- **Cost:** the boot rule compares wall clocks, so a wrong clock can admit a boot. Tasks need a sync, whose new rule uses no clock.
- **Not covered:** such a robot is still refused if its journal retains no saved outcome, or if it boots after its last boot has left
  the ledger's list of its recent events.
