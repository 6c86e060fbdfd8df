# `--resolution` overrode an entered outcome

**Found by** an independent tester (a model), clients. `task resolve-file --resolution picked` resolved a task whose
attempt had the outcome `not_picked`.

**Cause.** Only the exact outcome `picked` was refused.

**Fix.** Only `null`, `unknown`, and `not_picked` with a resolution other than `picked` are accepted.

**Test.** `tests/cases/api/resolve_file_ignores_outcome.py`.

**Cost.** Any other task needs its own field `resolution`.
