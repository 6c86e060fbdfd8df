# A large submission made no progress on a slow link

**Found by** an independent tester (a model), clients. `task submit --file` failed for 1,000 tasks of 4 kB at 2 Mbit/s.

**Cause.** A page was limited only by its number of tasks, and each attempt timed out while sending it.

**Fix.** A page holds at most 512 KiB of records, as in the Python client.

**Test.** `tests/cases/api/cli_large_submission_never_finishes.py`.

**Cost.** Large tasks take more requests. A link that cannot carry 512 KiB in one attempt still fails.
