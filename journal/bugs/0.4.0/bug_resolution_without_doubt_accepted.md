# A resolution without a doubt got 200

**Found by** an independent tester (a model), clients. Release 0.3.0 confirmed and audited it, although it had no effect.

The case `tests/cases/api/resolution_without_doubt_accepted.py` already passed on the new code when it arrived.
[bug_resolution_confirmed_without_doubt.md](bug_resolution_confirmed_without_doubt.md) has the fix of this kind, and its cost.
