# Placement moved arms to a brain with other joints, and left them there

**Found by** an independent tester (a model), control. 3 or 4 of 18 arms stayed local beside two brains that could serve them.

**Cause.** Placement knew nothing of joints, and moved a refused robot only from an overloaded brain.

**Fix.** Load reports carry the fingerprint of `policy.joints`. The leader learns from each robot's syncs which fingerprint has served or refused
it, moves it at a refusal, and chooses no brain that is known not to match. This needs nothing new from the SDK.

**Rejected.** Counting the refusal against the owner: a misconfigured arm would fail over for ever, and make healthy brains suspect. It now
tries each distinct fingerprint once in a leader's term.

**Tests.** `PlacementTest.RobotsLeaveAndAvoidBrainsWithOtherJoints`, `PlacementTest.RobotThatMatchesNoBrainMovesOnlyWhenItsBrainsFail`, and the case.

**Cost.** A boot's first grant can still name such a brain, which costs one refusal and one sync.
