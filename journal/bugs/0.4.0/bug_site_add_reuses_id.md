# `site add` reused the id of a removed site

- **Found by:** independent tester (a model), access.
- **Symptom:** the removed site's revoked key saved a pick in the new site, and its store blocked the bootstrap.
- **Cause:** the id was the highest in the file plus 1. Keys, stores and records are named by it.
- **Fix:** `site add` draws one of 990,000 ids. For an id that is reused by hand, a new ledger elects no leader while the records hold
  revocations, resolutions, purges or generations of that id.
- **Rejected:** the `group_id` in names and keys, because a restore onto a new cluster changes it. A high-water mark in the file is lost
  when the file is reverted, and the operator's machine need not have the records.
- **Tests:** `tests/cases/access/site_add_reuses_id.py`, `tests/system/test_history_records.py`.
- **Cost:** ids are not consecutive, so a restore must copy the id. A new id equals a given removed one with a probability of 10^-6.
- **A lead that is no bug, from reading:** `.minimum` files of the removed site can remain on a brain without a replica. They refuse only keys that
  were revoked, which a site with the same id derives again, and only until a leader sends its list.
