# The CLI reported a refusal after an attempt with an unknown outcome

**Found by** an independent tester (a model), by reading.

**How it showed.** After a lost response or a 503, the error had only the later 4xx. 502 and 504 were not retried.

**Cause.** The retry loop kept only the newest reply.

**Fix.** The CLI has the [Python client's rule](bug_api_error_after_applied_write.md), also for the entries of a bulk
request. The HTTP client marks errors from before the first byte, so a stopped brain makes no outcome unknown.

**Tests.** `tests/system/test_cli_requests.py`.

**Cost.** A file stops at the first page with such an entry, and must be submitted again.
