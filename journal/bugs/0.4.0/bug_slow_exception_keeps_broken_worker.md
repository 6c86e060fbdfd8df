# A broken policy whose calls raised after 1 s got a healthy arm quarantined

- **Found by:** independent tester (a model), clients. No release had this bug.
- **Symptom:** all arms were in fallback for 5-6 s, and one was quarantined for up to 11 s.
- **Cause:** the worker skipped the example if another failed call would not fit the batch timeout, so each exception was blamed on an input.
- **Fix:** an example that fails ends the worker anyway, so only the time of a successful call must fit. If that does not, the example runs before the next batch.
- **Tests:** `PythonPolicyTest.BrokenPolicyFailsAlthoughItsExceptionTakesHalfOfTheTimeout`, and the case `slow_exception_keeps_broken_worker`.
  The tester's script also limited the fallback to 3 s. The case does not, because that time includes a process start, which depends on the host's load.
- **Cost:** the arms wait for two failed calls and the restart: 2.3-3.1 s in that case on a loaded host, against the tester's 1.9 s with 0.3.0.
