# A crash dropped the records of confirmed resolutions

- **Found by:** independent tester (a model), record of requests.
- **Symptom, cause and fix:** a second reproduction of [this bug](bug_crash_loses_resolution_records.md).
- **Test:** `tests/cases/record/crash_drops_resolution_records.py`.
