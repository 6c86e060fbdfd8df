# An arm whose input the policy refuses was held, and failed its tasks

- **Found by:** independent tester (a model), control.
- **Symptom:** with `idle = "hold"`, an arm that restarted without its camera showed cloud control, and failed three good tasks in 30 s.
- **Cause:** one accepted input marked the arm as checked for as long as the brain knew it.
- **Fix:** a new boot count needs a new check. After a refusal the arm is not held until the policy has computed a chunk for it,
  whatever is queued.
- **Rejected:** marking a refused arm as pending. A request without tensors, a stall or shedding ends that state.
- **Tests:** `IdleHoldTest.ChecksTheObservationAgainAfterARestart`, `IdleHoldTest.HoldsNoRobotWhoseNewestInputWasRefused`,
  and the case `tests/cases/control/refused_arm_is_held.py`.
- **Cost:** one call of the policy after each restart and each refused task. An arm whose check was skipped still spends one attempt of one task.
