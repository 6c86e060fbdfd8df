# Journal

What was tried, with its numbers, including failures and wrong guesses. [`docs/`](../docs) describes the product.

| Directory | Content |
|---|---|
| `decisions/AREA/` | One file for each design decision; the index is below |
| [`measurements/`](measurements) | Runs at full size, and where their time went |
| [`reviews/`](reviews) | Reviews of code, checks, guides and promises |
| [`bugs/RELEASE/`](bugs) | The cause and the fix of each bug, by the release that fixed it |
| [`open/`](open) | Known faults and limits |

## Brain

- [When the brain reads its socket](decisions/brain/brain_wakeups.md)
- [Scheduling by demand, and aligning requests to batches](decisions/brain/demand_scheduling.md)
- [Even batches, even phases and shorter margins](decisions/brain/even_batches.md)
- [Leaving a slowed brain](decisions/brain/eviction.md)
- [Isolating a robot whose input makes the policy fail](decisions/brain/fault_isolation.md)
- [Full batches at a distance, and fresher plans](decisions/brain/fresh_plans.md)
- [Held idle arms](decisions/brain/idle_hold.md)
- [Explicit states for inputs, batches and workers](decisions/brain/input_states.md)
- [Results that cross a change of owner](decisions/brain/results_across_owners.md)
- [How many late chunks violate P5](decisions/brain/late_chunk_limit.md)
- [Lost chunks, and the regressions of the late start](decisions/brain/lost_chunks.md)
- [Overload by small packets](decisions/brain/packet_overload.md)
- [The packet path: MTU, speed and its limit](decisions/brain/packet_path.md)
- [One receive path in shards, and its overload](decisions/brain/receive_shards.md)
- [A surge at the limit of packets or decoding](decisions/brain/surge_admission.md)
- [Scheduling and failover: what each mechanism gains](decisions/brain/scheduling.md)
- [Timing margins: the last misses of the late start](decisions/brain/timing_margins.md)
- [Porting the brain's timing rules from commit 1cf4112a](decisions/brain/timing_port.md)
- [Scheduling: the exact rules](decisions/brain/scheduling_rules.md)
- [Less work in the serial core](decisions/brain/serial_core.md)

## Ledger

- [One rule for restores](decisions/ledger/assignment_hold.md)
- [Two histories: suspend, and let an operator choose](decisions/ledger/choice_of_history.md)
- [The consensus core](decisions/ledger/consensus_core.md)
- [Permits and picks that a leader cannot see](decisions/ledger/erased_picks.md)
- [One history through restores and forced recoveries](decisions/ledger/histories.md)
- [Ledger write throughput](decisions/ledger/ledger_throughput.md)
- [Old disks after a member change](decisions/ledger/old_disks_and_membership.md)
- [Permanent ids](decisions/ledger/permanent_ids.md)
- [Records in checksummed files](decisions/ledger/record_files.md)
- [The recovery rule](decisions/ledger/recovery_rule.md)
- [Replica storage, snapshots and routing](decisions/ledger/replica_storage.md)
- [Retention](decisions/ledger/retention.md)
- [The event feed, and retries of failed tasks](decisions/ledger/task_events.md)
- [The task ledger: what reaches the log, and what stays in memory](decisions/ledger/task_ledger.md)
- [Task retries and suspension](decisions/ledger/task_retries.md)

## Link

- [The contention model](decisions/link/contention_model.md)
- [Repairing fragment loss](decisions/link/fragment_repair.md)
- [Frames that fit the link](decisions/link/image_compression.md)
- [Telling jitter from congestion](decisions/link/jitter_and_congestion.md)
- [The brain sets the start time](decisions/link/late_start.md)
- [Link control](decisions/link/link_control.md)
- [Judging a path by its chunks](decisions/link/path_state.md)
- [One deadline for a robot without chunks](decisions/link/recovery_deadline.md)
- [Margin on P4](decisions/link/recovery_margin.md)
- [The tails of failovers, link returns and power-ons](decisions/link/recovery_tails.md)
- [The robot's start delay, failover and continuity](decisions/link/robot_session.md)
- [A second radio](decisions/link/second_radio.md)
- [A full cell of video](decisions/link/video_cell.md)
- [Which picture a frame refers to](decisions/link/video_references.md)
- [Failover: the exact rules](decisions/link/failover_rules.md)
- [Link control, fragments and interfaces: the exact rules](decisions/link/link_rules.md)
- [Slow recoveries, ranked by cause](decisions/link/recovery_causes.md)

## Operations

- [Chunk timings and task traces](decisions/operations/chunk_timings.md)
- [Isolating robots from API clients](decisions/operations/client_isolation.md)
- [What the dashboard knows after a leader change](decisions/operations/dashboard_state.md)
- [The HTTP client stays on Beast](decisions/operations/http_client.md)
- [Kubernetes](decisions/operations/kubernetes.md)
- [Layout, names and build time](decisions/operations/layout.md)
- [Deleting the code for old programs](decisions/operations/old_programs.md)
- [The audit log, host names and secret rotation](decisions/operations/operator_access.md)
- [Peer transport, timers and timestamps](decisions/operations/server_transport.md)
- [Pause, stuck attempts and takeover](decisions/operations/takeover.md)
- [Upgrades, and commands that reported a false success](decisions/operations/upgrades.md)

## Placement

- [The brains that a site desires](decisions/placement/autoscaling.md)
- [Telling an idle arm of a task](decisions/placement/idle_assignment.md)
- [Placement without a global master](decisions/placement/placement.md)
- [Pools](decisions/placement/pools.md)
- [Rollouts](decisions/placement/rollouts.md)
- [Placement by demand, and task assignment that levels load](decisions/placement/task_leveling.md)
- [Labels, groups and urgent tasks](decisions/placement/task_routing.md)
- [Zones](decisions/placement/zones.md)
- [Machines that stall, and slow leaders](decisions/placement/slow_machines.md)

## Policy

- [Decoding on arrival, and batches in shared memory](decisions/policy/decode_on_arrival.md)
- [The gap between two batches of a Python worker](decisions/policy/batch_gap.md)
- [Joining a model's actions to the committed motion](decisions/policy/openpi_join.md)
- [Policy adapters: Python workers and openpi](decisions/policy/policy_adapters.md)
- [Hiding secrets from a policy's process](decisions/policy/policy_isolation.md)
- [Policy outputs and state](decisions/policy/policy_outputs.md)
- [NumPy 2, wheels and cross builds](decisions/policy/python_packaging.md)
- [The video codec](decisions/policy/video_codec.md)
- [Worker caches and two-stage policies](decisions/policy/worker_caches.md)
- [openpi: sessions and versions](decisions/policy/openpi_sessions.md)
- [Policy workers: the exact rules](decisions/policy/policy_rules.md)

## Robot

- [The grip across a restart or a reset](decisions/robot/grip_across_restarts.md)
- [Motion supervision: an arm that does not follow, and a loop that is not punctual](decisions/robot/motion_supervision.md)
- [The permit gate, and arms with contact](decisions/robot/permit_gate.md)
- [Recording and replay](decisions/robot/recording.md)
- [Robot runtime: a tick that never waits, and a permit that cannot grasp twice](decisions/robot/robot_runtime.md)
- [The arm's motion under slow policies](decisions/robot/slow_policy_motion.md)
- [Grippers, motion and recording: the exact rules](decisions/robot/runtime_rules.md)

## Testing

- [The history and the checker](decisions/testing/checker.md)
- [A conventional design as the comparison](decisions/testing/conventional_design.md)
- [Whole-system fuzzing](decisions/testing/fuzzing.md)
- [Fuzzing the operator's procedures](decisions/testing/operator_fuzzing.md)
- [Planted bugs](decisions/testing/planted_bugs.md)
- [Real runs: one director, and what separate machines showed](decisions/testing/real_runs.md)
- [Regression scenarios that still detect their faults](decisions/testing/regression_scenarios.md)
- [Purges, reused ids and reinstatements in the fuzzer](decisions/testing/retention_fuzzing.md)
- [A short CI](decisions/testing/short_ci.md)
- [Simulated arms on a running cluster](decisions/testing/simulated_arms_on_a_cluster.md)
- [Virtual time](decisions/testing/virtual_time.md)
- [The workload sweep's limits, and CI's time](decisions/testing/workload_sweep.md)
- [Zones in the simulator](decisions/testing/zones.md)
