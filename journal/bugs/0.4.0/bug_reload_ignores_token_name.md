# `config reload` succeeded although a brain had another name for a token

- **Found by:** independent tester (a model), access.
- **Symptom:** exit status 0, and an audit actor that depended on the brain.
- **Cause:** the digest of `tokens.toml` omitted the names.
- **Fix:** the names have a digest of their own, so that the other still equals that of earlier releases.
- **Tests:** `ServerConfigTest.TokenNameChangesOnlyADigestThatEarlierReleasesLack`, and the case
  `tests/cases/access/reload_ignores_token_name.py`.
- **Cost:** one more series of `fleetbrain_config_digest`. A brain of an earlier release reports no names.
