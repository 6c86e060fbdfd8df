# A subtotal with unequal counts became a task

**Found by** an independent tester (a model), fixes.

**Cause.** A subtotal with an unknown label was recognized only if each cell equalled its group's row count. A count skips empty cells.
`Total,3` below the ids 1 and 2 passed as the next row.

**Fix.** The id must equal the row count, and the other cells may be lower. A label with only words for a total is never the next row.

**Test.** `tests/cases/api/csv_formatted_subtotal_becomes_task.py`.

**Cost.** A task that has the shape of such a subtotal needs JSON.
