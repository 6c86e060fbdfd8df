# Three picks of one id counted as two

- **Found by:** independent tester (a model), ledger.
- **Symptom:** a pick was lost if the newest was reported first.
- **Cause:** the tombstone of the second hid every lower attempt.
- **Fix and cost:** the tombstone [lists the counted picks](bug_late_report_picks_reused_id.md).
- **Tests:** the case of this name; `PurgedOutcomeTest.ThreePicksOfOneIdAreCountedInAnyOrder`.
