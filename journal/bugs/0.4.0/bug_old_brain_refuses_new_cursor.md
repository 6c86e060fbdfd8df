# A brain of 0.1.0 stopped a pick consumer during an upgrade

**Found by** an independent tester (a model), record.

**How it showed.** On a site that had been restored, `follow_picks` raised `ApiError(400)` when it continued on a brain of 0.1.0.

**Cause.** That release cannot parse the suffix of a cursor such as `1-238.s1-91`, and both clients took its refusal as final.

**Fix.** They treat it like any request that a release lacks, and try the other brains.

**Test.** `tests/cases/record/old_brain_refuses_new_cursor.py`.

**Cost.** While a brain is down, a malformed cursor with a dot fails only at the client's timeout.
