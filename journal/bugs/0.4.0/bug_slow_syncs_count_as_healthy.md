# A replica with syncs of 1.5 to 3 s, or a round trip above 3 s, counted as healthy

**Found by** an independent tester (a model), as a lead from reading.

**Symptom.** One follower's syncs took 2.5 s. After a restart of the other, which `check-restart` approved, 4 of 6 writes got 503.

**Cause.** One sync was compared with the API's timeout of 3 s, but a write waits for the sync in progress and then for its own.
A link that delays every reply has no silence, so no condition covered it.

**Fix.** The limit of a sync is half of that timeout. The leader tells a follower a long round trip, which counts above 3 s.

**Tests.** `ReplicaHealthTest.FollowerIsUnhealthyIfTwoSyncsExceedTheTimeoutOfAWrite` and `FollowerIsUnhealthyWhileItsRoundTripExceedsTheTimeoutOfAWrite`.

**Cost.** A brain is unready after 1.5 s of a sync, until a faster one completes.
