# Hiding secrets from a policy's process

## Problem

The worker ran in a mount namespace with an empty file system on top of the secrets and data directories. A
mount follows its directory through a rename, so a new directory of the same name was readable. Other brains'
data directories were not covered at all.

## Options

Only the last was built.

1. **Watch the paths, and restart the worker.** The new secrets are readable from their creation, under a
   temporary name, until the restart. Each rotation also reloads the model.
2. **Landlock.** It denies every later entry of `/etc`, so a replaced `resolv.conf` would end name
   resolution. It also needs Linux 5.13.
3. **Another user for the worker.** The brain would need privileges to start it.
4. **A root directory of its own.** The ancestors of the hidden paths are directories of a tmpfs, and their
   other entries are bind mounts. No later entry of an ancestor appears, so there is no race.

Option 4 cannot cover a path that becomes secret inside a shared directory. Once a second, the supervisor
compares the inodes of the hidden paths and their ancestors with those of the bind mounts, and stops the worker
on a match. Names would miss a shared directory that is renamed to `secrets`.

The ancestors are read-only, because a file that a policy created in a writable copy would be lost silently.

## The default

Until 0.5.0 only the systemd unit isolated its workers.

| Option for the default | Verdict |
|---|---|
| Option 4 everywhere | The directory of the configuration is the policy's working directory, and an ancestor of `secrets`. So is `$HOME` for a cluster below it. Policies that write a log, a checkpoint or `~/.cache` there would fail, and below `/tmp` their files would vanish. Our own camera benchmark and image test are such policies |
| An empty mount on each hidden path, and a check each second (option 1) | Chosen. Nothing else changes for a policy. `secret add` writes inside the hidden directory, so a rotation is never visible. A new directory is, for up to a second |
| Without user namespaces: run unisolated, with a warning | The same leak, in most containers |
| Without user namespaces: refuse | Stops every site that runs in a container. It remains for a kernel without Landlock |
| Without user namespaces: Landlock (option 2), with the entries of option 4 | Chosen. It keeps that option's defect, a replaced `resolv.conf`, until the worker restarts |

The supervisor keeps each masked path open. Otherwise a directory that is removed and created again could get the same inode
number, lose its mount, and pass the check. The default's check ignores other brains' data: under option 4, any brain that starts
in a shared directory reloads the model, which failed one run in five of the new test beside other tests.

A child process tries a mount first, because Ubuntu 24.04 is documented to allow the namespace and deny its capabilities. That host was not tested.

## The second of exposure cannot be closed for free

A worker has the brain's user, and a file that appears in a directory that it shares is readable from its creation. Nothing marks it as a secret before that.
So either the directory of the configuration is frozen, or new secrets in it are readable until the worker stops.

| Option | Verdict |
|---|---|
| Freeze by default, and delete the masks | Built and run: 8 of the first 25 cases of `tests/cases/policy` failed, mostly because a file that their policy writes or awaits beside the configuration never appeared. Users' policies of 0.4.0 may do the same |
| Wake the supervisor by inotify | Not built. It shortens the race, but a policy that wants the key uses inotify too |
| Check each `open` by a seccomp notification | Not built. The key can appear between the check and the call |
| Landlock without the right to read later files | Not built. Rights are inherited from ancestors, so it would also deny new files in `/tmp` and `$HOME` |

The systemd unit and containers without user namespaces are frozen already. `secret add` and `token` write inside the hidden directory, and expose nothing.
No rule about the path `secrets` helps either: a copy that is staged beside the configuration is readable before it becomes the secrets directory.
