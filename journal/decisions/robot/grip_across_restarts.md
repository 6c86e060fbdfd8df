# The grip across a restart or a reset

**Problem.** The journal held a command only during a grip, and one measured width beside it. That width also encoded whether
the contact was permitted. Two rounds of added conditions each dropped items in new ways.

**Rule.** The journal holds each gripper's last command in every state, and a restart continues it.

- A grip outlasts its grasp until the command has opened to the item (`GripMonitor::has_grip`).
- Whether the fingers may tighten is a field of its own, and never affects the first command.
- `GripHistory` keeps the widths that detect an opening by hand. A measurement lowers them only during a closing, and a dropout never does.
- Wider fingers override the grip of an open attempt only if the record is known to be stale.

**Options for a stale record.** An item that expands while the runtime is down, and a release that a failed disk did not record,
give the same record and width. 0.3.0 assumed the first, and the previous fix the second.

| Option | Result |
|---|---|
| Open only after the journal has the opening | Not built: an arm with a failed disk could never place its item |
| A width threshold between the two | Not built: the tests need a grip at +20 mm and a release at +6 mm |
| A marker beside the journal | Not built: a read-only file system refuses it too |
| A marker in `/dev/shm`, from the start of a write until one succeeds | Chosen. A reboot or a new container loses it; see [the limit](../../open/limit_old_or_lost_journal.md) |

**Failed attempts.** Restoring the command of free fingers within 10% made it jump in the first tick: 147 of 3,000 fuzzer seeds failed.
Recording every wider measurement closed fingers that an operator had just opened (seed 2769).
So did keeping the widths of a record that lagged its closing (seed 553).

**Cost.** One journal write at each boot, and up to 50 a second while a gripper moves outside a grip too. Two system calls a write.
Fingers with a declared sensor that something else has closed fully reopen to the last command in a reset or a restart.
The grip record has new optional fields, and no new version.

**Tests.** `RestartFuzzTest` failed for all five sensors before the change, within 66 seeds. The first restart of
`GripTest.RestartClosesWiderFingersOnlyDuringTheAttempt` and `test_released_journal.py` have the inputs of 0.3.0 again.
