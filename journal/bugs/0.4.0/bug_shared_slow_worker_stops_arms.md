# Arms that shared a slow worker ignored invitations, and stopped

**Found by** an independent tester (a model), control. The case is `tests/cases/control/shared_slow_worker_stops_arms.py`.

**Symptom.** 12 arms with a 300 ms policy entered the fallback 59-87 times in 60 s, without a fault.

**Cause.** The brain invites to the next batch when the last request of this one arrives. The robot took an invitation within its
minimum round trip for one that its request had crossed, so each new minimum lost one. Three batches exceed the horizon.

**Fix.** The invitation names the newest request that the brain has received. The timing rule remains for a request that it has not.

That alone left 50 stops on a loaded host, where a request that is a few milliseconds late misses its batch. If the horizon holds fewer
than three batches, the worker now waits for an invited request for a third of the spare coverage, and a robot without an invitation
sends at its due time. One run on two loaded cores then still had 12 stops, probably from batches that overran their splice time by more than
can be trimmed. The splice time now allows for the other two thirds, and three such runs had no stop.

**Tests.** `StampTest.FollowsAnEarlyInvitation*`, and `CoverageTest.SlowWorker*`.

**Cost.** An optional field of 2-4 bytes in most sessions. With such a policy, a lost request delays the other robots' batch by that wait,
and chunks start later: by up to 130 ms with a 300 ms policy and the default horizon.
