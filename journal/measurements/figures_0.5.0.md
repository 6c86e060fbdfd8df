# The figures of release 0.5.0, run by run

[The reference](../../docs/reference/performance.md) has the commands, and only the last runs. This file has the others too.

## Wall-clock figures

Four series ran on fresh 32-core EPYC guests, each with three runs of two commits in turn. No run was repeated or left out, and no result was wrong.
The hosts differed: compare a commit only with the one that it alternated with. `4e961f57` changes the robot's link rules and the planning of leases after `aa7ebe1b`, and not the brain's data path.

| Series 1 | b3d2116c | 0.4.0 |
|---|---|---|
| Model busy, %: 224, 20 ms; 640, 80 ms | 96.2, 96.0, 95.0; 98.7, 98.8, 98.7 | 64.6, 62.5, 63.7; 63.1, 60.0, 63.6 |
| Requests a second at 5 ms: 224; 640 | 7,727, 7,680, 8,147; 1,830, 1,913, 1,957 | 3,865, 3,220, 3,741; 1,112, 1,097, 1,126 |
| Goodput, 640, 200 + 400 arms, % | 91, 94, 98 | 99, 96, 101 |
| Thousand chunks a second, 17,000 arms | 149, 147, 144 | 16, 10, 11 |
| Goodput, 16,000 + 32,000 arms, % | 92, 80, 83 | Collapsed before the surge |
| Goodput on one core, % | 103, 95, 107 | 71, 69, 76 |
| Paced tick, us: p50; p99.9 | 4.2, 4.8, 2.4; 22, 30, 7.3 | 2.2, 2.8, 3.0; 5.4, 7.6, 7.3 |
| Thousand writes a second; etcd's | 58, 58, 62; 30, 25, 32 | 66, 44, 68; 35, 17, 35 |
| 20,000 arms: ledger thread, %; save at p99, ms | 97, 94, 91; 92, 67, 43 | 87, 95, 90; 41, 45, 42 |

| Series 2 | b3d2116c | bf4cfda |
|---|---|---|
| CPU time a chunk, 27 arms, us | 67, 90, 97 | 54, 54, 63 |
| Tick back to back, p50, us | 0.39, 0.65, 0.39 | 0.17, 0.16, 0.22 |
| Thousand writes a second; etcd's | 68, 45, 58; 34, 20, 29 | 23, 23, 20; 35, 34, 18 |
| Pause after SIGKILL; SIGSTOP, ms | 11, 15, 10; 182, 159, 159 | 10, 10, 13; 272, 282, 332 |
| JPEG's bytes / video's | 3.80, 3.84, 4.03 | |

| Series 3 | aa7ebe1b | 0.4.0 |
|---|---|---|
| Model busy, %: 224, 20 ms; 640, 80 ms | 96.4, 96.1, 94.4; 98.8, 98.7, 98.2 | 63.6, 66.7, 64.4; 62.6, 64.4, 64.1 |
| Requests a second at 5 ms: 224; 640 | 8,425, 7,616, 7,120; 1,966, 1,915, 1,788 | 3,858, 4,039, 3,906; 1,089, 1,147, 1,153 |
| Thousand chunks a second, 24,000 arms | 214, 210, 218 | 12, 10, 12 |
| 24,000 + 48,000 arms: goodput, %; recovery, s | 81, 88, 86; over 2.4, 0, over 2.4 | |
| One core: goodput, %; recovery, s | 106, 110, 97; 0, 0, 1.5 | 58, 86, 66; 2.2, 1.9, over 2.4 |
| CPU time a chunk, 27 arms, us | 64, 73, 77 | 56, 68, 63 |
| Paced tick, us: p50; p99.9 | 3.2, 2.5, 4.5; 7.6, 6.8, 9.0 | 2.5, 3.2, 2.6; 5.0, 6.9, 6.7 |
| Thousand writes a second; etcd's | 65, 67, 58; 35, 34, 21 | 71, 66, 69; 36, 33, 35 |
| Time that the cores waited for the host, s | 1, 2, 63 | 0, 3, 1 |

| Series 4 | 4e961f57 | 0.4.0 |
|---|---|---|
| Paced tick, us: p50; p99.9 | 3.8, 3.5, 2.5; 7.9, 84, 5.8 | 4.0, 3.4, 3.1; 11, 8.0, 8.9 |
| The same with recording | 4.8, 7.6, 3.5; 80, 39, 10 | |
| Thousand writes a second; etcd's | 60, 57, 59; 30, 27, 31 | 62, 58, 58; 33, 29, 27 |
| Pause after SIGKILL; SIGSTOP, ms | 12, 13, 12; 156, 164, 173 | 12, 14, 12; 211, 184, 158 |
| 20,000 arms: ledger thread, %; save at p99, ms | 91, 96, 96; 50, 122, 66 | |
| JPEG's bytes / video's | 3.73, 3.78, 3.80 | |

A run has 800 paced ticks, so its p99.9 is about its slowest tick. The video is the [two-armed robot's](../decisions/policy/video_codec.md), at JPEG quality 75, interpolated between video qualities 60 and 80.

## Virtual time

Cells are seeds 9101, 9102 and 9103. The older builds ran each file without `[expect]`, `codec` and `[cellular]`, and the baseline also without `idle` and `min_observation_bytes`.
Only `fleet` and `peak_500`, and three files on 0.4.0, ran unchanged. The baseline's violations were not traced. Nor were the mixed attempts of `rollout_fleet`: one each on seeds 9101 and 9103.

| Scenario | Version | active_avoidable_fallback_ppm | avoidable_fallback_ppm | active_chunk_rate_hz | chunk_rate_hz | active_plan_age_p99_ms | active_observation_bytes_p10 | latency_p50_ms | latency_p99_ms | failover_p99_ms | owner_changes_per_robot | mean_worker_count | violation_count | Picks saved / physical | Missed limits |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `edge_cloud` | 4e961f57 | 22.7; 22.9; 21.9 | 18.1; 16.8; 17.4 | 9.09; 9.04; 9.09 | 7.94; 7.89; 7.93 | 320; 320; 320 | 20000; 20000; 20000 | 100; 101; 100 | 198; 198; 198 | 508; 504; 481 | 3.61; 3.54; 3.67 | 430; 426; 433 | 0; 0; 0 | 270014 / 270014 |  |
| `edge_cloud` | b3d2116c | 16.7; 23.4; 25.5 | 12.1; 16.6; 18.2 | 9.09; 9.04; 9.09 | 7.94; 7.89; 7.93 | 321; 320; 320 | 20000; 20000; 20000 | 100; 101; 100 | 198; 197; 197 | 519; 499; 504 | 3.63; 3.58; 3.63 | 430; 427; 431 | 0; 0; 0 | 270014 / 270014 | 9103: active_avoidable_fallback_ppm = 25.49 (at most 25) |
| `busy_fleet` | 4e961f57 | 3.64; 2.83; 3.5 | 6.41; 4.5; 10.4 | 10; 10; 10 | 8.56; 8.5; 8.52 | 217; 216; 217 | 20000; 20000; 20000 | 68.4; 66.9; 67.3 | 116; 114; 115 | 344; 685; 335 | 0.0418; 0.054; 0.0405 | 450; 450; 450 | 0; 0; 0 | 99808 / 99808 | 9101: recovery_max_ms = 601.4 (at most 500), 9102: failover_p99_ms = 684.6 (at most 400) |
| `busy_fleet` | b3d2116c | 4.99; 2.33; 2.87 | 5.16; 3.94; 2.94 | 10; 10; 10 | 8.56; 8.5; 8.52 | 218; 216; 216 | 20000; 20000; 20000 | 68.5; 66.9; 67.3 | 117; 114; 114 | 391; 690; 365 | 0.0425; 0.0537; 0.0428 | 450; 450; 450 | 0; 0; 0 | 99808 / 99808 | 9101: recovery_max_ms = 601.4 (at most 500), 9102: failover_p99_ms = 689.6 (at most 400) |
| `busy_fleet` | 0.4.0 | 19.2; 14.8; 20.8 | 56.8; 51.2; 61.9 | 9.67; 9.68; 9.67 | 7.61; 7.52; 7.55 | 266; 265; 266 | 20000; 20000; 20000 | 74.4; 72.6; 73.2 | 143; 142; 142 | -; -; - | 0.0447; 0.0475; 0.0428 | -; -; - | 0; 0; 0 | 99808 / 99808 | Not compared |
| `busy_fleet` | bf4cfda | -; -; - | 78.8; 77.8; 79.5 | -; -; - | 9.14; 9.15; 9.15 | -; -; - | -; -; - | 125; 125; 125 | 179; 179; 179 | -; -; - | 0.0643; 0.0605; 0.0635 | -; -; - | 0; 0; 2 | 99079 / 99079 | Not compared |
| `two_racks` | 4e961f57 | 1.46; 8.92; 13.3 | 1.04; 6.25; 9.38 | 8.97; 9.02; 9.12 | 7.86; 7.85; 7.93 | 328; 325; 322 | 20000; 20000; 20000 | 79.6; 77.4; 79.6 | 194; 192; 191 | 540; 522; 539 | 0.868; 0.863; 0.874 | 75.6; 75.6; 75.6 | 0; 0; 0 | 16192 / 16192 |  |
| `two_racks` | b3d2116c | 8.5; 0; 18.1 | 6.04; 0; 16 | 8.97; 9; 9.11 | 7.86; 7.83; 7.93 | 329; 324; 323 | 20000; 20000; 20000 | 79.2; 77.2; 79.1 | 192; 191; 190 | 506; 505; 543 | 0.879; 0.85; 0.849 | 75.6; 75.6; 75.6 | 0; 0; 0 | 16192 / 16192 |  |
| `two_racks` | 0.4.0 | 136; 115; 98.1 | 241; 168; 300 | 8.68; 8.71; 8.81 | 6.99; 6.95; 7.04 | 336; 333; 329 | 15679; 16271; 15615 | 92.4; 90.2; 92.2 | 180; 179; 177 | -; -; - | 0.829; 0.833; 0.833 | -; -; - | 0; 0; 0 | 16192 / 16192 | Not compared |
| `two_racks` | bf4cfda | -; -; - | 1884; 1401; 2630 | -; -; - | 7.56; 7.56; 7.56 | -; -; - | -; -; - | 125; 126; 126 | 181; 181; 182 | -; -; - | 0.854; 0.841; 0.896 | -; -; - | 0; 0; 0 | 16116 / 16116 | Not compared |
| `throttled_brains` | 4e961f57 | 2.66; 16.2; 7.77 | 1.88; 17.7; 5.42 | 9.87; 9.9; 9.88 | 8.49; 8.45; 8.46 | 313; 308; 313 | 20000; 20000; 20000 | 81.2; 78; 79.1 | 174; 169; 171 | 0; 0; 0 | 1.43; 1.34; 1.35 | 90; 90; 90 | 0; 0; 0 | 16192 / 16192 |  |
| `throttled_brains` | b3d2116c | 1.18; 8.72; 35.6 | 0.833; 6.04; 24.8 | 9.86; 9.89; 9.88 | 8.48; 8.44; 8.46 | 330; 309; 307 | 20000; 20000; 20000 | 80.1; 78.1; 78.5 | 178; 171; 172 | 0; 0; 0 | 1.39; 1.36; 1.35 | 90; 90; 90 | 0; 0; 0 | 16192 / 16192 | 9103: active_avoidable_fallback_ppm = 35.59 (at most 25) |
| `throttled_brains` | 0.4.0 | 254; 198; 124 | 213; 157; 94.6 | 9.42; 9.48; 9.44 | 7.51; 7.47; 7.47 | 415; 392; 404 | 16351; 17151; 16319 | 88; 85.8; 86.5 | 174; 170; 170 | -; -; - | 1.44; 1.5; 1.48 | -; -; - | 0; 0; 0 | 16192 / 16192 | Not compared |
| `throttled_brains` | bf4cfda | -; -; - | 4099; 3882; 3411 | -; -; - | 8.25; 8.26; 8.28 | -; -; - | -; -; - | 123; 123; 124 | 183; 185; 186 | -; -; - | 1.55; 1.52; 1.54 | -; -; - | 0; 0; 0 | 16123 / 16123 | Not compared |
| `noisy_link` | 4e961f57 | 16.9; 0; 10.2 | 27.5; 15; 30.8 | 9.99; 10; 9.99 | 8.72; 8.58; 8.71 | 310; 288; 304 | 20000; 20000; 20000 | 103; 96.8; 102 | 180; 157; 172 | 456; 723; 998 | 0.168; 0.147; 0.212 | 44.4; 44.4; 44.4 | 0; 0; 0 | 8262 / 8262 | 9101: active_plan_age_p99_ms = 310 (at most 310) |
| `noisy_link` | b3d2116c | 26.4; 20.5; 110 | 19.6; 16.2; 82.1 | 10; 10; 10 | 8.74; 8.57; 8.71 | 305; 292; 305 | 20000; 20000; 20000 | 103; 96.8; 102 | 174; 163; 174 | 489; 513; 1308 | 0.18; 0.17; 0.212 | 44.4; 44.4; 44.4 | 0; 0; 0 | 8262 / 8262 | 9101: active_avoidable_fallback_ppm = 26.42 (at most 25), 9103: active_avoidable_fallback_ppm = 109.8 (at most 25) |
| `noisy_link` | 0.4.0 | 68; 148; 167 | 176; 255; 246 | 9.46; 9.52; 9.53 | 7.85; 7.69; 7.87 | 383; 371; 378 | 7815; 8527; 7875 | 109; 103; 108 | 185; 179; 183 | -; -; - | 0.17; 0.17; 0.16 | -; -; - | 0; 0; 0 | 8262 / 8262 | Not compared |
| `noisy_link` | bf4cfda | -; -; - | 113; 62.9; 140 | -; -; - | 8.79; 8.78; 8.8 | -; -; - | -; -; - | 150; 150; 150 | 209; 209; 209 | -; -; - | 0.163; 0.15; 0.145 | -; -; - | 0; 1; 0 | 8001 / 8001 | Not compared |
| `saturated_far_pool` | 4e961f57 | 47.7; 28.3; 74.2 | 35.8; 21.1; 54.3 | 8.97; 9.32; 9.28 | 8.02; 8.14; 8.1 | 337; 332; 333 | 20000; 20000; 20000 | 175; 171; 171 | 221; 222; 220 | 0; 0; 0 | 0; 0; 0 | 24; 24; 24 | 0; 0; 0 | 7369 / 7369 |  |
| `saturated_far_pool` | b3d2116c | 47.7; 28.3; 74.2 | 35.8; 21.1; 54.3 | 8.97; 9.32; 9.28 | 8.02; 8.14; 8.1 | 337; 332; 333 | 20000; 20000; 20000 | 175; 171; 171 | 221; 222; 220 | 0; 0; 0 | 0; 0; 0 | 24; 24; 24 | 0; 0; 0 | 7369 / 7369 |  |
| `saturated_far_pool` | 0.4.0 | 68.2; 24.3; 101 | 59.9; 25.4; 96.6 | 7.81; 7.83; 7.92 | 6.58; 6.41; 6.47 | 358; 352; 354 | 20000; 20000; 20000 | 163; 160; 160 | 209; 204; 205 | -; -; - | 0; 0; 0 | -; -; - | 0; 0; 0 | 7369 / 7369 | Not compared |
| `saturated_far_pool` | bf4cfda | -; -; - | 181; 186; 250 | -; -; - | 6.72; 6.73; 6.71 | -; -; - | -; -; - | 174; 173; 173 | 215; 215; 213 | -; -; - | 0; 0; 0 | -; -; - | 0; 0; 0 | 7278 / 7278 | Not compared |
| `second_radio` | 4e961f57 | 1.39; 0; 2.8 | 8.33; 0; 1.94 | 9.84; 9.86; 9.85 | 8.42; 8.32; 8.42 | 344; 337; 337 | 12439; 16191; 20000 | 80.5; 74.7; 81 | 182; 160; 159 | 663; 669; 697 | 0.143; 0.148; 0.138 | 59.6; 59.6; 59.6 | 0; 0; 0 | 20992 / 20992 |  |
| `second_radio` | b3d2116c | 9.96; 7.43; 2.4 | 6.94; 5; 1.67 | 9.84; 9.84; 9.83 | 8.42; 8.31; 8.4 | 346; 340; 344 | 8807; 12863; 17183 | 80.6; 74.5; 80.8 | 181; 158; 159 | 668; 746; 726 | 0.138; 0.152; 0.155 | 59.6; 59.6; 59.6 | 0; 0; 0 | 20992 / 20992 |  |
| `second_radio` | 0.4.0 | 95.9; 41.4; 51.2 | 311; 243; 246 | 9.3; 9.43; 9.34 | 7.81; 7.73; 7.83 | 318; 313; 316 | 20000; 20000; 20000 | 89.6; 84.1; 89.9 | 159; 154; 157 | -; -; - | 0.0533; 0.07; 0.0667 | -; -; - | 0; 0; 0 | 20992 / 20992 | Not compared |
| `second_radio` | bf4cfda | -; -; - | 235; 158; 197 | -; -; - | 8.25; 8.26; 8.26 | -; -; - | -; -; - | 118; 118; 118 | 169; 169; 169 | -; -; - | 0.07; 0.07; 0.0867 | -; -; - | 0; 0; 0 | 20973 / 20973 | Not compared |
| `video_cell` | 4e961f57 | 112; 69.1; 54.3 | 267; 252; 138 | 9.55; 9.67; 9.65 | 8.49; 8.22; 8.26 | 474; 442; 453 | 21055; 24191; 30000 | 61.6; 59.4; 56.2 | 138; 134; 140 | 682; 551; 531 | 0.438; 0.362; 0.362 | 23.4; 23.4; 23.4 | 0; 0; 0 | 4496 / 4496 |  |
| `video_cell` | b3d2116c | 218; 73.3; 57.5 | 333; 243; 148 | 9.54; 9.68; 9.67 | 8.47; 8.23; 8.25 | 479; 440; 453 | 19967; 24735; 30000 | 61.8; 59.7; 56.4 | 137; 136; 136 | 682; 551; 532 | 0.419; 0.362; 0.35 | 23.4; 23.4; 23.4 | 0; 0; 0 | 4496 / 4496 |  |
| `video_cell` | 0.4.0 | 1640; 865; 777 | 1834; 1276; 1296 | 7.59; 7.53; 7.95 | 6.53; 6.34; 6.49 | 480; 459; 420 | 12007; 12007; 12007 | 54.4; 52.3; 52.1 | 124; 128; 113 | -; -; - | 0.4; 0.369; 0.369 | -; -; - | 0; 0; 0 | 4496 / 4496 | Not compared |
| `daily_ramp` | 4e961f57 | 1.81; 2.27; 4.57 | 0.854; 0.708; 1.52 | 9.72; 9.76; 9.51 | 6.49; 6.51; 6.41 | 317; 313; 332 | 20000; 20000; 20000 | 37.9; 38.2; 37.5 | 179; 182; 198 | 594; 581; 492 | 4.46; 4.22; 4.71 | 53.1; 53.2; 52.5 | 0; 0; 0 | 54226 / 54226 |  |
| `daily_ramp` | b3d2116c | 8.19; 3.79; 3.43 | 3.27; 1.19; 1.17 | 9.71; 9.72; 9.54 | 6.48; 6.5; 6.42 | 319; 317; 330 | 20000; 20000; 20000 | 37.9; 38.1; 37.6 | 182; 188; 196 | 548; 534; 520 | 4.21; 4.28; 4.13 | 52.5; 53.1; 52 | 0; 0; 0 | 54226 / 54226 |  |
| `fleet` | 4e961f57 | 0; 0; 0 | 0.781; 0.0312; 0 | 9.97; 9.97; 9.97 | 9.89; 9.89; 9.89 | 189; 190; 188 | 256; 256; 256 | 42.1; 42.1; 42.1 | 67; 67.1; 66.9 | 0; 0; 0 | 0.0123; 0.0035; 0.0035 | 150; 150; 150 | 0; 0; 0 | 29844 / 29844 |  |
| `fleet` | b3d2116c | 3.46; 0.138; 0 | 0.781; 0.0312; 0 | 9.96; 9.97; 9.97 | 9.89; 9.89; 9.89 | 189; 188; 189 | 256; 256; 256 | 42.1; 42.1; 42.1 | 66.9; 67.1; 66.9 | 0; 0; 0 | 0.0045; 0.0015; 0.00225 | 150; 150; 150 | 0; 0; 0 | 29844 / 29844 |  |
| `fleet` | 0.4.0 | 0; 0; 1.12 | 0.594; 0; 0.25 | 10; 10; 10 | 9.93; 9.93; 9.93 | 186; 186; 186 | 256; 256; 256 | 42.8; 42.8; 42.8 | 79.9; 80.5; 79.7 | -; -; - | 0.00025; 0.00325; 0.00125 | -; -; - | 0; 0; 0 | 29844 / 29844 | Not compared |
| `fleet` | bf4cfda | -; -; - | 0.812; 0.812; 0 | -; -; - | 9.84; 9.85; 9.85 | -; -; - | -; -; - | 42; 42; 42 | 62.8; 62.8; 62.8 | -; -; - | 0.177; 0.181; 0.183 | -; -; - | 0; 0; 0 | 29844 / 29844 | Not compared |
| `peak_500` | b3d2116c | 0; 0; 0 | 0; 0; 0 | 9.97; 9.97; 9.97 | 9.89; 9.89; 9.89 | 194; 193; 193 | 256; 256; 256 | 46.6; 46.6; 46.6 | 74.8; 74.8; 74.8 | 310; 298; 337 | 0.0551; 0.0469; 0.0496 | 150; 150; 150 | 0; 0; 0 | 33555 / 33555 |  |
| `peak_500` | 0.4.0 | 0; 0; 2.1 | 0; 0.278; 0.917 | 10; 10; 10 | 9.93; 9.93; 9.93 | 191; 190; 190 | 256; 256; 256 | 46.9; 46.8; 46.8 | 85.8; 86.3; 85.2 | -; -; - | 0.0571; 0.0471; 0.0529 | -; -; - | 0; 0; 0 | 33555 / 33555 | Not compared |
| `peak_500` | bf4cfda | -; -; - | 0.306; 0.5; 0.444 | -; -; - | 9.85; 9.85; 9.85 | -; -; - | -; -; - | 46.4; 46.4; 46.4 | 69.1; 69.1; 69.1 | -; -; - | 0.179; 0.204; 0.188 | -; -; - | 0; 0; 0 | 33555 / 33555 | Not compared |
