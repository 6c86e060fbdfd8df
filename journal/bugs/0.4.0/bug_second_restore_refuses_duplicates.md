# A second restore refused the duplicates of recent tasks

- **Found by:** independent tester (a model), ledger.
- **Symptom:** tasks that were seconds old got 409 as expired.
- **Cause:** the repeated purge of a reported pick recorded the time of its report as the time up to which tasks had been purged.
- **Fix:** only a purge for age records anything. The original purge has left its own record.
- **Test:** the case of this name. **Cost:** none.
