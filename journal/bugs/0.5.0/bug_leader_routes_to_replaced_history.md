# A leader's brain routes to the leader of a replaced history

**Symptom.** After a reinstatement, brain 0 led the site, but answered every request with 503 for good. One fuzzer scenario showed it
on 17 of 150 seeds. It had zones and a joined brain, which were the first suspects. Without them it failed on 6 of 60 seeds, and on none
without delayed messages between brains.

**Cause.** The reinstated history has a lower term. A delayed `LeaderInfo` of the discarded one replaced the route to the brain's own
replica. A live leader of a lower term can replace a silent one, but only by answering a query, and the router never queries its own brain.

**Fix.** The router keeps its own replica's announcement, and applies it once the other leader has been silent for as long as for any
other replacement. Ignoring other leaders while the own replica leads would not cover the opposite order of the two messages.

**Test.** `RouterTest.ReplacesASilentLeaderByOneOfALowerTerm` now covers the leader's own brain. The scenario without zones passes on 150 seeds.
