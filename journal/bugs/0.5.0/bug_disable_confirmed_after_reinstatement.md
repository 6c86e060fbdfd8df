# A disable that was confirmed after a reinstatement was lost

**Cause.** The ledger committed a `robot disable`, and its reply was delayed between brains for about a second. Meanwhile a reinstatement of
0.6 s discarded that history, and the new generation loaded the revocation records. Only then did the command get its reply, and record the
revocation. Nothing applied it, so the robot booted with its revoked key (P6).

**Rule.** The command succeeds only by a confirmation that follows its record. After the record it reads the robot again, and disables it
again if need be. A recovery that starts later finds the record, and one that started earlier shows in the read.

| Option | Verdict |
|---|---|
| The leader applies records that appear after its generation has started | It passes in the simulator, where the operator's records reach every brain at once. On real hosts nobody copies them after the recovery |
| Record before the request | The generation is not known yet, and a refused request would disable the robot at the next recovery |
| Confirm again after the record | Chosen. It costs one read |

**Left.** The checklist's step 2 still copies the records. A client of the API has none of its own, and relies on those of the brains.

**Tests.** `test_disable_is_repeated_if_a_recovery_has_discarded_it`, and `disable_confirmed_after_reinstatement_62.toml`. The simulated
operator follows the command's new steps; its check of the lockout is unchanged.
