# A joint's steady error kept the arm stopped after a blockage

**Found by** an independent tester (a model), SDK. The case is `tests/cases/sdk/steady_error_blocks_resumption.py`.

**Symptom.** After an obstacle's removal the arm stood for 4 s, with about 40 following errors of another joint, which sagged by 0.02 rad. No release had this bug.

**Cause.** A restart [keeps the command of a joint with an offset](bug_measurement_offset_moves_command.md). The small limit of a retry did not allow for that offset.

**Fix.** The retry's limit adds the error that the restart has kept, up to the normal limit.

**Test.** `SecondErrorTest.ProbingAllowsForAnAcceptedOffset`, which failed before the fix. **Cost.** None.
