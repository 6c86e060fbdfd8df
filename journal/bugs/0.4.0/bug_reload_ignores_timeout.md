# `config reload` and `brain drain` ignored `--timeout`

**Found by** an independent tester (a model), operator.

**How it showed.** Both failed when a brain answered after 3 s.

**Cause.** They shared the single attempt of 2 s that `brain list` makes.

**Fix.** Requests to particular brains use the common retry loop. Only listings keep the short attempt.

**Tests.** `tests/system/test_cli_setup.py`, `tests/cases/operator/reload_ignores_timeout.py`.

**Cost.** With a stopped brain these commands, and `secret`, fail only after `--timeout`.
