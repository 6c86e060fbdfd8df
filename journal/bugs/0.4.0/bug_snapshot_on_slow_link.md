# A snapshot transfer flooded a slow link with duplicates

**Found by** an independent tester (a model), ledger.

**Symptom.** 16 MiB had not crossed 10 Mbit/s after 100 s and 121 MiB.

**Cause.** A request was repeated after a fixed time for each byte, and each repetition asked for 4 more chunks, which delayed the
awaited one.

**Fix.** The interval is at least twice the measured time between chunks. A duplicate restarts it too, and a repetition asks for
one chunk. The case now takes 15 s and 17 MiB.

**Test.** `SlowLinkTest.SnapshotTransferSendsFewDuplicates` at 2, 5 and 10 Mbit/s, and the case.

**Cost.** Losses in a row are repaired later.
