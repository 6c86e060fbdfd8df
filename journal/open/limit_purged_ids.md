# Limits 1.10 and 1.11: purged ids

## 1.10: a purged id runs again

To refuse every id that it has ever accepted, a ledger needs space that grows with their number. Bounding that is the purpose of `retention_days`,
which is off by default. A filter of fixed size would refuse new tasks. A resubmission and a reuse are also the same request.

## 1.11: a purged pick that is reported without a feed position

The SDK of 0.2.0 does keep positions. A journal lacks one if its brain was of 0.1.0, or if the acknowledgement never arrived.

**Fixed.** The second case [has a tombstone](../bugs/0.4.0/bug_purged_pick_counted_again.md). Now each purged pick without an attempt history, which includes all of
0.1.0, has one too. Test: `PurgedOutcomeTest.PickFromBeforeFeedPositionsIsRecognizedWithoutOne`; it was not run with those releases.
It costs one tombstone for each pick from before ledger version 3.

**The rest.** Of a task that 0.3.0 has purged, the ledger holds nothing, so its report equals that of an erased pick.
