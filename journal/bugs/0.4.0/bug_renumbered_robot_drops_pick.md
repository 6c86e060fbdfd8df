# One start under another number destroyed an unsaved pick

**Found by** an independent tester (a model), leads.

**How it showed.** The task stayed `in_doubt` after the arm had returned with its own credentials.

**Cause.** The ledger ignored the outcome of another robot's attempt, and still acknowledged it.

**Fix.** See [bug_journal_of_another_site.md](bug_journal_of_another_site.md). For earlier SDKs, the ledger no longer
acknowledges a pick of another robot's open attempt.

**Tests.** `RobotReportsTest`, `tests/system/sdk/test_journal_faults.py`,
`tests/cases/leads/renumbered_robot_drops_pick.py`.

**Cost.** An earlier SDK repeats that report, a few times a second, until the task is resolved.
