# `ledger restore` accepted a backup that `backup verify` rejects

- **Cause:** the counts were left out of a restore on purpose, because the backup may be the only one. Nothing told the operator.
- **Fix:** both commands make the same checks, which now include tombstones. `--accept-data-loss` restores such a backup.
- **Test:** `test_restore_refuses_what_verify_rejects`.
