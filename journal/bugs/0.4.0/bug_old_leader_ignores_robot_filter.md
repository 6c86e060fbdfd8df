# An old leader listed every robot as suspended and quarantined

**Found by** an independent tester (a model), recovery.

**Symptom.** Under a leader of 0.2.0, both filters listed 2 of 2 healthy robots.

**Cause.** That leader drops the two unknown fields of the request.

**Fix.** The answering brain filters the page again, by each row's flags.

**Test.** `test_old_leader_ignores_no_new_field`, and the case.

**Cost.** Under such a leader, a page can be empty and still have `next`.
