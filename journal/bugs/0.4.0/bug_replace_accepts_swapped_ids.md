# `ledger replace` with swapped ids reported success

**Found by** an independent tester (a model), operator.

**How it showed.** `ledger replace north 3 2` exited with 0 and changed nothing, so the operator stopped a member.

**Cause.** The command took these ids for the repetition of a finished replacement.

**Fix.** It says that nothing was replaced, and why. The exit status stays 0: the ledger does not record former members, so a
repetition, which scripts rely on, has the same arguments and members as this mistake.

**Test.** `tests/cases/operator/replace_accepts_swapped_ids.py`.

**Cost.** None.
