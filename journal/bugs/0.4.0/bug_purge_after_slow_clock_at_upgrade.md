# A slow clock at the upgrade got new tasks purged

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** the first leader of ledger version 4 was 100 days slow. Its 4 tasks were purged, and ran again when resubmitted.
- **Cause:** `ClockRecord` started at 0, so no setback was recorded.
- **Fix:** the first command of version 4 is compared with the time of the newest pick.
- **Cost:** two reads, once.
- **What remains:** a site with no pick, or whose newest pick is purged or already had the slow clock, records no setback.
- **Tests:** `tests/cases/recovery/purge_after_slow_clock_at_upgrade.py`.
