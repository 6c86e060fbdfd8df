# A brain that restarted without a quorum served a revoked key

- **Found by:** independent tester (a model), operator's tools.
- **Symptom:** a disabled robot ran chunks again after two of three brains had restarted.
- **Cause:** a brain kept the revoked keys only in memory, and got them only from the site's leader.
- **Fix:** every brain records the leader's list in `revoked_keys/`. At its start it applies those records and its
  replica's, until a leader replaces them.
- **Rejected:** serving nobody before a leader answers, which stops all arms. Reading only the replicas' records
  leaves out the brains without a replica.
- **Tests:** `RequestHandlingTest.HighestRestoredRevocationAppliesWithoutALeader`, `KeyRevocationsTest`, and the case
  `tests/cases/operator/restarted_brain_serves_revoked_key.py`.
- **Cost:** an empty file for each revocation on each brain. A brain that never learned of a revocation, or lost its
  disk, cannot know it before a leader answers.
