# A mistyped `--date-format` gave a wrong due time

**Found by** an independent tester (a model), clients. `%F %H:%m` and `%Y-%m-%d %H:%M:%s` were accepted.

**Cause.** One conversion overrides another of the same field, and only a literal second `%m` was refused.

**Fix.** Each field may be set by one conversion, counting compound ones such as `%F` and `%s`.

**Test.** `tests/cases/api/date_format_typo_misreads_due_time.py` and `tests/system/test_task_csv.py`.

**Cost.** A pattern that repeats a field on purpose is refused.
