# A slow clock hid a recorded purge

- **Found by:** fuzzer seed 900002127.
- **Symptom:** after a restore, the reuse of a purged id passed as a duplicate, and never ran.
- **Cause:** the task had closed under a slow clock, so it aged from the correction. The backup preceded that, so it aged from the restore.
- **Fix:** a recorded purge is compared with the stored closing time, from which the record was computed.
- **Test:** `RetentionTest.RecordedPurgeAppliesToATaskThatClosedUnderASlowClock`.
- **Cost:** after a recovery, a true duplicate of such a task can get 409.
