# Fuzzer failures that are not fixed

## Seeds 1 to 3,000

One fails in release 0.4.0. A seed's history changes with the code, so a seed that passes shows no fix. Shortly before the last
changes to the scheduler, 39 of 12,000 fresh seeds failed, all by P4, P5 or P8.

| Seed | State | What the history shows |
|---|---|---|
| 2938 | P4: 2,015 ms. Its scenario failed 40 of 200 reruns, and 42 on 0.3.0 | A robot boots with an empty journal, on a round trip of 320 ms, while two of three brains are partitioned. Its grants take 1.4 s, its first request 0.3 s more, and the chunk 0.4 s |
| 1802, 1856 | P8: one batch too many; they pass only by their timing | A slow input fails twice on a brain that has just restarted, and once on its next owner. That brain restarts too, and runs it twice more |
| 1986, 2554 | P4; they pass, although no change was aimed at the forced ledger's grants | The first request after a forced recovery goes to a brain that is still down, and the next follows about 2 s later |

Rules that should fix them; none was tried on this code:

- **2938:** a boot on a long route needs fewer round trips, and tries the next brain without waiting for a silent one.
- **1802, 1856:** the robot counts its input's failures across owners and their restarts, and names the one process that may run a trial.
- **1986, 2554:** a new generation grants only brains that have reported to it.

Seeds 245, 1249, 1454, 1873 and 2625 fail on 0.3.0 and pass now. No change was aimed at them, so their causes count as open.

## Other bugs that commit 1cf4112 records

That commit was never released. Its `journal/recovery_tail.md`, `fault_isolation.md` and `fuzzing.md` have the traces, the fixes
and further causes, and its `tests/sim/virtual/regressions/` has these scenarios. Each violates the promise on both 0.3.0 and
04370ff; they were not rerun later. The causes are as recorded there.

| Scenario | Violation on 04370ff | Cause |
|---|---|---|
| `zombie_reply_lowers_base_delay_500175205` | P4: 7.2 s | A former owner's chunk lowers the base delay, so every probe seems to meet a queue |
| `loss_after_boot_on_long_route_500006952` | P4: 3.0 s | A boot, a probe and a lost chunk take 300 ms each |
| `slow_first_batch_after_restart`, `stall_at_long_horizon` | P4: 2.6 s, 2.3 s | A stalled owner is detected late |
| `standby_reply_discarded_500069396` | P4: 2.5 s | The owner's report that it cannot serve discards the standby's replies |
| `hold_after_give_back_500001219` | P4: 2.5 s | The simulated arm stays active after it gives a task back; a bug of the simulator |
| `pause_taken_for_round_trip_500000560`, `pause_before_first_probe_reply_500279106` | P4: 2.1 s, 2.01 s | A pause of the robot inflates or voids a measured round trip |
| `start_delay_outlives_bad_wifi_500007499` | P4: 2.03 s | Round trips from bad Wi-Fi delay the first chunks after it |
| `idle_rate_surge_711201` | P5: 62 of 721 chunks are late | One access point's outage raises the idle rate, which overloads the other |
| `move_before_failure_is_known_609572`, `trial_on_two_owners_603163` | P8: one batch too many | The robot changes owner before its input's result is known |

One run of each passes on 04370ff:

| Seed or scenario | Cause |
|---|---|
| 400146065, `zone_starved_of_capacity_500197901` | A pinned task, or a zone's task, starves while other robots take each free slot of the brain. [Fixed](bug_labeled_task_starves_on_full_brain.md) within a site |
| `one_task_at_a_time` | A brain that has run only batches of one admits one task at a time |
| `clock_mapping_step` | Each expiry of the clock mapping's samples makes chunks late |
| `pacing_outlives_bad_wifi_2625`, `scene_change_of_a_shed_robot`, `request_gap_delays_failover` | Link control's gaps outlast a fault, or delay a failover |
| `replayed_replies_of_a_failed_owner`, `reference_probes_of_slow_rounds` | Replayed replies, or probes of dead brains, delay a failover |

## Scenarios

Since the changes to the scheduler and to fault isolation, `grey_failures` misses its limit on seed 2, and `jittery_accelerator_working` misses
by more on seed 4 (960 ppm, from 724). The latter is [traced with the other misses of the scheduler](open_scheduler_scenario_misses.md). `long_wan_crash` is marginal on seed 2: it took 1,318 and 1,325 ms against 1,300 on earlier commits.
