# Upgrades, and commands that reported a false success

## Ledger versions

In 0.1.0 a follower aborted its whole brain on a newer command, and a message of another version was
dropped without a trace. Any change to the ledger's commands would have ended a rolling upgrade.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to advertise | An optional field in every `PeerMessage`: 2 bytes, and absent means 1 | A higher `format_version`: 0.1.0 drops such messages. A handshake: virtual time has no connections, so the fuzzer would not run it |
| How to activate | An empty command of the new version. The state's version is the highest applied | A new operation: it adds nothing, and rules would have to read the state in place of the entry |
| Who must agree | Voters and learners, each heard within 1 s | A remembered advertisement: a brain that is down may come back as the old build. All brains: one dead brain in 1,000 would block every site |
| An old build on a newer store | The store's format version follows the ledger version | Nothing: 0.1.0 checks the site record with `CHECK` and aborts, while it refuses a newer store cleanly |
| An old brain added later | Refused if known. Otherwise its messages are ignored, so it never gets a snapshot | Only refusing: a leader has not heard from a brain that serves none of its robots |

A replica that stopped for a newer version is not reopened. Like a disk failure, it would otherwise
recover, reach the same entry and stop again, and its status would flap.

The `upgrade` stage runs 5 brains, 3 of them replicas, with 3 arms of the released SDK. It makes 10
restarts, including a rollback before the activation and a downgrade after it. The first run
confirmed 2,097 tasks and saved 51 picks in 33 s, and lost none.

An outdated brain in virtual time is the current code with a lower `max_ledger_version`. It tests the
gating, and not what the old binary does with new wire fields. Only the `upgrade` stage tests that.

## Backups

19 of 136 backups near a failover lacked confirmed writes: a replaced leader served its own state.
The first chunk now passes the same read barrier as every other read. Comparing replicas' indexes in
the CLI was rejected, because it repeats that barrier less well, and misses users of the HTTP route.

To force the case, a leader was paused with SIGSTOP, a task was confirmed by its successor, and the
snapshot was requested from it just before SIGCONT. The task was missing in 38 of 40 snapshots with
0.1.0, and in 0 of 40 with the barrier. No request failed.

## Reloads

`config reload` reported that each brain had read *a* file. Options for the revoked token:

- Send the token list in the request. A restart would read the stale file again.
- Keep tokens in a ledger. Ledgers belong to sites, and the API must work without a quorum.
- **Compare digests**, chosen. It also covers `fleetbrain.toml` and the certificate, and as a metric
  it covers SIGHUP and a brain that was down. The cost: a reload fails while a 0.1.0 brain runs.

## Restarts

A brain cannot refuse SIGTERM, because its supervisor kills it after a timeout. So the check is a
command, which uses only routes of 0.1.0 and therefore protects the first upgrade too. It asks each
brain for its own role: one brain's survey reports a working member as unreachable if that brain is
the one that is cut off.

## Alerts

A longer window would only have moved the time at which the no-leader alert clears, and kept a removed
site alerting for as long. A recording rule now reads its own output, and ends only when running
brains no longer list the site. The task alarm had the same fault: after an hour without a leader, it
had no earlier value to compare with.

## Backups by an old CLI

The 0.1.0 CLI labels every backup as version 1, so its `restore` accepted a later site's backup, and three of
three brains then aborted. Its requests equal those of the 0.2.0 CLI.

- Refusing a client that states no version would have stopped every scheduled backup at the upgrade.
- **A prefix that older builds read as malformed records**, chosen. The backup succeeds, old builds refuse to
  restore it, and new ones restore it. It starts with version 3, because 0.2.0 must still restore version 2.

An interrupted backup left a `.partial` file that blocked the next. An unnamed file (`O_TMPFILE`) would leave
nothing, but NFS lacks it. The writer now locks the file, and takes over one that nobody has locked.

## A restore onto mixed versions

Only a leader raises the state's version, and the status compared members with that. So after a restore it
said "no answer from members" of a brain that ran. It now compares them with the store's version, which the
restore sets.

At first only the status did. The new test then failed now and then: a new replica still answered replicas of
0.2.0, so one of those could lead the restored site, without holding its tasks. Messages now pass the same comparison.

## The commit of a ledger version

Every message between brains advertises the highest version that its
sender supports. Once all members of a site have advertised a higher version within the same second,
its leader commits that version, and only then uses its commands. So a member that is down delays the
change until it returns or is replaced. Brains that only forward requests do not count.

A member may also be added before the leader has heard its version. That change waits, and `detail` names the brain.
