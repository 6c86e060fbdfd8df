# A row of totals with a currency cell became a task

**Found by** an independent tester (a model), clients. `Total,2,$12.50` below `group,id,payload.value` was submitted.

**Cause.** The label had to be the row's only cell that was not plain digits.

**Fix.** The other cells may be numbers with a currency or a unit.

**Test.** `tests/cases/api/csv_table_total_row_becomes_task.py`.

**Cost.** A data row of that form, whose id could be a count or the sum of the ids above it, needs JSON.
