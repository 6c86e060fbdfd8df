# A reopened replica ignored every copy of an audit entry

**Found by** an independent tester (a model), ledger.

After a brief disk fault on the leader, a confirmed drain was never audited. [The first fix](bug_resent_write_undoes_confirmed_write.md) caused this; no release has it.

**Cause.** A replica that stops destroys its callbacks without calling them, so the write stayed in progress for ever.

**Fix.** The callback's destruction ends the attempt too. It has no cost.

**Test.** `tests/cases/ledger/reopened_replica_ignores_audit_entry.py`.
