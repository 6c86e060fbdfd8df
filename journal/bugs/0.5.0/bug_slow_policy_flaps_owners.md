# A policy with batches of 1.3 s stops an arm without a fault

- **Found by:** independent tester (a model), failover.
- **Symptom:** at a horizon of 4 s, all four arms stopped for 2.5-5 s and changed owners, in every run. No release had this.
- **Cause and fix:** bounds of 1 s on stalls took each first batch for a hang. They were [undone](../0.4.0/bug_slow_recovery_on_long_routes.md#measurements).
- **Second fault:** the case then failed in 1 of 20 runs, on a loaded host; the code before those bounds passed 10 of 10. Of two arms on one worker,
  one got a chunk only from every second batch, stopped for 1.1 s, and changed its owner.
- **Trace:** the same deployment in virtual time has 7,300 ppm of fallback (100 seeds). Three batches leave 100 ms of the horizon, so a request that ages in the queue
  for longer causes fallback. Two causes of that are fixed, which leaves 1,600 ppm: an extra request for a new task cancelled the arm's invitation, and
  an idle arm was invited for a time after the worker became free.
- **Last cause:** a request that arrived just after a batch had started, such as the extra one for a new task, waited for the whole batch. Its robot counted as queued, and got no
  invitation. The chunk then expired a batch early.
- **Fix:** when a worker is free, robots whose requests have aged by a quarter of the spare coverage are invited at once, and the worker waits for at most a twentieth of a batch.
  The earlier attempt, which "changed nothing", probably did not wait: the planned size was reached, so the batch started with the old request. This one failed in the same way at first.
- **Not kept:** planning again after the first batch. It left 4 of 40 runs with a long stop, and added short ones.

| Virtual time, 4 arms on 3 brains, from 3 s on | Runs with a stop above 100 ms |
|---|---|
| Before | 11 of 40 |
| After | 1 of 60 |
| After, with chunks that span the whole horizon, as in the case | 0 of 60 |

The simulated policy's chunk spans only `horizon - delay`. A chunk for an arm at rest is shifted to an earlier start, and so ends earlier. That causes the remaining stops, mostly under 45 ms.

- **Test:** `tests/cases/control/slow_policy_flaps_owners.py`. `RenewalTest` has the rule.
