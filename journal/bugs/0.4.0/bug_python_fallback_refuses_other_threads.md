# A Python fallback made other threads' calls raise

**Found by** an independent tester (a model), sdk.

**How it showed.** 84 of 600 calls raised `RuntimeError`, and had no effect.

**Cause.** The guard against re-entry applied to every thread and method.

**Fix.** The methods for any thread have no guard. In the tick thread's methods and `close`, another thread waits for
the fallback, and precedes the next tick.

**Tests.** `tests/system/sdk/test_controller_process.py`, `tests/cases/sdk/python_fallback_refuses_other_threads.py`.

**Cost.** The wait polls every 0.1 ms, and raises after 1 s so that it cannot deadlock.
