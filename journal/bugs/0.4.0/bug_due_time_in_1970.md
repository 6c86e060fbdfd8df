# A `--date-format` without a year dated tasks in 1970

**Found by** an independent tester (a model), api.

**How it showed.** `14:00` with `%H:%M` became 1970-01-01, and `%j` and `%Z` were ignored.

**Cause.** `absl::ParseTime` has defaults for missing fields, and discards some that it parses.

**Fix.** A pattern must reproduce a probe time to the day, hour, minute or second. The probe misses `%Z`, `%H` with `%p`,
`%m` for the minute and a literal `Z`, which have their own checks. A local time that a clock change skips or repeats is
refused.

**Tests.** `tests/system/test_task_csv.py`, `tests/cases/api/due_time_in_1970.py`.

**Cost.** Such times need a complete date or a UTC offset.
