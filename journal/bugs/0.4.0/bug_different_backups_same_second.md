# Different backups that were restored in one second left a replica recovering

- **Found by:** independent tester (a model), leads.
- **Symptom:** "catching up from last_index=34 to index=6", for good.
- **Cause:** the backups' positions were compared only between different generations.
- **Fix:** unused restores with different positions are different histories in any generation. They wait, and say `holds another backup`.
- **Tests:** `tests/cases/leads/different_backups_same_second.py`, `HistoryTest.MembersWithDifferentBackupsOfOneGenerationWaitAndSayWhy`.
- **Cost:** different backups of one history, which converged if they were restored in one second, now wait too.
