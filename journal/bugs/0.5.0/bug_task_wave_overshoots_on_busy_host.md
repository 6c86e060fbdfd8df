# A wave of tasks exceeded a brain's capacity on a busy host

The case `task_wave_exceeds_capacity` failed once in CI, at e4555bed: 15 arms had a task after 3 s, although 9 fit, and 6 attempts were taken back.
The brain's `capacity_hz` was 181 before the wave; in the passing runs it was 162 to 171. The case passed in the two earlier runs of CI, and in 8 of 8 repetitions.

**Cause.** In virtual time, with 5% jitter and stalls of 15 ms, 3 of 60 seeds overshoot. The first guess, a late measurement of large batches, was wrong: the reported capacity was right.
The wave's first large batches look like a slowdown, so the brain evicts robots and stops counting them, although they have no standby. It also drops a robot
that awaits its chunk for long. The load report then had 4 or 5 robots with a task in place of 8 or 10, and the leader filled those slots.

**Fix.** An absent robot keeps its slot for a horizon after its newest request. None of the 60 seeds overshoots. Covering only evictions left one.

**Test:** `CoverageTest.SilentRobotKeepsItsTaskSlotForAHorizon`.
