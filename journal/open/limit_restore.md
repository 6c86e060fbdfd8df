# Limits 1.3 to 1.7 and 3.10: what a recovery cannot know

## 1.3: confirmed state is dropped

The three commands run because the later state is lost or discarded. Robots hold attempts, and the records hold resolutions, enrollments,
revocations and purges; those return. A submission, cancellation, retry, priority or audit entry exists only in the lost log and at its client.
Copying them to the records would be a second log on the same lost hosts. The hold lets clients repeat them before any task runs.

## 1.4: `--accept-unreported`

For a queued task and an arm without a complete journal, "the arm has picked it" and "it has not" leave the same state everywhere. Running the
task can repeat a pick, and not running it loses an accepted task. So the site waits until an operator names the arm.

## 1.5: an old journal or a clone. 1.6: a robot that no record names

**Fixed part.** Other arms' reports carry feed sequences of the lost ledger. If the highest exceeds the picks and doubts that the site now has, a
pick is unreported. `ledger resume` is then refused with the number, until the missing arm reports or an operator names one. Before, the item moved
twice without any acceptance. Tests: the case `old_journal_passes_as_complete`, and `AssignmentHoldTest.PositionOfAnotherRobotsPickRevealsAnIncompleteReport`.
It costs one field of the hold. It is a lower bound: a doubt can hide a missing pick.

**The rest.** If no other arm picked later, the surviving state and all journals equal those of a run in which the arm did nothing, or was never
enrolled. Likewise, without records, robots or a right clock, nothing holds the lost generation's number.

## 1.7: the old quorum runs out of reach

A quorum that is cut off and one that is destroyed send the same messages: none. The command must work in the second case, so it works in the
first. At contact, one of two conflicting logs must yield. Its store is kept.

## 3.10: long waits

Ledger versions 1 and 2 stored no bound of a permit, whose limit was an hour. A shorter wait can requeue a task whose permit is valid. The wait for
`ledger resume` is 1.3 and 1.4. A replica of an earlier release cannot apply a hold, so a leader with it would run tasks without one.
