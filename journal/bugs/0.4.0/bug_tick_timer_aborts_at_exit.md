# A control loop on a daemon thread aborted the exit

**Found by** an independent tester (a model), libraries.

**How it showed.** SIGABRT in 30 of 30 exits.

**Cause.** A finalizing interpreter calls `pthread_exit` on a thread that takes the GIL, and the unwinding reached a
`noexcept` function.

**Fix.** The timer, `close`, the fallback and `numpy.asarray` catch that unwinding, and block until the process ends.
Letting it pass would run destructors without the GIL.

**Tests.** `tests/system/sdk/test_controller_process.py`, `tests/cases/libraries/tick_timer_aborts_at_exit.py`.

**Cost.** None.
