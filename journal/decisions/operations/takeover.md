# Pause, stuck attempts and takeover

## Problem

A stuck arm showed as healthy, and a person could help it only by bypassing the lease, the limiter and the permit. Options marked "not built" were
rejected by argument.

## When an attempt is stuck

A fixed timeout fits one cell. The limit is three times the 90th percentile of the pool's last 200 picks, and at least 15 s. The samples are in the
leader's memory; the event is in the ledger, once for each attempt. A policy asks for help with an ordinary output, so no adapter needed a change.

## The operator's path

| Option | Result |
|---|---|
| The client speaks the robot protocol | It needs the cluster secret and a route to the robot. Not built |
| A brain owns the arm, with the operator as its policy | Every failover, drain and scheduler rule would need an exception, and the standby must not continue with the model. Not built |
| **The ledger holds an epoch that no brain has. Observations ride in syncs, and commands in their replies** | One rule fences the owner, the standby and an earlier operator. The arm stands still without a leader. Chosen |

A command has targets, and the robot plans the motion from its own predicted state. An operator's trajectory would have to continue a plan that is
a round trip old. The result is an ordinary chunk: it expires with its observation, and passes the validation, the limiter and the gripper's permit.
After a stop the targets are the rest position, so a late command for one joint does not resume another's motion.

Only a grant of a higher epoch ends a takeover on the robot. A reply that merely lacks the takeover could come from a restored ledger, so the robot's
next boot request states it. The statement comes from its journal, so it outlasts a reboot, and the operator sees the robot only once that write has ended. A failed write
does not block the operator, because an arm with a broken disk may be the one that needs help. A leader below ledger version 5 refuses such a boot, since it would drop the statement.

The `session` that tells two operators apart is kept out of the audit log and the robot's status.

## What the fuzzer found

- An operator's chunk has no policy state, so the policy starts again without one. That is kept, because the state describes a scene that the operator has changed.
- Seed 40 took an arm over while it opened its fingers in the bin, and steered away with the item between them. That is the operator's act, which no rule
  of the robot can forbid. The simulated operator now looks first.

A system test on a loaded host found that the operator's last chunk ran on after the release, into the next task. A release now ends it.

The fuzzer starts a takeover up to 3 s before a restore, a forced recovery or a reinstatement. A reset can bring back a takeover that has ended, so the simulated
operator then releases the robot again, and P4 counts from that release. The checker accepts the policy's return only if both copies can be lost: a reset, and a restart
with a journal that is lost, old or failing (seed 7100132 with both stages forced on).

A review narrowed three excuses to their causes:

| Excuse | At first | Now |
|---|---|---|
| The policy's return | Any restart, if `journal_failure_fraction` > 0 or a disk fault overlapped | The boot that follows a disk fault, or one before which no write has succeeded since the confirmation (`journal_loss`) |
| P4 until a late release | After any earlier reset | Not after a reset that ended before the takeover began |
| A replaced session's step gets no 409 | Any status, timeouts included, after any reset | 404 after a reset, and 200 after one that overlaps the takeover |

Each further late release still extends its excuse, because a robot's late report can state the takeover again.
