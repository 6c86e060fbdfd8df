# Purges, reused ids and reinstatements in the fuzzer

Testers found a dozen retention bugs that no simulation could reach. The last generator stage now adds these procedures to 7.5% of the seeds.
Seed numbers below are with that stage forced on for every seed.

## Decisions

- **Days pass by a step of all wall clocks,** once no submission is outstanding, because the retention period must exceed a client's retries.
- **A reused id has the same content.** Other content gets 409, which hides the wrong answers. The checker separates the tasks by their attempts.
- **Purged picks are checked by their number:** the feed's start must equal the moved items that the final feed lacks.
- **Failed attempt:** with random procedures only, 1,500 seeds missed the [late report bug](../../bugs/0.4.0/bug_late_report_picks_reused_id.md) when its fix was reverted.
  With a dedicated sequence in a tenth of the stage's seeds, 4 of 300 catch it.

## Found

These bugs are fixed: [a reused id of an open task](../../bugs/0.4.0/bug_reused_id_of_open_task.md), [a second pick of a resolved task](../../bugs/0.4.0/bug_second_pick_of_resolved_task.md),
[a late doubt](../../bugs/0.4.0/bug_saved_doubt_recounts_purged_pick.md), [second runs](../../bugs/0.4.0/bug_second_run_taken_for_reused_id.md), [a resolved pick that was read twice](../../bugs/0.4.0/bug_resolved_pick_is_read_twice.md) and
[a second hold](../../bugs/0.4.0/bug_reinstatement_mark_spreads.md).

The simulator was at fault in these:

| Seeds | Cause | Change |
|---|---|---|
| 460, 690 | The consumers repeated a cursor that the ledger had refused with the instruction to read again from `0` | They follow it, and skip the picks that they have processed |
| 2030, 2223 | The final read showed the earlier task with a reused id, and the checker took it for the later one, whose pick was lost with its arm's journal | The history records the picked attempt |
| 5030, 6124 | The checker gave a resolution to the later task, although the earlier one's report had confirmed it | The same attempt decides |

Seeds 4127 and 4337 showed a brain that kept routing to the leader of a replaced history, which is fixed.

Seeds 4453, 5047, 10014 and 10515 still fail, and are false findings: "the task was picked, and the event feed lacks that". The task is missing in the final read,
because a restore erased it and its arm lost its journal. The checker infers `picked` from a purge that the restore erased too, and the purge had overtaken the consumer.

## Not checked

A consumer whose cursor precedes a purge stops, and nothing checks that refusal. The event feed is not checked for reused ids.
