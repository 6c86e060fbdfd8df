# `task resolve-file` requeued a task marked as picked

**Found by** an independent tester (a model), api.

**How it showed.** With the column `resolutions` and `--resolution queued`, the arm grasped again.

**Cause.** Every other field was dropped, so that `task list --json` is a valid file.

**Fix.** Only the fields that `write_task` writes are dropped. The default is refused where `state`, or the current entry of
`attempts`, states an outcome: that entry has the only key `resolution` of a listing, so an operator may edit it. An id may
appear once in the file, and not only once in each page.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/api/resolve_file_ignores_column.py`.

**Cost.** A column of notes must be removed first.
