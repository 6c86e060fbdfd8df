# Subtotal counts and later titles became tasks

**Found by** an independent tester (a model), clients. `Grand Total,2` and `wave-7 Count,1` below `group,id`, a title
above a repeated header, `Összesen` and `合计：` were submitted.

**Cause.** A label beside a count had to be one word, and a later title was suspected only after a first one. Letter
case and punctuation were handled for ASCII only.

**Fix.** A row whose id can count the rows above it is refused if its only text has a word for a total or extends the
cell above it. A repeated header is refused after a row of one cell that differs in form from the first row. Full-width
colons and spaces are normalized, and the list gained `Összesen`.

**Test.** `tests/cases/api/csv_subtotal_counts_become_tasks.py` and `tests/system/test_task_csv.py`.

**Cost.** A data row of either form is refused. A label in `id` is still recognized only by the list of words.
