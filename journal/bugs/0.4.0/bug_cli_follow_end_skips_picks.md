# `--after end --follow` skipped entries after a retry

**Found by** an independent tester (a model), api.

**How it showed.** The command printed 2 of 7 picks after its brain restarted.

**Cause.** The first long poll had `after=end`, and its retry found a later end.

**Fix.** The first request does not wait, so every long poll has a cursor.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/api/cli_follow_end_skips_picks.py`.

**Cost.** One more request. If no brain answers at the start, `end` is the end at the first answer.
