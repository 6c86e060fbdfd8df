# A restore counted the resolutions of a removed site

- **Found by:** independent tester (a model), leads.
- **Symptom:** a site that never had a robot had one pick after its first restore, and that task never ran.
- **Cause, fix and cost:** see [the reused id](bug_site_add_reuses_id.md).
- **Test:** `tests/cases/leads/recreated_site_repeats_resolutions.py`.
