# `settle_attempt(kUnknown)` lost its details

- **Found by:** independent tester (a model), SDK.
- **Symptom:** a task that was in doubt already did not show the reason and the result.
- **Cause, fix, tests and cost:** those of [a task that is given back](bug_restart_drops_give_back_details.md).
