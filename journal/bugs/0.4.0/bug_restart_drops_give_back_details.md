# A restart dropped the reason and the result of an outcome

- **Found by:** independent testers (models), clients and SDK.
- **Symptom:** the ledger acknowledged an outcome without its details, if the robot's boot had ended the attempt first.
- **Cause:** an outcome that changed no state was ignored whole.
- **Fix:** its details are stored if the attempt is that robot's and has none. `failure_reason` stays `robot_restarted`, and the event of that
  transition is not rewritten.
- **Tests:** the case of this name, `unknown_outcome_loses_details`, and `LateDetailsTest`.
- **Cost:** one more command for such an outcome. It needs ledger version 4.
