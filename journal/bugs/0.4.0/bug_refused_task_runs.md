# Tasks that got 429 ("nothing changed") are saved and picked

**Found by** an independent tester (a model), ledger. The test is `tests/cases/ledger/refused_task_runs.py`.

The router sent a second copy of the write, and the leader executed it after the answer to the first.
[bug_resent_write_undoes_confirmed_write.md](bug_resent_write_undoes_confirmed_write.md) has the effect, the fix, its unit tests and its cost.
