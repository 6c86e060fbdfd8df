# One token took every request slot by spelling `Bearer` differently

**Found by** an independent tester (a model), clients.

**Cause.** The limits counted clients by the whole `Authorization` header, whose scheme and spaces the API ignores.

**Fix.** They count by the token alone.

**Test.** `tests/cases/api/token_spelling_evades_limit.py`.

**Cost.** None.
