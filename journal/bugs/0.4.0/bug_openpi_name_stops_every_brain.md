# One unresolved openpi name kept every brain from starting

- **Found by:** independent tester (a model), field reports.
- **Symptom:** no brain started, and `ledger status` failed, with `cannot resolve host` for one brain's server.
- **Cause, fix and cost:** those of [openpi_server_names](bug_openpi_server_names.md).
- **Tests:** `AdapterSettingsTest.ServerNameIsNotResolved`, and the case `tests/cases/field/openpi_name_stops_every_brain.py`.
