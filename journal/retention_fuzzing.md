# Purges, reused ids and reinstatements in the fuzzer

Testers found a dozen retention bugs that no simulation could reach. The last generator stage now adds these procedures to 7.5% of the seeds.
Seed numbers below are with that stage forced on for every seed.

## Decisions

- **Days pass by a step of all wall clocks,** once no submission is outstanding, because the retention period must exceed a client's retries.
- **A reused id has the same content.** Other content gets 409, which hides the wrong answers. The checker separates the tasks by their attempts.
- **Purged picks are checked by their number:** the feed's start must equal the moved items that the final feed lacks.
- **Failed attempt:** with random procedures only, 1,500 seeds missed the [late report bug](bug_late_report_picks_reused_id.md) when its fix was reverted.
  With a dedicated sequence in a tenth of the stage's seeds, 4 of 300 catch it.

## Found

[One](bug_reused_id_of_open_task.md) and [two](bug_second_pick_of_resolved_task.md) groups of bugs are fixed. Open, among seeds 1 to 1,000:

| Seed | Finding |
|---|---|
| 804 | An arm that was accepted by name returns with an interrupted attempt of an erased history, after the task has run again and been purged. The task returns in doubt, and a resolution as `picked` counts it again. No fix was tried |
| 460 | After two reinstatements, the consumer has not read a pick that precedes its cursor. Not traced |
| 690 | After a reinstatement, the final read gets status 400 for 20 s. Not traced |
| 812 | After a reinstatement, 41 tasks stay queued to the end. Not traced |

## Not checked

A consumer that gets status 400 stops, and nothing checks that refusal. The event feed is not checked for reused ids.
