# The event feed, and retries of failed tasks

## Problem

Clients saw picks, but had to poll for failures, cancellations and doubts. A failed task could not run again under its id.
The write rate, the memory and the 80 stored bytes of a pick were not to grow.

## The feed

A log of all events would add a third record to every pick, and need its own copy of the pick feed's rules for restores.
The log therefore holds only the other events, each with the pick count at its time, and a read merges the two. The history of
attempts does the same: an ordinary pick is described by the task's own fields and one delay.

Three replicas took 114-127 us of CPU for a write, against 104-122 us for release 0.2.0, with equal medians (six alternating
runs). The rates were 10,900-46,800 and 12,000-57,300 writes/s: the host's load of 37 decided them, so they compare nothing.

A cursor holds its last position in each generation, because restoring an older and then a newer backup brings unread events
back. A forced recovery can keep an uncommitted event whose position the lost history gave to another. Each command therefore
carries the committed event count, and a new generation moves later events into its own range. The price is that the events of a
backup's last command can repeat.

## Retries and P3

`failed` had been final, and three rules relied on it.

| Case | Without a rule | Rule |
|---|---|---|
| An operator resolved a doubt as `failed` | The item may have moved, and the permit may be valid | Such a task cannot be retried |
| The backup has the task as failed; a later retry ended unknown | The report was ignored, and a second retry would pick again | The report puts the task in doubt |
| The same, and an operator resolved it | The recorded resolution was skipped for a closed task | It is repeated for a retryable task |

With these, a retryable task is as safe as a queued one, so a retry is allowed during a hold. A bulk resolution is a series of
single ones, and adds no transition.

## Evidence

10,000 fuzzer seeds, which draw zones, retries and a consumer of events, had no violation of P3. Three bugs were applied in
turn to show that the checks can fail: ignoring a robot's labels (seed 4), a cursor that skips the log after a pick (seed 24), and
a retry that is confirmed without effect (seed 2).

## Time zones

Counts for each quarter of an hour would make a year's query read 35,000 records. The ledger stores the day's running counts
at each quarter instead, so a local day costs two lookups. The brain that takes the request sends the zone's offsets, and
the leader reads no file.
