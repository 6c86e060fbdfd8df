# An openpi server that answered only NaN stayed ready

- **Found by:** independent tester (a model), policy.
- **Symptom:** its brain kept the arm, and a good task failed although two brains were healthy.
- **Cause:** actions that were not finite were always blamed on the input, and those of the blank input were never checked.
- **Fix:** the worker keeps the newest request that got finite actions. After 1 s without any, and in each warm-up, it
  fails unless that request or the blank input gets finite actions. Without such a request, a task's NaN fails the worker.
- **Rejected:** requiring finite actions for the blank input. A working model may give NaN for a black image.
- **Tests:** `OpenpiPolicyTest.ServerWithoutFiniteActionsFailsTheWorker`, `ModelNeedsNoFiniteActionsForTheBlankInput`,
  and the case `tests/cases/policy/openpi_nan_server_stays_ready.py`.
- **Cost:** one copy of each request, and about one further call a second while only NaN arrives. A server that has
  given only NaN since the brain started still passes each warm-up, and fails again at the next task.
