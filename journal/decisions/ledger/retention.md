# Retention

## Problem

A site kept every task, at about 75 bytes a pick without payloads, and each backup grew with it. The stored task is also
what refuses a repeated id, so deleting one gives up part of P3.

## Who archives

| Option | Verdict |
|---|---|
| Each replica writes an archive file and purges on a timer | Not built. A replica that catches up from a snapshot lacks those tasks, and no file is known to be complete |
| Keep a hash of each purged id | [Added in 0.5.0](permanent_ids.md). Rejected at first: the store still grows without bound, and ids are a large part of a record |
| The CLI saves the tasks, reads the file back and purges by id | Chosen. It is scheduled like a backup, and nothing is deleted that no file holds |

The state machine checks the age again, so no client can shorten the window. A purge by key range and cutoff would need
no list of ids, but a late report can make a task eligible between the two passes, and it would be purged unarchived.
Both the leader's and the CLI's clock must agree, because one fast clock would otherwise end the window early.

Resolved tasks stay. Brains keep resolutions outside the ledger and repeat them after a restore, which would recreate a
purged task and append its pick again.

There is no index by closing time: it would add a write to each pick for a feature that is off by default. A run
therefore reads every retained task.

## Deletion markers

`benchmarks/ledger/run.sh retention`, 1 million picks, one run each at a load average of 35-46:

| | First page of tasks after the purge, p50 | Table bytes a pick afterwards | Archive and purge |
|---|---|---|---|
| Default compaction | 378 ms | 49.5 | 80 s |
| Compact a file that has 16,384 deletions in a row | 57 ms | 18.4 | 75 s |

The scan steps over each marker on the ledger's thread, and 378 ms is above the election timeout. The remaining 57 ms are
presumably the markers in the memtable, whose size is fixed.

## Backups

Zstandard on each chunk gives 48 bytes a pick, where uncompressed backups had 94-123; the benchmark's ids are random.
Only backups of ledger version 3 are compressed, because older builds must still restore those of their own versions.
