# An empty group name listed the tasks of every group

**Found by** an independent tester (a model), clients.

**Cause.** An empty query parameter counted as absent.

**Fix.** `group=` gets 400, as an empty name does in the other group requests.

**Test.** `tests/cases/api/empty_group_filter_lists_all_tasks.py`.

**Cost.** A caller that wants no filter must omit the parameter.
