# An arm that returned after the resume did not report its erased picks

**Found by** an independent tester (a model), recovery.

**How it showed.** A backup of 0.3.0 was restored after the upgrade. An arm that had first booted after that backup was
accepted as unreported. It returned with an intact journal and reported 0 of 3 picks, which a resubmission then repeated.

**Cause.** The restore drew a new [ledger id](bug_journal_of_another_site.md). After the resume, only a robot with a boot
in the backup was told that the new id replaces the old one, so this arm set its records aside as foreign.

**Fix.** The resume sets `RobotRecord.may_have_erased_ledger_id` for each robot that it accepts as unreported, and such a
robot gets `replaces_ledger_id` until it reports. The restore also
[keeps the recorded id](bug_newer_backup_has_foreign_ledger_id.md).

**Tests.** `LedgerIdReplacementTest.OnlyAnUnreportedRobotReplacesItsIdAfterTheResume`,
`tests/cases/recovery/late_robot_hides_picks_after_upgrade.py`.

**Cost.** 3 bytes in the record of such a robot. Until it reports, its journal is adopted whatever its ledger id, as
during the hold.
