# Wrapped openpi positions were refused after 1.5 turns

- **Found by:** independent tester (a model), policy.
- **Symptom:** a continuous joint stopped at 9.14 rad, and its task failed.
- **Cause:** the wrapped action was validated against the unwrapped position.
- **Fix:** `convert_actions` unwraps before it validates.
- **Tests:** `ActionResamplerTest.WrappedPositionIsAcceptedAfterSeveralTurns` failed without the fix. The case is
  `tests/cases/policy/openpi_wrapped_continuous_joint.py`.
- **Cost:** none.
