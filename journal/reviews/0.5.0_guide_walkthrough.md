# Walkthrough of the rewritten guides

A reader who was new to the project followed the README and all 18 guides, starting from `0e0b667e`, with real processes.
The machine had 32 cores and a load average of 26 to 89 (median 56).

## The README's commands

Both ran in a fresh clone of `0e0b667e`, pinned to two cores. The Debian packages were already installed, and the compiler cache was warm, so the times omit most of the build.

| Command | Result | Time |
|---|---|---|
| `scripts/demo.sh` | PASS, 5 of 5 limits; 190 of 190 picks; 74 ppm avoidable fallback | 48 s |
| `scripts/test.sh` | 2,552 of 2,552 tests pass | 2,135 s, of which the tests took 2,039 s |

The demo announces its cameras, prints `brain 5 starts in cloud`, and reports 74% of active chunks from the edge. The three `curl` commands of `--keep-running` work.

## The main job from the packages

The four packages were unpacked outside the checkout. Their `limits/edge_cloud.toml` was cut to fit four cores, with the same faults and limits:
`north` with 200 arms and 3 brains of 4 workers, `south` with 100 arms and 3 brains of 2, and two regions of 2 to 5 brains of 3. A preemption takes 50% of a region.

| Run | Picks, physical and saved | Active avoidable fallback (limit 25 ppm) | Verdict |
|---|---|---|---|
| Real, `0e0b667e` | 6,735 | 34.6 | Error: a joining brain exited |
| Real, with the join fixed | 6,735 | 27.3 | 7 of 8 limits |
| Virtual, seeds 1, 2 and 3 | | 29.9, 23.0, 9.0 | 7, 8 and 8 of 8 limits |

No run violated a promise. Both real runs warned of late ticks. But seed 1 misses the limit in virtual time too, so the machine's load does not explain the miss.

## Product faults

| Fault | State |
|---|---|
| A brain that starts during its zone's WAN outage exits | [Fixed](../bugs/0.5.0/bug_joining_brain_exits_in_wan_outage.md) |
| A rollout to a command that cannot be executed never rolls back, and leaves the canary unready (3 of 3 runs) | Fixed in `5abf2160`. The same rollout now stops after 9 s, and names the cause |
| The stop reason of a failed warm-up was 400 bytes of stack frames, without the exception | Fixed, with a test |
| For a policy that exits while it loads, the stop reason has only the exit status | Open. The exception is in the brain's log |
| `brain list` shows an unready joined brain with the detail `joined`, and no cause | Open |
| `task resolve-file` fails on the empty list that `task list` writes without doubts | Kept. The message is clear |

## What ran

| Guide | Beyond its example |
|---|---|
| Deployment, zones | Steps 1 to 5 and a cloud join on five network namespaces. `apt-get` installed the packages into an overlay root for each |
| Kubernetes | `scripts/test_kubernetes.sh`: 13 tests pass |
| Robot integration | The SDK preset, its installation, and an outside CMake project that picks |
| Picks, tasks | A sensor's declaration, `use_permit`, labels, a result, a resolved doubt, a retry and a priority change |
| Cameras | JPEG, video into a Python policy, and `camera_fleet` |
| Second radio | Two veth devices. A silent loss of the first for 3.5 s cost no fallback tick, and the arm returned |
| Policies, outputs, caches, pools | The NumPy network of `examples/learned_policy`, with outputs and a state |
| Rollouts | Unknown and invalid names, wrong stages, truncated weights, an oversized state, and a manual rollback |
| Recording | Replay (0 of 21 chunks differ; 21 with another policy), and both LeRobot formats |

Nine invalid chunks each gave a log line with the cause: 22 outputs, 1,000 values, a name with a space, NaN, text, a state of 20,000 bytes, an array as state, 270 waypoints and 5 columns.
An oversized cache, too small a `worker_mib` and a mistyped pool also gave clear errors.

Variants of sample files, as spreadsheets and editors save them, caused no crash and no misread. Each refusal named its cause.

| Sample | Variants | Same result | Refused | Other result |
|---|---|---|---|---|
| Task CSV | 63 | 35 | 16 | 10 by a changed value, 1 by the checking script's locale, and `payload.BIN`, which keeps its case |
| `fleetbrain.toml` | 29 | 13 | 16 | 0 |
| Scenario | 29 | 21 | 8 | 0 |

## Changes to the guides

- The worker cache example failed after the policy example, because `/tmp/learned` remained. The guides now say what to remove, and wait for their brains to exit.
- The picks example waits without end if `control_loop` has already picked `t1`.
- The zone guide did not say that `cluster.key` goes into `secrets/`. Its example printed an error before the brain was up.
- Pasting the policy guide's `[policy]` table defined it twice. The openpi example also needs `[[policy.joints]]`.
- `[policy.versions.v2.1]` is an unknown key unless the name is quoted.
- Nothing named the log event of an invalid output, the 429 of an early requeue, or `--isolate-policy` without systemd.

## Not run

- `pip install`, because the machine cannot reach PyPI.
- `ssh`, `scp`, `sudo` and systemd, for which shell functions and direct commands stood in. The `rsync` upload and the container image.
- Real openpi, GR00T and PhyAI servers, and the `aarch64` preset.
