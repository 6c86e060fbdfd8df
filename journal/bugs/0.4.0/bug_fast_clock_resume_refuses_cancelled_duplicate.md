# A fast clock at a resume got the duplicate of a cancelled task refused

- **Found by:** independent tester (a model), fixes.
- **Symptom:** after a resume under a clock 400 days fast, resubmitting a new, cancelled task got 409.
- **Cause:** the resume's estimate of the erased purges was final, and only an attempt showed that a task had closed after the recovery.
- **Fix:** a task stores the generation in which it closed. A submission caps the estimate at the current time minus the retention period.
- **Tests:** the case of this name; `RetentionTest.ResumeUnderAFastClockRefusesNoLaterDuplicate`, which failed without the fix.
- **Cost:** one task field of ledger version 4.
