# Capacity, before release 0.5.0

This was the manual's page at commit b3d2116c. "Current" and "now" mean the commit that a section names, or an earlier one than that.
[The reference](../../docs/reference/capacity.md) has the current figures.

How many arms an accelerator, an access point and a cluster serve. [Scheduling](../../docs/design/scheduling.md), [placement](../../docs/design/placement.md)
and [link control](../../docs/design/link_control.md) explain the mechanisms, and [scenarios](../../docs/reference/scenarios.md) defines the keys.
`fleetsim size FILE` finds the numbers for your own workload.

The policy is a timed wait, and the arms and Wi-Fi are simulated. Fallback is in ticks per million (ppm). Figures use
[`idle = "run"`](../../docs/guides/idle_arms.md), unless they say otherwise or their scenario's name ends in `_hold`.

## Arms per accelerator

`benchmarks/compare_capacity.py accelerator LABEL=FLEETSIM...`, in virtual time on seeds 1 to 3: equal arms at rest, with pi0.5's batch times on
an H100, a 1 s horizon, and the default jitter, stalls and loss, without roaming. The batch times allow 52 arms.
**40 arms have no fallback, and 44 have 1-34 ppm.** Seeds 11 to 15 give up to 2.5 and 107 ppm. With 40 arms, release 0.2.0 has 8,300-12,400 ppm.
Moving arms need more margin: `jittery_accelerator_working` below has 40 of them.

The plot is in the git history, as `docs/images/arms_per_accelerator.svg` of commit b3d2116c.

## Brains for a day's picks

`fleetsim size scenarios/sizing/daily_fleet.toml` sizes 4,000 arms that make 900,000 picks a day, through two crashes
and a pause. These are the brains that they need with each setting for [idle arms](../../docs/guides/idle_arms.md), on seed 1. The searches
started from a `count` of 40 and 44 with `"run"`, and 8 and 12 with `"hold"`.

| `per_robot_hour` | `idle = "run"` | `idle = "hold"` |
|---|---|---|
| 9.375, the daily mean | 28 | 16 |
| 37.5, a peak hour | 32 | 15 |

With `"hold"` the faults set the size, not the accelerators: on 14 brains they exceed the limit on owner changes.

## Goodput of an access point

`benchmarks/compare_capacity.py link --values 50,100,150,200,300,400,600 --seeds 1`, in virtual time: a FIFO link of
300 Mbit/s and frames fixed at 64 KiB. Goodput is 83-99% from 150% to 600% load, and no run violates a promise. At 100% it is
79.8%, just below the target of 80%, because idle arms yield early.

The plot is in the git history, as `docs/images/link_goodput.svg` of commit b3d2116c.

## Scenarios with real processes

Seeds 11 to 13 at commit `c91b70d`, with brains and arms on [separate machines](../../docs/reference/real_runs.md): 44 for
`peak_500` and the dense fleets, 22 for the VLA fleets, and 2 for the others. They are 3-core virtual machines on shared
hosts, whose speed varies by up to a factor of 2. Their network is a user-space tunnel on the same cores, at MTU 1,500,
which adds about 3 ms to a round trip. The 6 of 138 with the most steal time were excluded beforehand.

No run was repeated, and **none violates a promise**. Ranges cover the seeds, and [the journal](separate_machines.md)
has each run. Rate and plan age are those of working arms, or of all arms where none works. Late ticks show how often the
arms' machines stalled.

| Scenario | Runs within the limits | Avoidable fallback | Total fallback | Rate, Hz | Plan age p99, ms | Late ticks, at most, ppm |
|---|---|---|---|---|---|---|
| `dense_fleet` | 3 of 3 | 33-36 | 578-597 | 9.94-9.95 | 203-206 | 1,882 |
| `dense_fleet_hold` | 3 of 3 | 55-62 | 440-473 | 9.94-9.95 | 198-208 | 885 |
| `vla_fleet` | 3 of 3 | 4.8-9.5 | 1,030-1,075 | 5.03 | 392-396 | 1,129 |
| `vla_fleet_hold` | 3 of 3 | 0.4-3.9 | 378-410 | 5.00-5.01 | 368-370 | 383 |
| `peak_500` | 3 of 3 | 0-0.9 | 745-753 | 9.95-9.96 | 198-201 | 3,103 |
| `aligned_guard_time` | 3 of 3 | 0 | 0 | 8.12-8.20 | 360-365 | 0 |
| `deferred_chunks` | 3 of 3 | 0-69 | 1,164-2,128 | 6.92-6.95 | 472-476 | 31 |
| `early_activation_request` | 3 of 3 | 0 | 0 | 2.41-2.43 | 693-700 | 16 |
| `jittery_accelerator_10` | 3 of 3 | 0 | 0 | 5.44-5.52 | 315-343 | 3,925 |
| `jittery_accelerator_44` | 3 of 3 | 0-55 | 0-55 | 1.28-1.29 | 927-930 | 102 |
| `jittery_accelerator_working` | **1 of 3** | 565-925 | 565-925 | 1.40-1.41 | 944-948 | 0 |
| `long_stalls` | 3 of 3 | 138-171 | 10,969-11,881 | 4.89-4.91 | 616-621 | 12 |
| `mixed_brains` | 3 of 3 | 25-131 | 2,101-3,170 | 4.87-4.91 | 615-657 | 0 |
| `one_jittery_link` | **2 of 3** | 208-1,082 | 208-1,082 | 1.56-1.57 | 838-841 | 0 |
| `slow_brain` | 3 of 3 | 0 | 0 | 3.95-3.96 | 507-521 | 0 |
| `slow_call` | **0 of 3** | 2,792-3,029 | 4,654-5,719 | 3.11 | 744 | 547 |
| `slow_jittery_policy` | 3 of 3 | 11,667-13,034 | 32,206-33,073 | 3.55-3.57 | 755-759 | 828 |
| `stalling_policy` | 3 of 3 | 0-4.0 | 433-687 | 9.70-9.72 | 305-311 | 1,044 |
| `contended_cameras` | **2 of 3** | 412-1,764 | 1,396-3,057 | 7.02-7.52 | 539-665 | 1,514 |
| `contended_cameras_hold` | 3 of 3 | 175-388 | 732-1,259 | 9.56-9.70 | 353-419 | 1,415 |
| `contended_interference` | 3 of 3 | 560-998 | 1,524-2,050 | 5.64-6.50 | 562-638 | 1,817 |
| `contended_reboot` | 3 of 3 | 1,190-1,488 | 87,008-87,548 | 9.71-9.72 | 499-530 | 11 |
| `contended_two_streams` | **2 of 3** | 6,174-6,490 | 92,926-93,392 | 8.69-9.49 | 566-657 | 100 |
| `contended_wave` | 3 of 3 | 432-2,918 | 1,338-4,162 | 4.93-5.05 | 569-601 | 0 |
| `power_on_burst` | 3 of 3 | 0 | 422-1,211 | 2.13-2.15 | 622-636 | 293 |
| `reboot_copies` | 3 of 3 | 0 | 251,179-252,717 | 5.23-5.26 | 329-358 | 133 |
| `small_requests_saturated` | 3 of 3 | 252-292 | 136,018-138,192 | 4.20-4.32 | 587-601 | 0 |

| Scenario | Missed limit |
|---|---|
| `slow_call` | 2,500 ppm avoidable, by 12-21%. A 305 ms batch leaves little of the horizon for a roaming gap |
| `jittery_accelerator_working` | 700 ppm. Virtual time has less than half as much fallback; the cause is not known |
| `one_jittery_link` | 1,000 ppm |
| `contended_cameras` | 1,000 ppm avoidable, and 300 for working arms (339) |
| `contended_two_streams` | 9 Hz, and frames of 16 kB (15.9) |

## 100,000 arms

`design_point_100k` has 40 sites on 960 brains. It loses the largest site's leader, ten access points and a rack. Each column is
one run of seed 1. The real one, at commit `9672a55`, used 130 such machines for brains and 120 for arms, with 4 cores each
and 8 for the director.

| | Separate machines | Virtual time | Limit |
|---|---|---|---|
| Violations | **15, of P5** | 0 | 0 |
| Avoidable fallback; of working arms | 70; 8.8 | 26; 1.7 | 200; 25 |
| Total fallback | 4,788 | 4,627 | |
| Rate of working arms | 9.94 Hz | 10.01 Hz | 9.5 Hz |
| Their plan age, p99 | 231 ms | 189 ms | 250 ms |
| Cold start | 3.0 s | 1.5 s | 5 s |
| Picks saved / physical | 139,404 / 139,404 | 139,522 / 139,522 | |
| Late ticks | 5,043 ppm | | |

Both runs meet the scenario's limits, but **the real one fails the check of [P5](../../docs/guarantees.md)**: in 15 windows of 5 s,
6-13% of a brain's chunks arrived late. All nine of those brains were on two machines, from which the hypervisor
withheld 91 and 38 CPU-seconds, against a median of 5. That is the likely cause, not a proven one.

## Scenarios in virtual time

`benchmarks/run_scenarios.py --virtual --seeds 11,12,13,14,15 FILE...` reproduces these at commit `c91b70d`. No run violates a
promise. [Link control](../../docs/design/link_control.md) has the scenarios that the link limits.

| Scenario | Runs within the limits | Avoidable fallback | Total fallback | Rate, Hz | Plan age p99, ms |
|---|---|---|---|---|---|
| `dense_fleet` | 5 of 5 | 24-30 | 527-568 | 9.96-9.97 | 197-199 |
| `dense_fleet_hold` | 5 of 5 | 33-58 | 334-378 | 9.96-9.97 | 194-198 |
| `vla_fleet` | 5 of 5 | 4.0-12 | 1,013-1,034 | 5.00-5.02 | 389-400 |
| `vla_fleet_hold` | 5 of 5 | 3.6-6.2 | 318-355 | 4.99-5.00 | 365-371 |
| `peak_500` | 5 of 5 | 0-0.4 | 672-709 | 10.00 | 191 |
| `aligned_guard_time` | 5 of 5 | 0 | 0 | 8.21-8.27 | 353-359 |
| `deferred_chunks` | 5 of 5 | 0-56 | 1,003-2,642 | 6.87-6.99 | 467-477 |
| `early_activation_request` | 5 of 5 | 0 | 0 | 2.36-2.39 | 692-697 |
| `jittery_accelerator_10` | 5 of 5 | 0 | 0 | 5.50-5.53 | 314-320 |
| `jittery_accelerator_44` | 5 of 5 | 0-107 | 0-107 | 1.29-1.30 | 915-919 |
| `jittery_accelerator_working` | 5 of 5 | 146-356 | 146-356 | 1.40-1.41 | 926-936 |
| `long_stalls` | 5 of 5 | 90-190 | 9,969-11,595 | 4.95-4.98 | 610-620 |
| `long_wan_crash` | **3 of 5** | 3,843-4,632 | 5,365-7,417 | 8.12-8.43 | 734-738 |
| `mixed_brains` | 5 of 5 | 0-101 | 1,808-3,214 | 4.91-4.97 | 582-647 |
| `one_accelerator_10` | 5 of 5 | 0 | 0 | 5.53-5.55 | 270-271 |
| `one_accelerator_48` | 5 of 5 | 0 | 0 | 1.19-1.20 | 954-955 |
| `one_jittery_link` | **3 of 5** | 51-1,182 | 51-1,182 | 1.58-1.59 | 824-831 |
| `overload_600` | 5 of 5 | 556,514-559,429 | 558,020-560,946 | 5.19-5.22 | 292-294 |
| `raw_frames` | 5 of 5 | 0 | 419-1,103 | 9.86-9.91 | 218-223 |
| `scene_changes` | 5 of 5 | 0 | 100,207-107,208 | 2.98-3.01 | 618-633 |
| `slow_brain` | 5 of 5 | 0-4.2 | 0-4.2 | 3.93-3.96 | 506-536 |
| `slow_call` | **2 of 5** | 1,752-3,330 | 4,217-6,016 | 3.13-3.15 | 735-737 |
| `slow_jittery_policy` | 5 of 5 | 9,783-12,297 | 27,697-32,576 | 3.56-3.62 | 750-757 |
| `stalling_policy` | 5 of 5 | 0-0.7 | 431-640 | 9.72-9.74 | 301-307 |
| `task_wave_hold` | 5 of 5 | 52-87 | 293-378 | 6.51-6.62 | 288-300 |
| `wide_batch` | 5 of 5 | 0-3.4 | 694-719 | 9.97 | 217 |

`slow_call` and `one_jittery_link` miss the same limits as with real processes. `long_wan_crash` recovers in 1,310 and 1,332 ms, against
a limit of 1,300. In `overload_600` the fallback is that of idle arms, which are sent local.

### Missed limits in CI

Outside `scenarios/limits/`, no scenario misses a limit on CI's seeds. These runs missed one on release 0.4.0:

| Scenario | Seeds | Figure | Release 0.4.0 | Now | Limit |
|---|---|---|---|---|---|
| `fleet` | 2-4 | Latency, p99 | 80.3-82.6 ms | 70.1-70.4 ms | 80 ms |
| `access_point_reboot` | 4 | Latency, p99 | 83.0 ms | 70.9 ms | 80 ms |
| `slow_call` | 2, 4 | Avoidable fallback | 2,692-3,112 | 1,629-2,056 | 2,500 |
| `camera_300` | 5 | Other arms' latency after an outage, p99 | 1.29 times | 1.11 times | 1.2 times |
| `long_wan_crash` | 5 | Longest recovery | 1,332 ms | Within the limit | 1,300 ms |
| `jittery_accelerator_working` | 4 | Total fallback | 830 | Within the limit | 700 |
| `contended_two_streams` | 2 | Rate of working arms | 8.73 Hz | 9.07 Hz | 9 Hz |
