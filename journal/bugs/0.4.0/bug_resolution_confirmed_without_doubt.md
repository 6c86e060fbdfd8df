# A resolution without effect got 200

- **Found by:** an independent tester (a model), record.
- **Symptom:** the arm's late report failed the task just before the operator did. The resolution got 200, and the task could still be retried.
- **Cause:** any task whose state equalled the resolution was taken for a repeated request.
- **Fix:** a request is a repeat only if the attempt has that resolution.
- **Tests:** `tests/cases/record/resolution_confirmed_without_doubt.py`; `ResolutionTest.OnlyAResolutionThatTookEffectIsConfirmedAgain`, which failed without the fix.
- **Cost:** ledger version 4. A `picked` resolution just after the arm's own report of the pick now gets 409 too.
