# `ledger replace` stalled on a partitioned brain

**Found by** an independent tester (a model), as a lead.

**Symptom.** The command ended with "no progress", although the site had a leader.

**Cause.** A partitioned brain answers the ledger status with 200 and no leader, so the command line never tried another.

**Fix.** Every ledger command that waits for a leader polls the next brain after such a status. Only a new description counts as
progress, so alternating answers cannot extend the timeout.

**Test.** The case `replace_through_partitioned_brain`.

**Cost.** None.
