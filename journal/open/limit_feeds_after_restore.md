# Limits 1.9 and 2.12: the feeds after a restore

## 1.9: one task twice in the pick feed

A cursor says up to which position of the lost history its consumer has read. A pick is skipped if its old position is known.

**Fixed part.** An operator resolves a restored doubt as `picked`, and the arm reports the old position after the resume. That position was
stored only if its whole generation had been discarded. It now always is, so consumers that have not yet read the resolution skip it.
Test: `PurgedOutcomeTest.LateReportHidesAResolvedPickFromAConsumerThatHasReadIt`.

**The rest.** If the arm never got the acknowledgement, or has not reported, the position exists only in the lost log. Unless it is the cursor's own
pick, the ledger cannot tell whether the consumer has read it, and [marks it](../bugs/0.5.0/bug_restore_repeats_pick_in_feed.md). `sequence` counts the picks of
the current history, so it must repeat when that history has fewer; cursors do not.

## 2.12: events

An event that a consumer has read can describe state that [no longer exists](limit_restore.md). It cannot be recalled, and the ledger does not know
what it was. If the task makes the same transition again, that is a new event, whose omission would leave other consumers wrong. `ledger_restored`
marks the point in every consumer's feed.
