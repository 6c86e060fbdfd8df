# A policy with batches of 1.3 s stops an arm without a fault (partly open)

- **Found by:** independent tester (a model), failover.
- **Symptom:** at a horizon of 4 s, all four arms stopped for 2.5-5 s and changed owners, in every run. No release had this.
- **Cause and fix:** bounds of 1 s on stalls took each first batch for a hang. They were [undone](../bugs/0.4.0/bug_slow_recovery_on_long_routes.md#measurements).
- **Open:** the case then failed in 1 of 20 runs, on a loaded host; the code before those bounds passed 10 of 10. Of two arms on one worker,
  one got a chunk only from every second batch, stopped for 1.1 s, and changed its owner.
- **Trace:** the same deployment in virtual time has 7,300 ppm of fallback (100 seeds). Three batches leave 100 ms of the horizon, so a request that ages in the queue
  for longer causes fallback. Two causes of that are fixed, which leaves 1,600 ppm: an extra request for a new task cancelled the arm's invitation, and
  an idle arm was invited for a time after the worker became free.
- **Remaining causes:** in the traces, an arm that becomes active during a brain's first batches gets no invitation, and an arm that moves reaches its new owner just after
  a batch has started. The brain would have to invite again when a request arrives early. Inviting queued robots at the next batch's start changed nothing.
- **Test:** `tests/cases/control/slow_policy_flaps_owners.py`. It is listed as intermittent, so CI does not notice a return of the first fault.
