# A virtual run ended before a suspended pool's next test task

- **Symptom:** fuzzer seeds 10042497 and 10052678, false findings of P4: a task is still open. It required a pool whose only arm was suspended, and the arm's next test task was due after the drain of 120 s.
- **Cause:** a run waits up to 5 minutes for a test task only if `tasks.zones` is set. Named pools give tasks the same kind of label, and the checker's bound on each wait already treats both alike.
- **Fix:** the run and the checker use the same `find_zone`. A wait that no suspension explains is still a violation of P5.
- **Test:** `suspended_pool_10042497.toml`.

Each pinned task that a suspended arm fails doubles the interval too, since it tests the arm as well. That made the first shared one in 10042497 wait 120 s.
