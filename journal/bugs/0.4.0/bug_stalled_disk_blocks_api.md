# A stalled disk froze a brain's API

**Found by** an independent tester (a model), ledger.

**Symptom.** After 2 MiB of writes, a follower with a hung sync answered no request, not even `/healthz`.

**Cause.** The store bounded its unsynced bytes by a sync on the ledger thread. A member change also wrote a record
there, and a removal closed the store, which waits for its sync.

**Fix.** That sync runs on the sync thread, and the ledger thread waits at most 50 ms for it. Until it ends, the replica
proposes nothing, and drops snapshot chunks and fetched entries, which it requests again. The leader's window of 4 MiB
bounds the appends. While a sync is older than 500 ms, the replica defers its membership record and its close.

**Rejected, without being built.** Dropping appends: the next heartbeat would be rejected, and the leader would send its
4 MiB again for as long as the disk hangs. Writing the records of revocations and generations in the background: the
brain would act on them before they are durable.

**Tests.** `test_brain_with_a_stalled_disk_is_unhealthy_answers_and_can_be_replaced`, and the case of this name.

**Cost.** A leader's reads also wait during such a sync. The ledger thread still blocks if reads or `stat` hang, or if a
stall coincides with the write of a record, the opening of a store, or the removal of a site from the configuration.
Each new leader can add 4 MiB, and RocksDB blocks writes at 96 MiB.
