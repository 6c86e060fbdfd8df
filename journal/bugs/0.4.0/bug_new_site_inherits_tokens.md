# A new site accepted a removed site's tokens

**Found by** an independent tester (a model), operator.

**How it showed.** After the documented removal, a site with the same name accepted a task from the old token.

**Cause.** A token names its sites, and nothing mentioned it at the removal or at `site add`.

**Fix.** `site add` refuses the name until the token is revoked, `config check` warns of it, and the removal steps revoke it. Site ids in `tokens.toml` were rejected: brains of earlier releases refuse an unknown key.

**Test.** `tests/cases/operator/new_site_inherits_tokens.py`.

**Cost.** None. A `[[sites]]` table that is written by hand, or `site add` on a host without `tokens.toml`, is not checked.
