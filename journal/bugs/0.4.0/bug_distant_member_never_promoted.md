# A new member at a constant delay was never promoted

**Found by** an independent tester (a model), ledger.

**Symptom.** With 50 commits a second and a member 100 ms away, `ledger replace` gave up after 30 s.

**Cause.** The member had to hold the commit index of the previous heartbeat, 30 ms ago.

**Fix.** The index stays fixed for a round of `max_election_timeout` (1 s), and a member that reaches it is promoted.

**Test.** `SlowLinkTest.DistantMemberOfABusySiteIsPromoted`, and the case, which now takes 3 s.

**Cost.** A member can get its vote while it is up to 1 s behind. One that stays further behind gets none.
