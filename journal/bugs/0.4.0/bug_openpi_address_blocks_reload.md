# A moved openpi name blocked every reload

- **Found by:** independent tester (a model), field reports.
- **Symptom:** a reload of an unchanged file asked for a restart, so a revoked token kept working.
- **Cause:** the settings that a reload compares held the resolved address.
- **Fix and cost:** they hold only the name; see [openpi_server_names](bug_openpi_server_names.md).
- **Test:** the case `tests/cases/field/openpi_address_blocks_reload.py`.
