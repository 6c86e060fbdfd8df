# A step of the wall clock rolled a good version back

- **Symptom:** the [audit](../../reviews/0.5.0_promise_audit.md) saw "version v4 takes 5504% longer for a pick" for a version with the same code as its predecessor.
  A new leader's clock was two days ahead. In virtual time a step of 30 s was enough, on 3 of 3 seeds ("93% to 97% longer"). `model compare` had the same times.
- **Cause:** a pick's cycle time was the difference of two wall clock readings, possibly of two leaders. A cap of 10 minutes bounded one pick, but every open attempt spans the step.
- **Fix:** the time is the robot's own, from the attempt's trace. A pick without a trace has no time.
- **Tests:** `clock_step_lengthens_cycle_time`, `RolloutTest.CycleTimeIsTheRobotsOwnAndAPickWithoutOneIsUntimed`, and the audit's `rollout.good_version_stopped`.
