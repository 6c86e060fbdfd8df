# A few arms on a long route change owners without a fault (open)

- **Found by:** independent tester (a model), latest fixes.
- **Symptom:** four arms on three brains each change owner 10 to 19 times in 15 s, at round trips and batches of 260 and 50 ms, 200 and 70 ms,
  or 100 and 120 ms. At 280 ms each spends 0.2-0.7 s of 10 s in fallback. Runs with 1, 2 or 9 arms did not flap.
- **Cause, from the code and those counts:** a brain with at most one robot for each worker plans a hold time of one batch, and otherwise of two.
  Its probe reply states that time without the asking robot, so the standby seems twice as fast as the owner.
- **Fix:** none was tried. The reply should state the hold time with that robot added, which changes every failover's decision.
- **Test:** `tests/cases/control/long_route_flaps_owners.py`, an expected failure.

The same tester saw 0.2-1.4 s of fallback at an owner's SIGTERM, with batches of 600 ms, a round trip of 200 ms and a horizon of 2 s.
That had no control run, and was not traced.
