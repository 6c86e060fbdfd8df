# The sum of a CSV file's numeric ids became a task

**Found by** an independent tester (a model), fixes. `Total,9003` below the ids 4501 and 4502 was submitted.

**Cause.** A label beside a numeric id marked a total only if the id could be a count.

**Fix.** It also does if the id is the sum of all ids above it, or of those of the preceding group.

**Test.** `tests/cases/api/csv_sum_of_ids_becomes_task.py` and `tests/system/test_task_csv.py`.

**Cost.** A data row of exactly that form needs JSON.
