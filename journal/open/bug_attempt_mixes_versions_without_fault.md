# An attempt changed its model version without a fault

- **Symptom:** in 1 of 7,234 attempts of the [audit](../reviews/0.5.0_promise_audit.md)'s `fleet`, over 21 rollouts without faults, on three cores of a busy host.
  The arm moved to the last brain of the old version as its task arrived, ran one chunk of it, and moved to a brain of the new version 139 ms later.
  It got no `go_local`. The first brain served no other arm, and began to load the new version 1.4 s later.
- **Effect:** one chunk of the old version. The attempt has both `model_versions`, and counts for neither.
- **Likely cause, not proven:** the brain began to drain for its change just after it had accepted the move, and a draining owner forces a handover.
  The [design](../decisions/placement/rollouts.md) leaves that window of one round trip open.
- **No case.** 600 rollouts in virtual time with this fleet, with and without zones and with round trips of 2 and 50 ms, had no mixed attempt, apart from one after a refusal.
  The audit's `rollout.mixed_attempt` reports it.
