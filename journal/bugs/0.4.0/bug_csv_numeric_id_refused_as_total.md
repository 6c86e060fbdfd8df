# A CSV row with a numeric id was refused as a total

**Found by** an independent tester (a model), clients. `count,A-12,4500012` below `payload.action,payload.bin,id` was
refused. Release 0.3.0 accepts it.

**Cause.** The check for rows of totals took any numeric id for a count.

**Fix.** An id can be a count only if it is from 1 to the number of rows above it, and the label is the only text in its
row.

**Test.** `tests/cases/api/csv_numeric_id_refused_as_total.py` and `tests/system/test_task_csv.py`.

**Cost.** A data row that meets both conditions and has a word for a total is still refused, and needs JSON.
