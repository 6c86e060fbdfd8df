# The runbook and the checklist together picked an order twice

- **Found by:** an independent tester (a model), leads.
- **Symptom:** a failed task was replaced under a new id, as the runbook advised. A restore queued it again, and both ran.
- **Cause:** the checklist told the operator to cancel again only the cancelled tasks. The runbook also said that no failed task has moved its item.
- **Fix:** the checklist names failed tasks too. The runbook prefers a retry, and limits its statement to `retryable` tasks. The code is unchanged:
  each task was picked once, and only the client knows that two ids are one order.
- **Tests:** `tests/cases/leads/failed_task_runs_after_restore.py`, which follows the checklist's text.
- **Cost:** none.
