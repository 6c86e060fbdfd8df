# The fuzzer reported only a seed's most severe finding

- **Found by:** independent tester (a model), reading the checks.
- **Symptom:** a slow recovery hid an unfinished task of the same seed, and any violation hid an exceeded motion limit.
- **Cause:** `describe_failure` returned one finding.
- **Fix:** it lists one violation of each kind, every error and every missed limit.
- **Test:** `FuzzerTest.NoFindingHidesAnotherKind`.
- **Cost:** longer lines in `.ci/expected_failures.txt`.
