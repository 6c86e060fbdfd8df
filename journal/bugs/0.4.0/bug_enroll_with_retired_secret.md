# `robot enroll` overwrote valid credentials with a retired key

**Found by** an independent tester (a model), operator.

**How it showed.** With a copy of `secrets/` from before a rotation, it exited with 0 and the arm got no reply.

**Cause.** The command never compared its secret with those of the brains.

**Fix.** It compares the digest in `GET /v1/brain` first, and accepts the adjacent steps of a rotation that it can compute.
It also writes no file for a robot that has booted with a newer secret. That is the only check for a token limited to sites,
which cannot read the digest.

**Tests.** `tests/system/test_cli_setup.py`, `tests/cases/operator/enroll_with_retired_secret.py`.

**Cost.** One more request. Enrolling is refused between `secret retire` and the first restart of a brain.
