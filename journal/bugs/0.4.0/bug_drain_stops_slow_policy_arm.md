# A drain stopped an arm whose policy took over a third of the horizon

**Found by** an independent tester (a model), control. The case is `tests/cases/control/drain_stops_slow_policy_arm.py`.

**Symptom.** With a 300 ms policy, 15 of 16 drains caused 55-100 ms of fallback.

**Cause.** A standby that has run no batch predicted 0 ms, overran the splice time, and discarded its first chunk.

**Fix.** Without a sample, the splice time allows for half of the horizon, as far as the robot's coverage lasts. The warm-up's time
is not used, because it includes loading and compiling.

That alone left two of three drains failing. A probe, or the ledger, can start the move late in a batch, when the coverage no longer
holds one. The robot then waits for the owner's next reply, unless the owner is stalled or the coverage has ended.

**Tests.** `CoverageTest.UnmeasuredPolicyGetsTheRobotsWholeCoverage`, `FailoverDetectorTest.PlannedMove*` and `AwaitsADrainingOwnersChunk*`.

**Cost.** After a move to such a brain, a moving arm follows its previous plan for up to half a horizon.

**Still open.** An idle standby that has served robots before runs calibrations. If it has one worker and the horizon holds fewer
than three batches, a request that waits behind one is late: `CoverageKnownIssueTest.MoveToACalibratingBrainStopsTheArm`. No fix was tried.
A running call cannot be cancelled, so the robot would have to delay its move until the calibration has ended.
