# Limits 1.13 and 3.9: doubts, and robots that wait for an operator

## 1.13: picks in doubt

Moving an item and recording it are two steps. A power cut between them, or a lost disk, leaves the same record as one before the first. Only
the cell shows the difference, so the task waits for an operator or for `settle_attempt`. A false `kFailed` or resolution is the same message as
a true one. Where a robot's record contradicts a resolution, the task gets an alarm.

## 3.9: robots that stop

- **A higher pick count.** The ledger [has lost confirmed picks](limit_old_disks.md), and its queued tasks may have run. Any work can repeat one.
- **Fenced by a clone.** Two processes hold one key, and nothing shows which is the arm. If the fenced one booted again by itself, each would
  fence the other for ever.
- **A newer SDK with older brains.** Released brains cannot change, which is why they are upgraded first.
