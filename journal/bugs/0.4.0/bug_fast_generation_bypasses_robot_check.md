# A generation from a fast clock bypassed the robot check

- **Found by:** independent tester (a model), recovery.
- **Symptom:** a brain whose clock was 10 minutes fast was force-recovered, worked and failed. The old replicas returned without its records.
  6 of 6 items moved twice.
- **Cause:** the leader compared its quorum's start with the generation, which are times of different clocks.
- **Fix:** that comparison admits only a robot that has booted or got a permit since this replica joined its quorum. A member also records a
  generation as outlasted when a message shows, by monotonic ages, that it began beside the running quorum. An earlier idea, refusing
  generations ahead of the leader's clock, would only have delayed the repeated picks.
- **Tests:** the case of this name; `OldReplicaTest.RefusesARobotOfAGenerationFromAFastClock`, which failed without the fix.
- **Cost:** one number for each robot on each replica. After a mistaken forced recovery, an arm that the leader has not seen working is
  refused until the forced brain reconnects.
- **What remains:** replaced replicas that were only paused or cut off still admit their earlier robots.
