# Status reads caused elections

**Found by** an independent tester (a model), api.

**Symptom.** With 19,000 queued label sets, 60 concurrent reads took over 1 s and deposed the leader.

**Cause.** Each read copied, evaluated and sorted every queue on the ledger thread, and all confirmed reads ran before the next
heartbeat.

**Fix.** Reads that are confirmed together share one summary, unless a task or robot changes between them. The summary visits the
queues without copying them, and keeps only the 100 largest.

**Rejected.** One summary for each sweep: a status could lack a confirmed submission.

**Test.** The case. The existing tests of the status check that its content is the same.

**Cost.** None.
