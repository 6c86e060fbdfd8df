# Labels, groups and urgent tasks

## Problem

A task went to any arm or to exactly one, and a warehouse has zones and tools. Assignment had to stay fast with
200,000 queued tasks and 1,000 label sets, on every replica, in the command that assigns.

## The queue

| Option | Cost of one assignment | Decision |
|---|---|---|
| Scan one queue for the first match | Up to 200,000 comparisons, also for each sync of an idle robot | Not built |
| A queue for each label set; test every set | 1,000 subset tests | Not built |
| Cache each robot's matching sets | Each set that appears or empties touches up to 4,000 caches | Not built |
| A queue for each set in an ordered map, searched as a trie | 4.3-6.2 us, against 3.3 us without labels; 67-69 us if a robot matches all 1,000 sets | Chosen |

The figures are from `ledger_assignment`, which checks each assignment. A label set is one sorted string, so the map
needs no second structure. The opposite question, whether any robot has a set, uses one bitset of robots for each
label on the leader: 0.6-1.2 ms for 1,000 sets.

A real cluster with 200,000 queued tasks peaked at 70-71 MiB a brain, and at 83-97 MiB with 1,000 label sets and one group.

## What assumed that any robot can take a shared task

Each of these would have starved a labelled task.

- Claims that awaited their commit were one count, so a busy zone hid another zone's only task. The count is now per label set.
- A robot was passed over for a cheaper idle one, and a shed robot was not woken while a served one was idle. Only robots
  with the task's labels now compete.
- A retry waited for a robot that had not tried it, which could be in another zone.
- Missed in the design, and found by the fuzzer: a zone's only robot can be suspended, because other zones' robots pick
  its unlabelled failures. Its zone then waits for trials. Letting it keep the zone's tasks would fail all of them, so they wait,
  with the reason `robot_suspended`. The check of idle waits allows the trial interval for such tasks only. Two earlier forms of
  that allowance were wrong: one looked at the time of the assignment, when a trial had ended the suspension, and one counted
  failed grasps instead of trials.

## Mixed versions

An older leader copies the fields of a task that it knows, so it would drop labels and run the task on any arm. Such a
submission is therefore another request type, which that leader refuses. A robot that boots before ledger version 3
repeats its labels in each sync, and needs no second boot.

## Groups

Counts and members are stored, and none is in memory. A cancellation walks the members in slices of 1,000, because one
command for 200,000 tasks would block every replica for seconds. That group took 4.3 s on a busy host.

## Urgent tasks

Evicting a routine task would break P5. A reserve for positive priorities fails at a site whose routine priority is 10. The
chosen rule is relative: a task that outranks nine tenths of the queue may exceed the limits by half. One priority can take
only about a fifth of that reserve, so a flood of slightly raised tasks leaves room for higher ones.

## The CSV rules of 0.5.0

| Part | Rule |
|---|---|
| Delimiter | A comma, a semicolon or a tab |
| Header | The first row with the column `id`. Letter case is ignored. Up to 20 title rows above it, and empty rows, are skipped. So are exact copies of it in a file without a title. A row of one cell above a copy counts as a title, unless the first row has the same form |
| `id`, `robot`, `priority`, `group` | As in the API. An empty cell is an absent field. Spaces around an unquoted cell are dropped |
| `labels` | Separated by spaces, commas or semicolons |
| `due_at` | ISO 8601, or the pattern of `--date-format`, such as `"%d.%m.%Y %H:%M"`. A pattern needs the year, month and day, and has no field twice. A time without a UTC offset needs `--time-zone`, and must occur exactly once there. `14:00-16:00` can be a range, so a negative offset needs a time with seconds, a `T` or a pattern |
| `payload`, or `payload.NAME` | JSON; or the text of the payload's field `NAME` |

Any other column, another encoding, a different second header, an id such as `#N/A`, or a number that the spreadsheet has shortened
to `1.23457E+11` is an error with its line, and nothing is submitted.

So is a row whose id lacks the shape of the other ids, because it can be a title, a footer or a row of totals:

| The id is | Example |
|---|---|
| A label among codes or numbers | `End of report` below `SO-17` |
| A label with other words, letter case or digits than the first id | `Page 1 of 1` below `SO 1001` |
| In a row that lacks cells, of other kinds of characters than in any full row | `2027-01-10,,` below `SO-17,A-12,6` |
| A label beside the sums of the rows above it | `Fruit,18` below `Apple,6` and `Pear,12` |
| A count or a sum of the ids above it, with at most one text in its row | `Total,9003` below the ids 4501 and 4502 |

If every row is a task, pass `--all-rows`.
