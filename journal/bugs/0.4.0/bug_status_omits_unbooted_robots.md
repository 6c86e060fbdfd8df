# `status` did not show enrolled robots that had never booted

**Found by** an independent tester (a model), dashboard.

**How it showed.** With 20 enrolled arms, 500 tasks and no arm connected, `fleetbrain status` flagged nothing.

**Cause.** It ignored the mode `unknown`.

**Fix.** It prints a warning, and has `never_booted` in its JSON. Under a new leader running robots have that mode too, so the
count is null until the leader has as many samples as the dashboard requires.

**Tests.** `tests/system/test_cli_setup.py`.

**Cost.** None.
