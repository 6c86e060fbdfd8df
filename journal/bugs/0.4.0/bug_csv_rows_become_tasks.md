# Headers and totals of a CSV file became tasks

**Found by** an independent tester (a model), api.

**How it showed.** Concatenated Excel files and labels such as `wave-7 Total` gave an additional task.

**Cause.** Only the first byte order mark was removed, and totals were seven exact ids.

**Fix.** A copy of the header is skipped behind a mark too. Another header, any other row with a mark, and a repeated header
in a file with a title are refused. A word for totals is matched anywhere in the id, in more languages. Refusing every row
with a cell `id` was rejected, because `ID` is also a country and a state.

**Tests.** `tests/system/test_task_csv.py`, `tests/cases/api/csv_rows_become_tasks.py`.

**Cost.** An id such as `Total 7` needs JSON. A label outside the word list still cannot be told from an id.
Its row has the form of an order whose quantity is the sum of those above it, and a rule on sums alone
[refused valid files](bug_csv_third_row_refused_as_total.md). `csv_unknown_total_label_becomes_task` is the expected failure.
