# The archive rounded a result's long integer

**Found by** an independent tester (a model), libraries.

**How it showed.** A 96-bit tag became `1.491832162835926e+28`, and the task was then purged.

**Cause.** The CLI parsed each response into 64-bit numbers and serialized it again.

**Fix.** The CLI keeps the text of each `result`. Returning such a result as a string from the server was rejected: it
changes the API, and leaves the bug with earlier brains. An exact listing would fail the strict parser of `task
resolve-file`, which therefore does not check numbers and keys inside `attempts`.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/libraries/archive_rounds_result_integers.py`.

**Cost.** More work for each response, not measured.
