# A saved submission got 429

**Found by** an independent tester (a model), who checked a record of requests.

**Symptom.** With resets between two brains and syncs of 200 ms, 4 of 23 requests that got 429 had saved their tasks.

**Cause.** The response to the first copy was lost, and the leader's admission queue refused the second. The router passed that on,
because the leader had not changed.

**Fix.** After a second copy, every refusal that does not come from the log becomes 503. A full queue is reported from the log, where
an earlier copy's tasks are duplicates, so that refusal stays definite.

**Rejected.** Converting the refusal on the leader: it forgets its copies in a restart.

**Tests.** `WriteCopyTest.OverloadAfterALostResponseIsUnknown`, and the case.

**Cost.** An overloaded leader that answers after more than 0.5 s gives 503 in place of 429.
