# The third row of a numbered CSV file was refused as a total

**Found by** an independent tester (a model), fixes. No release had this bug.

**Cause.** The [check for sums](bug_csv_sum_of_ids_becomes_task.md) took the id 3 for the sum of 1 and 2.

**Fix.** A row whose id continues the numbering is no total, unless its label has only words for a total.

**Test.** `tests/cases/api/csv_third_row_refused_as_total.py`.

**Cost.** A third task whose only other cell is the word `Total` needs JSON.
