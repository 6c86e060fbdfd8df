# A policy with batches of 1.3 s stops an arm without a fault (partly open)

- **Found by:** independent tester (a model), failover.
- **Symptom:** at a horizon of 4 s, all four arms stopped for 2.5-5 s and changed owners, in every run. No release had this.
- **Cause and fix:** bounds of 1 s on stalls took each first batch for a hang. They were [undone](../bugs/0.4.0/bug_slow_recovery_on_long_routes.md#measurements).
- **Open:** the case then failed in 1 of 20 runs, on a loaded host; the code before those bounds passed 10 of 10. Of two arms on one worker,
  one got a chunk only from every second batch, stopped for 1.1 s, and changed its owner. The cause was not traced, and no fix was tried.
- **Test:** `tests/cases/control/slow_policy_flaps_owners.py`. It is listed as intermittent, so CI does not notice a return of the first fault.
