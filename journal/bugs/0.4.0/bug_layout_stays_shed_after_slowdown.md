# A layout stayed shed after the policy had recovered

**Found by** an independent tester (a model), control. No release had this bug.

**Symptom.** Two layouts were served at 184 ms a batch. After a slowdown of 3 s, one of them never returned.

**Cause.** A layout was excluded above the cycle limit and readmitted only below 90% of it. Between the two, history decided.

**Fix.** A layout also returns once it has fitted the full limit for 1 s.

That alone left arms in fallback for up to 31% of the time, and the case missed its precondition in one of four runs. There were two more causes:

- A request that is sent during its predecessor's batch states the coverage without that chunk, so it looked urgent. Its layout ran
  twice in a row, and the other one expired. Now no robot is computed twice while a request of another layout waits.
- Such a request also aged for a whole cycle, because a queued robot got no invitation, and the robot then stayed in that phase.
  On a brain with several layouts it is now invited again.

**Cost.** An estimate that drifts around the limit can shed and readmit a layout, at most once a second. With several layouts, an arm can send one more request for each chunk.

**Tests.** The case `layout_stays_shed_after_slowdown`, and `CoverageTest.LayoutThatBarelyFits*` and `RobotThatHasMissed*`.
