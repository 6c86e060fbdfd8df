# A reload of `secrets_directory` exposed the secrets to an isolated worker

- **Found by:** independent tester (a model), operator's tools.
- **Symptom:** after the reload, the worker could open `cluster.key`, and enrollments were not recorded in the new directory.
- **Cause:** the workers' view and the ledger's records keep the directory of the start.
- **Fix:** a reload refuses that change, and asks for a restart.
- **Tests:** `ServerConfigTest.AReloadCannotMoveTheSecretsDirectory`, and the case
  `tests/cases/operator/reload_exposes_secrets_directory.py`.
- **Cost:** moving the secrets needs a rolling restart.
