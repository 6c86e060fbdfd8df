# A restart closed the fingers on an item that the sensor had shown to be absent

- **Symptom:** `position_jump_ratio` of 1.15 to 1.68 in fuzzer seeds 9001481, 10009371, 10013284, 10047521, 10062840, 10069068 and 10083701. The first three were traced, and all pass with the fix.
  A power-off came 4 mm into a closing, so the journal had a command of 76 mm and an item of 80 mm. The next boot repeated the command, the fingers reached it, and the
  attempt ended. At a second restart the fingers were at 80 mm again, and closed to 76 mm in one tick, without a permit.
- **Cause:** a measurement lowered the item's width only while the command was closing. Fingers that reached an unchanged command left the old width in the journal.
  An item that slipped out had the same effect: fingers that were then opened to its 40 mm closed by 20 mm at a restart.
- **Fix:** fingers that rest at their command bound the item's width. [Wider fingers](bug_restart_closes_wider_fingers.md) then stay where they are.
- **Tests:** `MeasuredRestartWidthTest`, and `second_restart_repeats_closing_10009371.toml`, which failed on 7 of 12 seeds and now on none.

**Wrong guess.** This was filed as [a limit](../../open/limit_old_or_lost_journal.md), because the first restart cannot be decided. The second can: the runtime had measured the empty fingers.

| Option | Verdict |
|---|---|
| Move from the measured width to the recorded command within the joint's limits | Not built. On a drive that holds its command, as required, that is a jump of the same size, and it drops a held item |
| End the grip when a width sensor shows the fingers at their command | Not kept. It needs five conditions, and a restart would follow a sensor's offset |

Seed 10094813 passes too. Random schedules of eight restarts, clones or pauses of 100 robots gave 2 jumps in 57 runs before the fix, and none in 375 after it.
