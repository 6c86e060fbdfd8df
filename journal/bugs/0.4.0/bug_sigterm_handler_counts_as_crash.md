# An exit by a policy's SIGTERM handler counted as a crash

- **Found by:** independent tester (a model), clients, as a lead.
- **Symptom:** `worker_restart_quarantines_arm.py` with a handler that calls `sys.exit(0)` quarantined a healthy arm for 33 s
  after 6 restarts, in 2 of 2 runs.
- **Cause:** the brain recognised a termination only by the signal or by exit status 143, so each restart raised the arms' trials.
- **Fix:** `serve_policy` wraps the program's handler. A `SystemExit` after the signal sends a reply that names it, and exits with 143.
- **Rejected:** counting every exit status 0 as a termination. An input that sometimes reaches a `sys.exit()` would then need only
  one trial after each failure, and could restart workers without a backoff.
- **Test:** `PythonPolicyTest.ExitBySigtermHandlerIsATermination`.
- **Cost:** the process exits with 143 instead of its handler's status.
- **Limit:** a handler that calls `os._exit`, or that is installed after `serve_policy` starts, still counts as a crash unless its status is 143.
