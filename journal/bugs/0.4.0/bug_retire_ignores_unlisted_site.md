# `secret retire` locked out a site that the caller's file lacked

**Found by** an independent tester (a model), operator.

**How it showed.** It exited with 0 although every arm of that site had only the old secret.

**Cause.** It checked the robots of the sites in the local `fleetbrain.toml`.

**Fix.** It also asks each brain for its sites. `check-restart`, the other command that guards all sites, already does.

**Test.** `tests/cases/operator/retire_ignores_unlisted_site.py`.

**Cost.** One more request to each brain.
