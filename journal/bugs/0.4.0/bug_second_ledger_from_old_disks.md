# Old disks from before a member change start a second ledger (open in part)

- **Found by:** a documented limit of `docs/guarantees.md`; an independent tester (a model) lost 14 accepted tasks with it.
- **Cause:** the old voters have old records and an old `replicas` list, and asked only the brains on that list.
- **Fixed part:** they now [ask every configured brain](bug_old_replicas_confirm_after_restore.md) before an election, so a current member that
  answers within 0.5 s supersedes them. Unreadable records [no longer count as none](bug_recovery_unreadable_records.md).
- **No fix is possible** if they reach no brain that knows of the change. Their disks, records, configuration and messages then equal those
  of a power cut before the change while the other brains are down, after which the site must restart by itself (LED-1).
- **A brain without a replica** [blocks them](../../open/limit_old_disks.md) if it has known a leader in a later term.
- **Tests:** `OldReplicaTest`; `test_replaced_members_on_old_disks_leave_one_ledger[none]` shows the second leader.
