# Commands failed at random while one brain ran an earlier release

**Found by** an independent tester (a model), operator.

**How it showed.** 18 of 50 `ledger resume` commands got 404.

**Cause.** The CLI took a refusal by any brain as final.

**Fix.** After an unknown path, parameter or field it tries the other brains.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/operator/old_forwarder_fails_resume.py`.

**Cost.** If every running brain lacks the request and another is down, the error comes after `--timeout`.
