# Outside the systemd unit, a Python policy could read the cluster key

**Cause.** Only `--isolate-policy` hid the secrets, and only the unit passed it. A test even asserted that a default worker lists `cluster.key`.

**Fix.** Isolation is the default; [the decision](../../decisions/policy/policy_isolation.md#the-default) has the options.

**Tests.** `tests/system/test_policy_isolation.py` starts a brain as the current user, as another unprivileged user, and without user
namespaces. Its policy tries the key, the data, and the brain's `/proc/PID/root` and `/proc/PID/mem`. `MaskedFileSystemTest` covers replaced secrets.
