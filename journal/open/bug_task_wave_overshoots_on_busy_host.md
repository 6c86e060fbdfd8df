# A wave of tasks exceeded a brain's capacity on a busy host

The case `task_wave_exceeds_capacity` failed once in CI, at e4555bed: 15 arms had a task after 3 s, although 9 fit, and 6 attempts were taken back.
The brain's `capacity_hz` was 181 before the wave; in the passing runs it was 162 to 171. The case passed in the two earlier runs of CI, and in 8 of 8 repetitions.

The cause is not traced. Batches of even size are new, and could delay the measurement of large batches, on which the limit of a wave relies.
