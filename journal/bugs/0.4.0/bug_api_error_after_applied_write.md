# The Python client said "nothing changed" after its write was committed

**Found by** an independent tester (a model), api.

**How it showed.** A submission was committed and its response lost. The next brain had not loaded the token yet, and the
client raised `ApiError(401)` while the task was queued.

**Cause.** `Client._call` raised every 4xx but 429 without looking at the earlier attempts.

**Fix.** A refused write that follows an attempt with an unknown outcome raises `UnavailableError`. The one exception is 409 of a
submission: an id with other content refuses every copy. 400 and a cancellation's 409 look like proofs too, and are none: an older
brain refuses fields that a newer one accepts, and a started task can be queued again before the late copy arrives.

That rule alone would have made refusals unknown whenever a brain was down or had closed an idle connection. The client therefore
connects first, replaces a connection that the brain has closed, and counts only requests that it began to send.

**Tests.** `tests/system/test_client_retries.py` (the 15 combinations failed before), `tests/cases/api/api_error_after_applied_write.py`.

**Cost.** One poll of the socket for each request, not measured. Some calls that raised `ApiError` now need a repetition.
