# `secret retire` left an arm with a grant that no brain accepts

**Found by** an independent tester (a model), operator. In a pool of one brain, an arm that had booted between `secret activate` and the brain's
restart stayed local after the last step.

**Cause.** Its key was of the new secret, but its grant of the old one, and no grant was ever issued twice for one brain.

**Fix.** The [lease's fingerprint](bug_standby_keeps_old_address.md) covers the grant key.

**What failed.** The first version hashed the secret's number, which the ledger does not receive. Its unit test passed, and the case did not.

**Tests.** `GrantFingerprintTest.DependsOnTheActiveSecretOnly`, `tests/cases/operator/retired_secret_strands_grant.py`.

**Cost.** Such an arm is local from the refusal until its next sync is committed.
