# Permits and picks that a leader cannot see

## Permit durations

A leader derived the wait before a requeue from its own `permit_duration_s`. After a change from 60 to 5
and an election, two robots held valid permits for one task. The reverse change had a sibling: a repeated
reply carried the new, longer duration, while the wait had been computed from the old one. The duration is
now committed with `started`, and both the reply and the wait use that value.

Two kinds of attempt have no committed duration:

- **Started under ledger version 1.** If the robot is silent, the wait assumes the largest legal setting,
  which takes 72 minutes. The leader's own setting would leave the fault open during every upgrade. This
  wait uses the wall clock, or each election would restart it for a doubt that is a year old; the monotonic
  wait still applies. Two of 3,001 fuzz seeds met it, and their operator now resolves such a task as `failed`.
- **Erased by a restore.** The wait uses the largest of the backup's and the leader's durations. A value
  that was raised after the backup and lowered again before the restore is known to no ledger. The 72
  minutes were rejected here, because they would apply to every queued task after every restore.

## Picks that a restore erases

Resubmitting the day's tasks after a restore moved items twice. Only the robots still know those picks.

- **Which outcomes a robot reports.** Reporting all 25,000 retained ones is simplest, but 4,000 arms
  would cost the leader 10^8 lookups before the first assignment. Each saved outcome keeps the ledger's
  position instead, and the ledger names the position up to which it holds that generation.
- **Reports race with the resubmission.** The first robot to finish could be given a task that a slower
  one has picked. The first assignment of a generation therefore waits for all robots. Waiting without
  limit would let one switched-off robot stop the site, so a silent one is given 10 s.
- **The first version counted picks twice in the consumer.** A pick that is saved again is a new feed
  entry, and a consumer that follows the documented method had already stored the erased one. The robot now
  keeps each pick's cursor, and a consumer's cursor records how far it had read before the restore.
- **A newer backup after an older one** brought back picks that the consumer had read, and sent them
  again. The fuzzer found it in 1 of 20,000 seeds. A pick's own cursor is now compared too.
- **The record that marks an outcome as saved** first waited for the next outcome's write, to save a
  sync. A robot that restarted before a restore would then lack the cursor of its last pick, so the record
  is written at once. That costs the robot a second sync per pick.
