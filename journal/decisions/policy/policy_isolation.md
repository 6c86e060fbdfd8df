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
