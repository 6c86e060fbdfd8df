# A CSV row with a line number as its id was refused as a subtotal

**Found by** an independent tester (a model), fixes. `1,Cola Zero,2` below `2,Cola,2` was refused. Release 0.3.0 accepts it.

**Cause.** The [check for subtotals](bug_csv_subtotal_counts_become_tasks.md) took any id up to the number of rows for a count, if the
row's text extended the cell above it.

**Fix.** Without a word for a total, the row must be an exact subtotal: each of its numbers is the count of the rows that share that
cell, or its id is their sum.

**Test.** `tests/cases/api/csv_line_number_id_refused_as_total.py` and `tests/system/test_task_csv.py`.

**Cost.** None. `1,Cola Zero,1` below one row of `Cola` equals a subtotal, and is still refused.
