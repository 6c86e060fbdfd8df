# A server that gave NaN from the start got healthy arms quarantined

- **Found by:** independent tester (a model), SDK and connectors.
- **Symptom:** quarantines doubled up to 16 s, with 10 s in fallback beside two healthy brains.
- **Cause:** a task's NaN [failed the worker](bug_openpi_nan_server_stays_ready.md), but the next warm-up passed, which blames the robot.
- **Fix:** while no input has had finite actions, the n-th such task also fails the next n warm-ups. That ends the quarantine.
- **Rejected:** failing every later warm-up. One bad task would then stop a model that gives NaN for a blank input, for good.
- **Tests:** `OpenpiPolicyTest.ServerWithoutFiniteActionsFailsTheWorker`, and the case of this name. Its first form allowed no
  `robot_quarantined` event, but the manual has a quarantine last until the warm-up fails. It now checks P4's 2 s.
- **Cost:** the brain becomes ready again between those failures, and each costs one arm about 0.3 s.
