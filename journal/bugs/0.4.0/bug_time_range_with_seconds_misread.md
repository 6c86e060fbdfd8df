# A time range with seconds was read as a UTC offset

**Found by** an independent tester (a model), clients.

**How it showed.** `2027-01-31 08:00:00-10:00:00` was saved 11 hours late.

**Cause.** absl accepts an offset with seconds, which ISO 8601 lacks.

**Fix.** Such a text counts as a range, and is refused. `08:00:00-10:00` stays an offset, because Python and PostgreSQL print times so.

**Test.** `tests/cases/api/time_range_with_seconds_misread.py`.

**Cost.** None.
