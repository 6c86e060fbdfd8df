# A brain ignored the leader of a reinstated ledger

**Found by** the author (a model), from fuzzer seed 4337 with forced retention.

**Symptom.** A brain without a replica answered 503 for as long as it ran.

**Cause.** Its route named the leader of the replaced history, whose host had gone without closing the connection. The router ignored a leader
with a lower term for as long as it knew another.

**Fix.** It accepts such a leader's own claim once the routed leader has left 25 queries unanswered, which takes about 1 s. A deposed leader
that it accepts by mistake can commit nothing, and a higher term replaces it.

**Test.** `RouterTest.ReplacesASilentLeaderByOneOfALowerTerm`.

**Cost.** None measured.
