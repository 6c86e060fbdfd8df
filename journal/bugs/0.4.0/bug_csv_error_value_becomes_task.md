# A failed lookup's `#N/A` became a task

**Found by** an independent tester (a model), clients.

**Cause.** Nothing checked an id for a spreadsheet's error values, for no-break spaces alone, or for psql's footer `(1 row)`.

**Fix.** Each is refused with its line, and nothing is submitted.

**Test.** `tests/cases/api/csv_error_value_becomes_task.py`.

**Cost.** Such an id needs JSON.
