# The Python client reported a queued task as refused

**Found by** an independent tester (a model), clients.

One brain was paused with a bulk submission in its socket. The next answered 429 for the entry, and the first applied it later.

**Cause.** [The rule for refusals](bug_api_error_after_applied_write.md) covered the response's status, and not those of its entries.

**Fix.** It covers both.

**Cost.** Such a call raises `UnavailableError`, and must be repeated.

**Tests.** `test_refused_entry_after_unknown_outcome_is_not_definite`, `tests/cases/api/bulk_refusal_after_unknown_outcome.py`.
