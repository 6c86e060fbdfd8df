# A rewrite replaced a symbolic link, or the journal of a late volume

**Found by** an independent tester (a model), sdk.

**How it showed.** A link to persistent storage became a file on the volatile root, and a reboot lost a reported pick.
The tester of the part "field" also saw a rewrite replace the real journal after a late mount.

**Cause.** Each write opened the path again, and renamed over whatever it named.

**Fix.** `JournalFile` follows links, dangling ones too, and holds the directory and the file by descriptor. Each write
compares the inode and size that the path names with its own. Other content is never overwritten: the records go to the
held directory, and the write counts as failed. If the path names nothing or an empty file, the journal takes the lock
there and moves.

**Limit.** The two journals of a late mount are not merged. An outcome in the hidden one is reported while the runtime
runs; if it restarts first, that task is `in_doubt`.

**Tests.** `JournalFileTest`, `tests/cases/sdk/journal_symlink_replaced.py`.

**Cost.** Two `stat` calls and two `fstat` calls for an append, and two more open descriptors. The speed was not
measured.
