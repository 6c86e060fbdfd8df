# A subtotal with the count `2,00` became a task

**Found by** an independent tester (a model), fixes.

**Cause.** The [check for counts](bug_csv_line_number_id_refused_as_total.md) compared text.

**Fix.** It compares whole numbers, as the integer columns read them.

**Test.** `tests/cases/api/csv_formatted_subtotal_becomes_task.py`.

**Cost.** None.
