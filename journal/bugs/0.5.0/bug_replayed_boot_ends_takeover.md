# After a restore, a replayed boot request ends a takeover

- **Symptom:** seed 20068178, P6. An arm was taken over between two restores of one backup. After the second, it ran its policy without a release.
- **Cause:** a restored ledger took the robot's word for a takeover only in its first boot of the generation. That boot had no takeover, and the arm did not
  adopt it. The arm's own boot was the second. The history has no boot requests, so the first one's source is inferred: the request from after the first
  restore expects the backup's boot count too, and the run replays a fifth of the packets.
- **Fix:** the robot's word counts until it has adopted a boot of this generation, which `journal_boot_count` shows. Only ledger version 5 has takeovers.
- **Tests:** `TakeoverTest.ReplayedBootAfterARestoreEndsNoTakeover`, and the scenario `replayed_boot_ends_takeover_20068178`.
- **Cost:** an arm that was taken over before a recovery, and whose journal has stored nothing since, is taken over again at each restart, not only at the first.
  It stands still until `robot end-takeover`.
- **Built, not kept:** the robot's word counts until its report in this generation; the commit before this fix has it. It passes the seed too. But it takes an arm over again
  that restarts between a release and its report, even with a working journal.
