# A command failed in a working directory that it could not search

**Found by** an independent tester (a model), operator.

**How it showed.** The guide's `ledger reinstate`, run with `sudo -u` from `/root`, failed with `Permission denied [fleetbrain.toml]`.

**Cause.** The search for `./fleetbrain.toml` threw an exception.

**Fix.** An error counts as a missing file, so the command uses `/etc/fleetbrain/fleetbrain.toml`. The other throwing calls are on paths that the user has named, where the error is right.

**Test.** `tests/cases/operator/reinstate_from_private_directory.py`.

**Cost.** None.
