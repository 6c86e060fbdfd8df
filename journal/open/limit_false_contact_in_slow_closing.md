# Limit: a slow closing with a sensor offset can count as a contact

- **Found by:** `PermitFuzzTest.PermittedGraspCompletes*`, seed 116 (`PERMIT_LAST_SEED=116`).
- **Symptom:** lagging fingers that start slowly look stalled. Their further closing then counts as a slip, which spends the permit. No item is lost.
- **Failed attempt:** subtracting the resolution from the error that sets the required progress. Seed 116 passed, but seed 182 of
  `EachMovedItemHasAValidPermitOfItsOwn` then moved two items under one permit, which is worse.
- **Second failed attempt:** restarting the stall's timer once, when the error first exceeds twice the resolution. Seed 116 still failed, and it would delay real contacts.
- **Test:** `PermitKnownIssueTest.SlowClosingWithASensorOffsetSpendsThePermit` runs that seed, and expects the failure.
