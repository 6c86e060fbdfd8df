# A repeated `task retry` retried a later failure

**Found by** an independent tester (a model), api.

**How it showed.** The task had `retries` = 2 after one retry and its repetition.

**Cause.** The command read the newest attempt each time.

**Fix.** It has `--attempt`, and needs it for a task that has been retried and is not queued, like `task resolve`.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/api/cli_retry_repeated.py`.

**Cost.** A second retry needs the option.
