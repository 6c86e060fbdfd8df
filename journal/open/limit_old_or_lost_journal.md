# Limit: a restart with an old or a lost journal

**Fixed part.** A failed or incomplete write, and a damaged journal, [mark the record as stale](../decisions/robot/grip_across_restarts.md).

**Why the rest cannot be fixed.** The first command depends only on the journal and the first measurement. It cannot wait for the
ledger, which may be unreachable. Each row has equal inputs and needs opposite commands.

| Inputs | The fingers must close | They must not |
|---|---|---|
| No journal, 40 mm | They hold a 40 mm item | They are half open |
| An open attempt with a grip at 40 mm, measured at 40 mm | The journal is current | It is an old copy, and they are half open |

The runtime follows the journal where the width agrees with it, and [never closes fingers that are wider](../bugs/0.5.0/bug_restart_closes_wider_fingers.md). Likewise, a wrong width in the very first
measurement, other than a declared sensor's 0, equals that of fingers that were moved by hand.
`RestartKnownIssueTest` shows the first row.

**A restart in the first millimetres of a closing** finds a command of 76 mm and a width of 80 mm, whether the fingers hold an item of that width or were opened again.
The runtime repeats the command, because following the measurement would release the item. The attempt is then interrupted, and the simulator does not count that step.
Seed 7101229 repeated it at a second restart, after the attempt had ended, with a ratio of 1.071. That cause is [fixed](../bugs/0.5.0/bug_journal_keeps_width_of_absent_item.md).
Seeds 900005260 (under 0.4.0) and 7103218 had ratios of 1.14 and 1.17 from such a return too.
Two ratios of 1.3 and 1.5 after a boot, from an intermediate build with two radios, did not recur in 25 seeds of each of five kept scenarios, so their cause is not confirmed.

**A restart within the sensor's latency of an opening** measures a width below the journal's command, as after a closing that the journal has missed.
The runtime follows the measurement, because the wider command would drop that closing's item. The fingers return to a width that they have passed while opening.
Journaling the command's direction would separate most such restarts. It was not built: if the disk failed during an opening, a reboot
would then drop the item of any later closing, which is worse than a motion that grips nothing.
`LatencyKnownIssueTest.RestartDuringAnOpeningNarrowsTheCommandButGripsNothing` shows it.
