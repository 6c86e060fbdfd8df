# A restart opened a gripper whose real command was 0

- **Found by:** independent tester (a model), arm.
- **Symptom:** after failed journal writes, the first command went from 0 to 80 mm on a held item. A regression of an unreleased fix; 0.3.0 passes.
- **Cause:** every unmeasured width of 0 counted as a placeholder.
- **Fix:** 0 is a real command if the attempt is open, the driver passed a wider width at its permit, and the holding signal is not false.
- **Cost:** a driver that echoes commands but passes 0 in its first tick closes its fingers then, in `kInterrupted`. Without an open attempt or a recorded grip, 0 still opens them.
- **Tests:** `UnmeasuredWidthTest.RestartsKeepAFullClosingThatTheJournalHasMissed`, which failed before the fix.
- **Case:** `tests/cases/sdk/restart_opens_fully_closed_gripper.py`.
