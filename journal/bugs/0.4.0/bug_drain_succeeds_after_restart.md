# `brain drain` succeeded for a restarted brain

**Found by** an independent tester (a model), clients. The command exited 0 for a brain that had restarted and took
robots again. Release 0.3.0 exits 1.

**Cause.** Its polls had gained retries, and checked only that `robots` was 0.

**Fix.** Each poll also requires `draining`. That covers a concurrent `brain resume` too.

**Test.** `tests/cases/api/drain_succeeds_after_restart.py`.

**Cost.** None.
