# Records in checksummed files

**Problem.** Each record outside the ledger was the name of an empty file. A name has no checksum and 255 bytes, a directory grew by one file
for each robot and resolution, and four parsers in two directories each listed it.

| Option | Result |
|---|---|
| One file for each site, with a lock | Rejected unbuilt: the checklist merges hosts by copying, which would overwrite it. A paused brain would hold the lock of a shared directory |
| Protobuf content | Rejected unbuilt: the names must stay readable, so that is a second encoding of every record |
| Immutable files of the same text, named by their SHA-256, merged above 8 | Chosen. Copying merges, no lock is needed, and `sha256sum` and `grep` work |
| A new directory | Rejected: units, mounts and scripts name `revoked_keys/` |

A reader lists again until it sees no unread file, because one listing can miss both a merged file and its inputs.
Names are migrated at ledger version 5, when no member can return to 0.4.0. Until then, a 0.4.0 brain that shares the directory keeps its own.

**Wrong guess.** Any damaged file was to stop a recovery. The audit corrupts every file of one replica after another, which a site must survive
by itself, and its next recovery was refused. A damaged file in the data directory is therefore set aside, as a corrupt store is.

**Cost.** A write takes two syncs in place of one. A damaged file in `secrets/`, where an operator collects records, stops a cold start of its site until it is replaced.
Old purge positions are no longer removed; version 5 writes none.
