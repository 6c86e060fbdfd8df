# A slow input passed its trial if the brain was paused or slowed

**Found by** fuzzer seeds 900001284, 900005955 and 900007239: the input failed more batches than P8 allows.

**Cause.** A pause or a slowdown excuses a long batch. The excused trial then counted as passed, so the robot shared batches again.

**Fix.** A batch that is too long for any robot passes no trial.

**Test.** `FaultIsolationTest.TrialThatAPauseMakesUnusableClearsNoRobot`. **Cost.** A healthy robot runs alone once more after such a batch.
Most violations of P8 have [other causes](../../open/open_fuzzer_failures.md).
