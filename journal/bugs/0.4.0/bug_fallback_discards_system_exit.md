# A Python fallback discarded SystemExit

**Found by** an independent tester (a model), leads.

**How it showed.** 20 of 40 controllers ignored SIGTERM.

**Cause.** Only `KeyboardInterrupt` was passed on.

**Fix.** `compute_command` raises, after the tick, every exception that is not an `Exception`.

**Tests.** `tests/system/sdk/test_controller_process.py`, `tests/cases/leads/fallback_discards_system_exit.py`.

**Cost.** None.
