# Limits 1.1, 1.2, 1.8 and 1.14: old disks and memory snapshots

## 1.1: disks from before a member change. 1.2: a majority of disks rolled back

| Evidence | Use | Case |
|---|---|---|
| A current member, or a record | [Supersedes or blocks the old voters](../bugs/0.4.0/bug_second_ledger_from_old_disks.md) | `old_replicas_confirm_after_restore` |
| A running brain without a replica has known a leader in a later term of the same generation | New: the replicas wait for `force-recover`. A majority voted in that term, so intact disks always show it | `old_disks_ignore_running_brain` |
| A robot has seen a higher pick count | It takes no work. New: also after its restart, because the journal now names its ledger and so cannot carry the count to another | `restarted_arm_repeats_rolled_back_picks`: 3 of 3 items moved twice before |

**Cost.** A restart no longer frees an arm that has worked for a second ledger; a backup and a restore do, and count its picks.

**Why the rest cannot be fixed.** Without such evidence, all disks, records and messages equal those of a power cut at the time of the
images, after which the site must restart by itself. One robot's word cannot stop the site (P8), so arms that saw no later pick still work, and
can raise the count until the others do too.

A brain without a replica also [notices images from the current term](../bugs/0.4.0/bug_old_disks_of_the_same_term.md). `old_disks_without_evidence` shows the rest.

## 1.8: false assertions

`declare-lost` is the one input that separates [two runs that the replicas cannot](limit_restart_without_quorum.md). The evidence above applies
after it too. A bootstrap is [refused](../bugs/0.4.0/bug_site_add_reuses_id.md) while records show earlier work; without them, the lost site equals a new one.
`backup --from` exists for a site without a quorum, where no replica can know what the others have confirmed. Its restore starts a hold.

## 1.14: two resumptions of one memory snapshot

The second has the same memory, incarnation and random state as the first, and no event tells it of the first. Whatever it does is what the first
did after an ordinary pause, which must be safe and automatic. Treating every long pause as a restart does not help, because the monotonic
clock is part of the snapshot.
