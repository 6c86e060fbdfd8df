# Capacity scenarios with real processes

Do the capacity scenarios meet their limits with real processes? Commit `1ce2d71` ran 18 scenarios and
the release, `e194939`, ran four, each with seeds 1 to 3. Every run is listed; none was repeated.

At `1ce2d71` no run violated a promise. 40 of 54 runs met every limit, and 11 of 18 scenarios did on
every seed.

## Method

Both commits were built with `scripts/build.sh` on a 32-vCPU AMD EPYC guest that ran nothing else. Its
host has other tenants. For each seed the release ran first, then `1ce2d71`:

```sh
build/release/bin/fleetsim run FILE --seed N --output DIR
```

The scenarios of a group ran concurrently, started 1 s apart, each on its own random loopback address.
They shared the CPUs and one disk. The release ran the capacity files without the limits that it does
not know: those on active arms and on task wait. Cores are CPU time over wall time, rounded for each
scenario and summed. Steal time is from `/proc/stat`. Lists are by seed.

| Commit | Group | Mean cores | Steal time, CPU-seconds |
|---|---|---|---|
| `1ce2d71` | `peak_500` | 10, 9, 10 | 11, 0, 0 |
| `1ce2d71` | `dense_fleet`, `saturated_access_point`, `mixed_brains`, `slow_call`, `one_accelerator_10` | 7, 7, 8 | 1, 0, 1 |
| `1ce2d71` | `overload_600`, `camera`, `scene_changes`, `long_wan_crash` | 13, 11, 11 | **253**, 1, 1 |
| `1ce2d71` | `camera_300`, `overload_300`, `lossy_link`, `one_accelerator_48` | 8, 7, 7 | 18, 0, 0 |
| `1ce2d71` | `vla_fleet`, `wide_batch`, `access_point_recovery`, `raw_frames` | 13, 12, 11 | 24, 1, 0 |
| `e194939` | `peak_500` | 8, 8, 7 | 3, 10, 0 |
| `e194939` | `dense_fleet`, `saturated_access_point`, `camera` | 17, 14, 16 | **110**, 1, 9 |

## Results at `1ce2d71`

Every violation count is 0. Active ppm is `active_avoidable_fallback_ppm`. Plan age covers idle arms too.
The `one_accelerator` scenarios have no active arm. Above 1,000 ppm of late ticks `fleetsim` warns that
the host was overloaded.

| Scenario | Exit | Avoidable ppm | Total ppm | Active ppm | Active rate, Hz | Fleet rate, Hz | Plan age p99, ms | Late ticks, ppm |
|---|---|---|---|---|---|---|---|---|
| `peak_500` | 0, 0, 0 | 1.0, 0.4, 0.1 | 912, 895, 931 | 1.8, 1.1, 0 | 9.79, 9.79, 9.79 | 9.95, 9.95, 9.95 | 193, 193, 194 | 12, 0, 0 |
| `overload_300` | 0, 0, 0 | 261, 334, 324 | 1181, 1280, 1327 | 15.7, 11.6, 15.8 | 7.43, 7.27, 7.39 | 3.16, 3.17, 3.17 | 683, 685, 687 | 13, 0, 0 |
| `camera` | **1**, 0, 0 | 12.8, 10.6, 4.1 | 6388, 6492, 6673 | 0, 0, 12.9 | 9.75, 9.77, 9.77 | 9.32, 9.65, 9.58 | 327, 310, 322 | 7842, 9, 0 |
| `access_point_recovery` | 0, **1**, 0 | 543, 1149, 637 | 14160, 15240, 14270 | 131, 58, 5.3 | 9.76, 9.67, 9.80 | 9.02, 8.69, 8.98 | 445, 515, 434 | 0, 0, 0 |
| `camera_300` | 0, **1**, **1** | 2570, 2449, 2511 | 46845, 46755, 46918 | 446, 603, 813 | 9.79, 9.76, 9.77 | 3.72, 3.77, 3.74 | 798, 795, 794 | 114, 0, 0 |
| `dense_fleet` | 0, 0, 0 | 51.7, 66.8, 57.9 | 916, 956, 950 | 7.7, 0.7, 0.1 | 9.77, 9.76, 9.75 | 4.31, 4.31, 4.31 | 612, 623, 611 | 0, 0, 0 |
| `long_wan_crash` | 0, 0, 0 | 4029, 4038, 3898 | 5914, 6716, 6894 | 3872, 4250, 4595 | 9.70, 9.73, 9.74 | 9.80, 9.85, 9.84 | 564, 508, 515 | 47883, 0, 0 |
| `lossy_link` | 0, 0, 0 | 258, 398, 290 | 1942, 2569, 2139 | 265, 293, 389 | 9.31, 9.31, 9.34 | 9.39, 9.39, 9.43 | 353, 354, 350 | 0, 0, 0 |
| `mixed_brains` | **1**, **1**, **1** | 4028, 5336, 5998 | 7115, 9357, 10506 | 4073, 6813, 8014 | 4.59, 4.56, 4.57 | 4.52, 4.57, 4.62 | 876, 889, 873 | 0, 0, 0 |
| `one_accelerator_10` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | - | - | 5.50, 5.50, 5.50 | 276, 276, 276 | 0, 0, 0 |
| `one_accelerator_48` | **1**, 0, 0 | 1948, 0, 0 | 1948, 0, 0 | - | - | 1.15, 1.14, 1.14 | 972, 971, 970 | 104, 0, 0 |
| `overload_600` | 0, 0, 0 | 597493, 593717, 585022 | 599240, 595411, 586848 | 70.8, 25.5, 16.8 | 4.99, 5.02, 5.01 | 1.56, 1.59, 1.59 | 702, 684, 689 | 29888, 0, 2 |
| `raw_frames` | 0, 0, 0 | 0, 0, 0 | 1034, 1575, 1634 | 0, 0, 0 | 9.76, 9.79, 9.91 | 9.93, 9.91, 9.95 | 278, 275, 271 | 19, 0, 0 |
| `saturated_access_point` | 0, 0, 0 | 0, 15.5, 11.8 | 889, 1371, 1716 | 0, 15.6, 12.0 | 4.85, 4.86, 4.86 | 4.85, 4.85, 4.86 | 431, 439, 426 | 27, 18, 0 |
| `scene_changes` | 0, 0, 0 | 1197, 685, 1237 | 125595, 126003, 129883 | 385, 100, 427 | 2.71, 2.72, 2.72 | 1.98, 1.95, 1.96 | 971, 971, 971 | 16899, 84, 0 |
| `slow_call` | **1**, **1**, **1** | 2025, 2759, 2757 | 3618, 5138, 5203 | 2036, 2649, 2773 | 5.55, 5.51, 5.57 | 5.55, 5.51, 5.57 | 795, 795, 795 | 0, 0, 0 |
| `vla_fleet` | 0, 0, 0 | 114, 103, 134 | 1689, 1712, 1894 | 12.1, 13.3, 48.8 | 4.81, 4.80, 4.80 | 2.57, 2.58, 2.57 | 739, 739, 739 | 0, 4, 2 |
| `wide_batch` | **1**, **1**, **1** | 0.2, 0.2, 0 | 1027, 1119, 1186 | 0, 0.7, 0 | 9.95, 9.95, 9.94 | 9.93, 9.94, 9.94 | 256, 258, 255 | 32, 0, 7 |

### Missed limits

| Scenario | Key | Limit | Values that missed it |
|---|---|---|---|
| `mixed_brains` | `avoidable_fallback_ppm` | At most 300 | 4028, 5336, 5998 |
| `wide_batch` | `plan_age_p99_ms` | At most 235 | 256.4, 257.8, 254.7 |
| `slow_call` | `picks_saved` | At least 400 | 393 (seed 1) |
| `slow_call` | `avoidable_fallback_ppm` | At most 2500 | 2759, 2757 (seeds 2 and 3) |
| `camera_300` | `active_plan_age_p99_ms` | At most 350 | 351.5, 357.4 (seeds 2 and 3) |
| `access_point_recovery` | `avoidable_fallback_ppm` | At most 1000 | 1149 (seed 2) |
| `one_accelerator_48` | `fallback_ppm` | At most 0 | 1948 (seed 1) |
| `camera` | `chunk_rate_hz` | At least 9.5 | 9.316 (seed 1) |

The last two coincided with 18 and 253 CPU-seconds of steal time. Every other limit was missed in at
least one run with at most 1 s of it, so steal time does not explain them. No cause was diagnosed.

## Results of the release

Its reports have no keys for active arms.

| Scenario | Exit | Violations | Avoidable ppm | Total ppm | Fleet rate, Hz | Plan age p99, ms | Late ticks, ppm |
|---|---|---|---|---|---|---|---|
| `peak_500` | 0, 0, 0 | 0, 0, 0 | 1.0, 0.5, 0.2 | 907, 909, 945 | 9.84, 9.84, 9.83 | 214, 214, 216 | 24, 1, 0 |
| `camera` | 0, 0, 0 | 0, 0, 0 | 0.3, 7.8, 0.9 | 6345, 6469, 6630 | 9.90, 9.89, 9.90 | 276, 273, 273 | 689, 2, 0 |
| `dense_fleet` | **1**, **1**, **1** | 0, 0, 0 | 48572, 41191, 46143 | 49551, 42187, 47139 | 4.68, 4.71, 4.69 | 421, 425, 423 | 264, 9, 5 |
| `saturated_access_point` | **3**, **3**, **3** | 35, 41, 30 | 704580, 707995, 717820 | 706135, 710369, 720650 | 0.84, 0.82, 0.77 | 993, 993, 993 | 6262, 0, 0 |

`dense_fleet` missed its limits on avoidable fallback and on `worst_robot_avoidable_ms` (39750, 40000,
40000). `saturated_access_point` missed those on avoidable fallback, fleet rate, plan age, owner changes
(17.43, 18.13, 18.29) and saved picks (304, 300, 289). Its first violations were of P5, P4 and P4, in the
warm-up; the others were not kept.

## Brain CPU per chunk

| Scenario | Release, us | `1ce2d71`, us |
|---|---|---|
| `peak_500` | 92, 87, 82 | 93, 89, 92 |
| `camera` | 875, 801, 885 | 525, 384, 400 |
| `raw_frames` | Not run | 818, 723, 712 |

## Comparison

Only `peak_500` ran alone; the other scenarios were grouped differently for the two commits.

- `peak_500`: plan age is 21 ms lower. Brain CPU per chunk did not improve: the median is 92 us against 87.
- `dense_fleet`: median avoidable fallback falls from 46143 to 58 ppm. Plan age over all arms rises
  from 423 to 612 ms.
- `saturated_access_point`: median avoidable fallback falls from 707995 to 12 ppm, with no violation.
- `camera`: brain CPU per chunk is halved, but the fleet rate, plan age and avoidable fallback are worse
  on every seed.
