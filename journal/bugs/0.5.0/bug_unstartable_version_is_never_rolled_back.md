# A version whose command cannot be executed was never rolled back

- **Symptom:** with a wrong path in a version's `python.command`, the canary stayed unready, and `model status` asked for another brain.
- **Cause:** every report of the supervisor other than an exit counted as a termination from outside, which is no fault of a version. That included "cannot start".
- **Fix:** of the supervisor's own reports, only an outdated view of the file system is a termination.
- **Test:** `PythonPolicyTest.CommandThatCannotStartIsNoTermination`.
