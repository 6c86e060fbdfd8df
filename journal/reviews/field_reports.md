# Fifteen failures reported for other systems, and the tests that exclude them here

The symptoms are as summarized in the project's research notes. `FieldReportTest` is in
`tests/robot/field_report_test.cpp`, and `test_` functions are under `tests/system/`.

| # | Source | Symptom | Tests |
|---|---|---|---|
| 1 | lerobot 1557 | Observations are filtered until the queue empties | `UnchangedObservationsAreNotFilteredUntilTheChunkRunsOut`, `ShedRobotWaitsForTheRetryTimeAndKeepsItsOwner` |
| 2 | lerobot 2561 | Raw cameras use 650 Mbit/s | `CompressedImagesCostLittleMoreThanTheirSize`, `OversizedObservationIsRefusedWithItsSize`. The openpi adapter still needs raw images. |
| 3 | lerobot 2458 | Negative latency from two hosts' clocks | `test_wall_clock_offsets_between_hosts_cost_no_chunk` |
| 4 | lerobot 2541 | A cold start inflates `d` | `SlowFirstCallsDoNotInflateTheDelayForGood`, `PassesTheWholeObservationAfterWarmingUpEveryBatchSize` |
| 5 | lerobot 4580 | A delay beyond the chunk makes the arm oscillate | `DelayFollowsTheTurnaroundUpToHalfTheHorizon`, `RefusesOneRobotAndKeepsServing`, `RelativeActionsAreAnchoredToTheObservation` |
| 6 | lerobot 3047 | Pickle on an open port runs code | `test_pickle_on_an_open_port_is_not_executed`, `UnauthenticPacketChangesNothing` |
| 7 | openpi 717 | One inference blocks every client | `test_failed_worker_does_not_stall_the_brain`, `test_dead_or_slow_openpi_server_becomes_a_failover` |
| 8 | Isaac-GR00T 272 | The arm steps back at each chunk | `ArmNeitherStepsBackNorPausesBetweenChunks`, `MotionDependsOnTimeAndNotOnTheDelay` |
| 9 | Isaac-GR00T 285 | Pauses and jerks between chunks | `ArmNeitherStepsBackNorPausesBetweenChunks`, `CommittedMotionEqualsTheCommandedMotion` |
| 10 | ros_controllers 493 | A stop becomes a 14.5 m/s command | `StopAfterAVelocityJumpStaysWithinTheLimits`, `ArbitraryTargetsStayWithinEveryLimit` |
| 11 | zenoh 1876 | A blocked send stalls the router as nodes start together | `test_robots_that_start_together_stall_nobody` (virtual time, so it covers the protocol and not the sockets) |
| 12 | Fast-DDS 4111 | Dead after a Wi-Fi drop, with no log | `RoamsAndLongDropsNeedNoNewSession`, `test_arm_resumes_after_every_brain_was_silent` |
| 13 | Fast-DDS 3544 | Roams break discovery | `RoamsAndLongDropsNeedNoNewSession`, `OutageKeepsTheOwnerAndEndsWithinTheGraceTime` |
| 14 | rmf_ros2 224 | A restart loses tasks | `test_accepted_task_survives_a_restart_of_every_brain`, `test_outcome_is_reported_from_the_journal_after_a_restart` |
| 15 | vda-5050-lib.js 12 | An order for an absent vehicle can be neither resent nor cleared | `test_task_for_an_absent_robot_can_be_resent_and_cancelled` |
