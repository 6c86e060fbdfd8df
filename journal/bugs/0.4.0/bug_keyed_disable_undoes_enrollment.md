# A copy of a `disable` with a key undid an enrollment

- **Found by:** independent tester (a model), ledger.
- **Symptom:** a delayed copy of a successful `disable` of a disabled robot revoked the key of a later enrollment.
- **Cause:** with `key_generation` in the body, the brain answered without recording the write's id. An enrollment keeps the
  generation, so the copy still matched.
- **Fix:** a `disable` with an `Idempotency-Key` is committed unless its `key_generation` is outdated, which no copy can match again.
- **Left:** a copy with an outdated `key_generation` changes nothing, but gets that field's 409 instead of the current state.
  A leader of an earlier release ignores such a write silently, so the brain cannot leave the comparison to the leader.
- **Tests:** the case of this name; `IdempotencyKeyTest.LateDisableWithAKeyGenerationKeepsANewerEnrollment`.
- **Cost:** one commit for such a request.
