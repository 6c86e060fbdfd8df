# Elections failed repeatedly on disks that count as healthy

**Found by** the author (a model), from a lead.

**Symptom.** With syncs of 1.5 s, two cold starts of three brains answered their first read after 25 s and 38 s, in terms 8 and 15, on a loaded host.

**Cause.** A vote can wait for two syncs, which is 3 s, but a candidate and its voters waited at most 2.4 s. Only a lucky election ended.

**Fix.** The wait doubles once more, to 4.8 s.

**Test.** `ElectionTest.ElectsALeaderIfAVoteTakesThreeSecondsToSync`.

**Cost.** After five failed elections in a row, a candidate's crash is noticed up to 4.8 s later.

**Left.** Two cold starts with the fix took 26 s and 28 s, in terms 8 and 13, so these few runs show no gain. A brain answers `/healthz` only
after 11.5 s, and the wait still starts at 150 ms, so several elections fail first. That costs only time.
