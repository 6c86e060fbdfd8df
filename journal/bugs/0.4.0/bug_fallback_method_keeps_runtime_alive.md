# A Python runtime whose fallback referred to it was never stopped

**Found by** an independent tester (a model), clients. The case is `tests/cases/sdk/fallback_method_keeps_runtime_alive.py`.

**Symptom.** With `fallback=self.method` and no `close()`, the destructor never ran, and an unused permit ended in doubt after a normal exit.

**Cause.** The garbage collector could not see the reference to the fallback, and nothing stopped a runtime that outlived the interpreter.

**Fix.** The type has `tp_traverse` and `tp_clear`. A function of `Py_AtExit` stops the remaining runtimes, such as a daemon thread's.
Python's `atexit` was not chosen: other exit functions and daemon threads can still use the runtime after it.

**Tests.** `test_garbage_collector_closes_a_runtime_whose_fallback_refers_to_it` and `test_exit_stops_a_runtime_that_is_never_destroyed`.

**Cost.** The exit waits for such a runtime's journal, as it does for any other.
