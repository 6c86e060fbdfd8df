# Regression scenarios that still detect their faults

## Problem

The 90 scenarios were fuzzer seeds saved whole, with up to 37 faults each. A history changes with any change of the
code, so it was unknown whether they still reached their faults.

## Method

Building the parent of each fix would take about 30 builds, and would say nothing about the present code. Two builds
were used instead:

- **Reverted fixes.** The code before the brain set the start time, with 30 fixes that an environment variable turned
  off one at a time. Each scenario ran on its own seed and on up to 150 others.
- **The old code.** Commit 2012cc1, also without 3b6bae3, for the fixes that have no single switch and for scenarios
  that passed the first test. Up to 51 seeds each. A failure there can have another cause than the named one.

A failure counted only if the same scenario and seed passed with all fixes. Faults, and then settings, were removed
greedily while the same kind of failure remained: on two of three seeds if it was frequent, and otherwise on one.

## Result

Of the 50 pairs of a scenario and its reverted fix, 7 failed on the saved seed.

| Scenarios | Result | Action |
|---|---|---|
| 17 | Fail with their own fix reverted | Minimized |
| 46 | Fail on the old code | Minimized |
| 14 | Fail on no seed | Deleted |
| 13 | No valid test: the old code cannot parse them or lacks the bug, or the fix was not isolated | Kept whole |

The minimized ones went from 919 faults to 300. Fewer faults often made the failure more frequent: 27 of them fail on at
least half of 20 seeds. The others depend on their seed, and will lose their effect as the code changes, so each cause
still needs a unit test.

Deleted, with the number of seeds that passed without the fix:

| Seeds | Scenarios |
|---|---|
| 151 with the fix reverted | `delayed_message_after_restore`, `disk_of_an_earlier_generation`, `forced_recovery_of_old_members_7105118`, `new_voter_without_disk`, `resolution_in_flight_7103956`, `restart_after_forced_recovery`, `restart_during_release_2350`, `sole_voter_restarts_while_adding` |
| The same, and 51 on the old code | `overtaken_heartbeats_55646`, `overtaken_sync_reply_43048`, `simulator_error_103765` |
| 51 on the old code | `grasp_after_permit_6806`, `simulator_error_5202`, `slowed_owner_225568` |

Minimizing also gave diagnoses: 997 and 3081 need stalled disks and no loss between brains, and most
`undiagnosed_slow_recovery` files reduce to one fault.
