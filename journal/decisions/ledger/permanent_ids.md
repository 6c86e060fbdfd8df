# Permanent ids

## Problem

In 0.3.0 and 0.4.0 a purge released a task's id. A restore could erase that purge, so every report and submission afterwards
had to be assigned to one of several tasks with one id, partly by their times. 93 of 342 bug notes concern restores and purges.
After all their fixes, new fuzzer seeds still deleted a saved pick's task (910002775) and never ran an accepted one (910017534),
and a slow clock after a downtime still released an id early.

[Retention](retention.md) had rejected a hash of each purged id, because the store would grow without bound. That weighed the wrong
cost: the fleet's 900,000 picks a day need about 8 GB a year.

## The tombstone

| Option | Verdict |
|---|---|
| A short value under the task's own key | Not built. A submission would need no second lookup, but each list of tasks would scan every tombstone |
| The id as the key, in another table | Not built. Sequential ids compress well, but a UUID takes 36 bytes, and the limit is 128 |
| 96 bits of BLAKE2b of the id | Chosen. Two of 10^10 ids collide with a probability of 6 × 10^-10, and one of them is then refused |

The value is a `Task` with few fields: state, attempt, robot and a 32-bit hash of the content. Key and value take 25 bytes
before the first restore, and 7 more for an attempt of a later generation. Nothing is in memory. A site without tombstones makes no
second lookup, and one with them prefetches it with the first.

Without the content's hash, a client that still reuses ids would get 200 for a task that never runs. With it, other content gets 409, as for
a retained task. Equal content cannot be told from a retry, which is why the changelog has an upgrade step.

## Late reports

Version 4 had 250 lines of rules for reports of purged tasks. Version 5 has none: the tombstone is loaded as a closed task, and the ordinary
rule classifies the report. If that changes the task, it is stored again, without its content. `RandomTombstoneTest` checks that a report has the
same effect with and without a purge before it, in random histories with restores.

`is_new_outcome` and `record_outcome` each had their own sequence of checks, and the ordinary pick was the 15th. Both now call
`classify_outcome`, which tests it first.

## Clocks

An early purge no longer frees an id, so version 5 keeps no history of the clock. One effect remained: the feed started after the newest purged
pick, so one pick that a slow clock had dated took all earlier ones with it (the case `purge_after_slow_clock`).

| Option | Verdict |
|---|---|
| Age each task from the site's highest time | Not built. One fast clock would stop every purge for as long as it was ahead |
| Keep `ClockHistory` | Rejected: it is the machinery whose gaps caused the bugs |
| Picks leave the feed in order, and stop at the first whose time is within the retention period of now | Chosen. It has no state but a target sequence |

A slow clock can still move its own tasks to the archive early. The checker's test of a purge's age therefore allows for the largest lag
that `clock_jump` faults have given one brain before the purge, and is unchanged without them. Only `ClockHistory` and an hourly command met the old test.

## What could not be deleted

The plan was to delete about 1,500 lines. The state machine's share, about 700, moved to `src/ledger/released_ids/` instead:

- During a rolling upgrade a leader of 0.4.0 can commit any version 4 command, and a crashed 0.4.0 store has some in its log. Each rule
  changes what such a command stores. That includes `ClockHistory`, which decides whether a purge applies.
- Stopping a replica at a command that needs a deleted rule was rejected: a majority of upgraded replicas would stop the site.
- Ids that those releases purged stay free, and their backups can hold an id that was used again. With only the new rule, the second pick
  of such an id would be an alarm and not a count. The 14 cases of reused ids now run on 0.4.0 and restore with this release.

These rules depend on counters that only versions 3 and 4 write, so they do nothing on any other site. A task that is submitted under version 5 on a
site that has them is flagged, and no comparison of times applies to it. `EarlierVersionTest` hashes the store after each of 400,000 random commands,
and expects the values of 0.4.0.

Deleted: the leader's hourly command and its estimate of erased purges, and the simulator's and checker's model of several tasks with one id, with four
of the checker's excuses. A leader of this release purges nothing before version 5.

## What remains

- Without the records of its purges, a backup of 0.3.0 or 0.4.0 answers a reused id as a duplicate. 0.4.0 estimated such purges from the clock.
- A tombstone is lost like any record that a restore erases. The robots' reports and the [recovery rule](recovery_rule.md) then protect the id.

## The count of lines

The work on wrong answers was to delete more lines of `src` than it adds. **It does not: it adds 663 more.** The method is the sum of
`git show -M --numstat COMMIT -- src` over its commits, with comments, blank lines and `src/sim`. An earlier figure, about 140, had no recorded method, and could not be reproduced.

| Part | Commits | Net lines |
|---|---|---|
| Permanent ids, and the deletion of old programs | faf65809, eb2eedbe, 3b4eb26e, 7bb64f98, 10a8673c, 3a9ba422 | -357 |
| The choice of a history, and checksummed records | 5dbe75f3, 8db9d563, 590258af, f65c6d6a, fed6f273, 4ca7ee80 | +261 |
| The first wrong defaults: feeds, backups, keyless writes, CSV, sensors, isolation | eeed04a1, 9c15399d, 6a5d5b14, 2d6dd394, eb4253dd, 68484203, 3a78459c, 8033814e, 1b2129e9, d0ea4c5c, 3580de43, 9013dc7d, ff842bfe, d5b443bd | +482 |
| The last ones: abandoned writes, noisy sensors, CSV, takeovers, reinstatements | cc109672 to 9843340c, and "Refuse only keyless writes that their client has abandoned" | +277 |

A search for more to delete found no way to close that gap. `released_ids/` has 716 lines, and each of its rules decides what a stored log or backup of 0.3.0 or 0.4.0 means. The other
mentions of earlier releases read their files, refuse them, or serve 0.4.0. A scan for copied code found one identical run in `src`, of nine lines of declarations, and a scan
for unused functions found only a few accessors. Dropping the stores of 0.3.0 and 0.4.0 that have purged would meet the number, and lose data.
