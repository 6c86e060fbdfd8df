# `--date-format %Y%m%d` was refused with a false cause

**Found by** an independent tester (a model), clients.

**How it showed.** The message said that the pattern lacked the year, the month or the day.

**Cause.** absl's `%Y` consumes every digit.

**Fix.** Before another conversion, the year has four digits.

**Test.** `tests/cases/api/compact_date_format_refused.py`.

**Cost.** None.
