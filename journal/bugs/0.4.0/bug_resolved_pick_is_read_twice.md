# A consumer read a resolved pick twice

- **Found by:** the fuzzer, seed 3430 with the retention stage forced on.
- **Symptom:** an operator resolved a `ledger_restored` doubt as `picked`, and its arm then reported the pick. A consumer that had read it before the restore got it again.
- **Cause:** until every robot had reported, a report's feed positions were stored only with the picks of the surviving state.
- **Fix:** they are stored with any pick.
- **Test:** `PurgedOutcomeTest.ReportBeforeOtherRobotsHidesAResolvedPickFromItsConsumer`.
- **Cost:** none.
