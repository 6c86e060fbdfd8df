# One write under a fast clock misdated hours of picks

- **Found by:** an independent tester (a model), field.
- **Symptom:** 20 picks with a correct time were counted on the next local day, and in no hour of the status.
- **Cause:** the counts of a day are cumulative snapshots, and none was stored while a later one existed.
- **Fix:** each interval gets its snapshot, and a change is also added to the day's later snapshots. Stored snapshots keep their meaning.
- **Tests:** `tests/cases/field/clock_step_misdates_counts.py`; `LocalCountsTest`, which failed without the fix.
- **Cost:** ledger version 4. After a backward step, each counting command rewrites the later snapshots, at most 95.
