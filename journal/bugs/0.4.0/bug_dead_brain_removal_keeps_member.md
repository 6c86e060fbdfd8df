# The removal of a dead brain left it a member

**Found by** an independent tester (a model), operator.

**How it showed.** The guide's steps all succeeded. The next restart of a member stopped the site, and `declare-lost` was refused.

**Cause.** `brain list` took a brain's ledgers from its own answer, so a dead brain had none to move. `declare-lost` accepted only configured brains.

**Fix.** `brain list` takes them from the other replicas' members, and `declare-lost` accepts any member.

**Test.** `tests/cases/operator/dead_brain_removal_keeps_member.py`.

**Cost.** None.
