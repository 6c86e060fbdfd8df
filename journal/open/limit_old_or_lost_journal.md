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
`RestartKnownIssueTest` shows the first row. Under 0.4.0, fuzzer seed 900005260 showed a closing by under 10%: its simulated fingers open at a power-off, and the
first command returns them by 3.4 mm, which gives a `position_jump_ratio` of 1.137.

Seed 7101229, with the retention and takeover stages forced on, shows the same in 0.5.0. The power-off comes 3.2 mm into a closing, and the simulator opens the empty
fingers to 80 mm. Each later boot measures 80 mm, within the sensor's error of the record, and repeats the journal's 76.8 mm. Following the measurement would release
an item of that width. The simulator does not count the step while the attempt is interrupted. It counts it at a second restart, 0.17 s later, when the attempt has been
settled and the record still has the grip: a ratio of 1.071. That excuse was not widened. Two ratios of 1.3 and 1.5 after a boot, from an intermediate build with
two radios, did not recur in 25 seeds of each of five kept scenarios, so their cause is not confirmed.

**A restart within the sensor's latency of an opening** measures a width below the journal's command, as after a closing that the journal has missed.
The runtime follows the measurement, because the wider command would drop that closing's item. The fingers return to a width that they have passed while opening.
Journaling the command's direction would separate most such restarts. It was not built: if the disk failed during an opening, a reboot
would then drop the item of any later closing, which is worse than a motion that grips nothing.
`LatencyKnownIssueTest.RestartDuringAnOpeningNarrowsTheCommandButGripsNothing` shows it.
