# A status read scanned every queue for each pool

**Found by** the case `status_reads_cause_election`, which failed in CI and then in 1 of 3 runs. It was first taken for an effect of load.

**Cause.** The status of pools counted each pool's tasks by parsing the labels of all shared queues, on the ledger thread, for each read.
With 19,000 label sets that was about half of the case's CPU samples, and a round of 60 reads took 0.6 s.

**Fix.** `TaskTable` updates the count of each pool when it enqueues or dequeues a task.
