# An openpi server's name blocked unrelated brains, and only its first address was tried

- **Found by:** independent tester (a model), policy.
- **Symptom:** another brain's unresolved server name refused a start and a reload. A server that listened on its
  name's second address was never reached.
- **Cause:** the parser resolved every brain's servers, and kept one address of each in the settings.
- **Fix:** the parser checks only the syntax. The worker starts a lookup with each connection, and tries every known
  address, the last working one first.
- **Rejected:** waiting for each lookup. An idle connection is replaced every 2 s, so a resolver outage would fail
  every worker.
- **Tests:** `AdapterSettingsTest.ServerNameIsNotResolved`, `ServerResolverTest`, and the case
  `tests/cases/policy/openpi_server_names.py`.
- **Cost:** a misspelled name shows as `policy_failed`, no longer in `config check`. The first connection after a
  name has moved still uses the old addresses.
