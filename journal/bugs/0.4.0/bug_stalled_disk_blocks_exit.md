# A brain with a stalled disk did not exit

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/stalled_disk_blocks_exit.py`.

**Symptom.** The brain logged `stopped`, and then ignored `drain_timeout_s` and a second SIGTERM.

**Cause.** Closing a store waits for its sync, and no signal handler ran after the event loop had stopped.

**Fix.** `ExitWatchdog` receives the signals on its own thread. It ends the process if the destructors still run at `drain_timeout_s`
(they get at least 1 s), if the event loop still runs 5 s later, or 1 s after a second signal.

**Test.** `test_brain_with_a_stalled_disk_exits`.

**Cost.** One thread. The next start recovers the stores as after a crash. A process in an uninterruptible wait of the kernel still cannot end.
