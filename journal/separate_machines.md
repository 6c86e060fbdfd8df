# Late stamping and link control on separate machines

The new [timing rules](late_start.md) and [link controller](link_control.md) were tuned in virtual time. Do they hold with real
processes? [Capacity](../docs/capacity.md#scenarios-with-real-processes) describes the machines. In the fleets' runs, each ledger
replica and each robot host had a machine of its own, and the other brains shared the replicas' machines.
[capacity_results.md](capacity_results.md) has the runs of the previous design.

## A queue that did not exist

`aligned_guard_time` gave 5.1 Hz and a plan age of 727 ms, against 8.0 Hz and 368 ms in virtual time, without one late tick.

| Guess | Test | Result |
|---|---|---|
| The link controller's missing copies, as in `jittery_accelerator_10` | Their fix, `982ed3d` | That scenario's plan age fell from 487 to 316-320 ms. This one stayed at 5.9-6.2 Hz |
| The tunnel | One machine | 3.6 Hz before that fix, and 4.9 Hz after it |
| The link is close to its limit | 16 instead of 20 Mbit/s in virtual time, and 100 with real processes | 7.9-8.1 Hz, and 4.9 Hz |
| Uneven placement | Requests by brain | Six arms on each, with 99 to 320 requests an arm |
| A wrong delay sample | A trace of `LinkMonitor` | A base delay of 0 on 19 of 24 arms, against 10.5 ms in virtual time |

A robot subtracts the brain's hold time and the request's reassembly time from each round trip. The hold time started at the
kernel's receive time, but the reassembly time was that between two reads of the socket. A late read therefore counted twice,
up to the whole round trip. The minimum kept that sample, so every later one showed a queue of about 10 ms. Virtual time reads each
packet at its arrival, except after a pause, and large requests use the bulk receiver, which already took the kernel's times.

| Option | Verdict |
|---|---|
| Run the whole channel on arrival times | Not built. Behind a backlog, its timers would request fragments that are in the socket's buffer |
| Pass the packet's age, for the reassembly time only | Built, in `9672a55`. Three runs pass, with working arms at 8.1-8.2 Hz and a plan age of 358-365 ms |

## Runs before the final code

Avoidable fallback in ppm, with late ticks in ppm in parentheses. Bold runs missed a limit, and none violated a promise. The 44
machines were not selected by steal time.

| Scenario | `a9ee60b`, seed 1 | `e99b834`, seeds 2-4 | `3d09f2c` with the fix, seeds 2-4 |
|---|---|---|---|
| `aligned_guard_time` | **0** (0) | **0** (507); **0** (188); **0** (0) | 0 (208); 0 (0); 0 (0) |
| `contended_cameras` | 752 (952) |  |  |
| `contended_cameras_hold` | 118 (25) |  |  |
| `contended_interference` | 6,452 (0) |  |  |
| `contended_reboot` | 1,618 (0) |  | 1,470 (371); 1,392 (88); 1,385 (555) |
| `contended_two_streams` | 7,031 (0) |  |  |
| `contended_wave` | 3,212 (0) |  |  |
| `deferred_chunks` | 0 (0) |  |  |
| `dense_fleet` | 52 (33) |  |  |
| `dense_fleet_hold` | 56 (5,791) |  |  |
| `early_activation_request` | 0 (0) |  |  |
| `jittery_accelerator_10` | **100** (0) | 0 (5.0); 0 (0); 0 (0) |  |
| `jittery_accelerator_44` | **1,360** (35) | **26,195** (0); 59 (0); 2.3 (0) |  |
| `jittery_accelerator_working` | **2,315** (0) | **969** (0); 640 (125); **1,186** (14) |  |
| `long_stalls` | 138 (0) |  |  |
| `mixed_brains` | 112 (0) | 88 (0); 86 (841); **311** (162) |  |
| `one_jittery_link` | **2,450** (0) | 69 (0); 374 (0); **1,054** (104) |  |
| `power_on_burst` | 0 (0) |  | 0 (0); 0 (348); 0 (0) |
| `reboot_copies` | 0 (0) |  | 0 (0); 0 (607); 0 (0) |
| `slow_brain` | 38 (0) |  |  |
| `slow_call` | **7,895** (51) | **4,596** (277); **3,076** (0); **2,567** (0) |  |
| `slow_jittery_policy` | 15,976 (58) |  |  |
| `small_requests_saturated` | 202 (0) |  | 195 (0); 765 (0); 508 (698) |
| `stalling_policy` | 0 (25) |  |  |
| `vla_fleet` | 6.6 (79) |  |  |
| `vla_fleet_hold` | **51** (68,711) |  |  |

One machine accounts for the two worst results. It lost 96 CPU-seconds while it ran arms of `vla_fleet_hold`, where a brain machine
also lost 58, and 88 while it ran the only brain of `jittery_accelerator_44`. Two of those 44 arms were then local for 40 s.

At `a9ee60b`, three files also ran on one overloaded host, at `nice -n -10` and with 1.5-2.3% late ticks. `jittery_accelerator_44` had
**1,090** avoidable ppm (**525** in virtual time), `long_stalls` 160 (150), and `slow_jittery_policy` 14,938 (13,283).

## The final code

`c91b70d`, on seeds 11, 12 and 13, with 44 machines for each seed. 73 of 81 runs met every limit, and none violated a promise. Steal time
is that of the run's worst machine.

| Scenario | Exit | Avoidable ppm | Total ppm | Rate, Hz | Plan age p99, ms | Late ticks, ppm | Steal time, s |
|---|---|---|---|---|---|---|---|
| `dense_fleet` | 0; 0; 0 | 35; 36; 33 | 578; 579; 597 | 9.95; 9.94; 9.94 | 203; 206; 205 | 329; 1,882; 967 | 18; 18; 23 |
| `dense_fleet_hold` | 0; 0; 0 | 58; 55; 62 | 441; 440; 473 | 9.95; 9.94; 9.94 | 198; 208; 201 | 644; 720; 885 | 27; 30; 26 |
| `vla_fleet` | 0; 0; 0 | 9.5; 4.8; 6.5 | 1,054; 1,030; 1,075 | 5.03; 5.03; 5.03 | 396; 392; 392 | 899; 16; 1,129 | 20; 29; 9 |
| `vla_fleet_hold` | 0; 0; 0 | 3.9; 0.4; 1.6 | 378; 383; 410 | 5.00; 5.00; 5.01 | 370; 370; 368 | 4.6; 97; 383 | 9; 15; 9 |
| `peak_500` | 0; 0; 0 | 0.1; 0.9; 0 | 745; 750; 753 | 9.95; 9.95; 9.96 | 201; 199; 198 | 3,103; 1,225; 1,801 | 31; 33; 16 |
| `aligned_guard_time` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 8.17; 8.20; 8.12 | 360; 363; 365 | 0; 0; 0 | 0; 3; 0 |
| `deferred_chunks` | 0; 0; 0 | 69; 0; 0 | 1,164; 2,128; 1,914 | 6.93; 6.95; 6.92 | 472; 476; 475 | 31; 0; 0 | 2; 0; 0 |
| `early_activation_request` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 2.41; 2.43; 2.43 | 696; 693; 700 | 0; 16; 0 | 6; 1; 9 |
| `jittery_accelerator_10` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5.52; 5.44; 5.50 | 315; 343; 322 | 0; 3,925; 0 | 1; 9; 2 |
| `jittery_accelerator_44` | 0; 0; 0 | 0; 40; 55 | 0; 40; 55 | 1.29; 1.29; 1.28 | 928; 927; 930 | 102; 0; 0 | 2; 1; 0 |
| `jittery_accelerator_working` | **1**; **1**; 0 | 788; 925; 565 | 788; 925; 565 | 1.41; 1.40; 1.41 | 945; 948; 944 | 0; 0; 0 | 3; 4; 0 |
| `long_stalls` | 0; 0; 0 | 171; 160; 138 | 10,969; 11,319; 11,881 | 4.91; 4.90; 4.89 | 616; 621; 617 | 0; 12; 0 | 1; 3; 0 |
| `mixed_brains` | 0; 0; 0 | 131; 25; 42 | 2,101; 2,442; 3,170 | 4.91; 4.87; 4.91 | 615; 635; 657 | 0; 0; 0 | 1; 0; 0 |
| `one_jittery_link` | 0; **1**; 0 | 208; 1,082; 225 | 208; 1,082; 225 | 1.56; 1.57; 1.57 | 841; 838; 840 | 0; 0; 0 | 10; 0; 0 |
| `slow_brain` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 3.96; 3.95; 3.96 | 521; 507; 513 | 0; 0; 0 | 1; 1; 0 |
| `slow_call` | **1**; **1**; **1** | 2,942; 2,792; 3,029 | 4,654; 5,569; 5,719 | 3.11; 3.11; 3.11 | 744; 744; 744 | 94; 0; 547 | 1; 10; 7 |
| `slow_jittery_policy` | 0; 0; 0 | 12,349; 13,034; 11,667 | 32,973; 33,073; 32,206 | 3.55; 3.56; 3.57 | 759; 757; 755 | 828; 0; 7.6 | 36; 2; 3 |
| `stalling_policy` | 0; 0; 0 | 0; 4.0; 0.4 | 433; 564; 687 | 9.72; 9.72; 9.70 | 306; 305; 311 | 0; 1,044; 438 | 1; 3; 1 |
| `contended_cameras` | 0; **1**; 0 | 412; 1,764; 532 | 1,396; 3,057; 1,862 | 7.52; 7.02; 7.26 | 539; 665; 550 | 1,085; 0; 1,514 | 6; 0; 9 |
| `contended_cameras_hold` | 0; 0; 0 | 175; 347; 388 | 732; 1,055; 1,259 | 9.62; 9.70; 9.56 | 366; 353; 419 | 1,415; 491; 0 | 5; 4; 9 |
| `contended_interference` | 0; 0; 0 | 560; 998; 563 | 1,524; 2,050; 1,867 | 6.07; 6.50; 5.64 | 638; 562; 636 | 0; 0; 1,817 | 1; 2; 14 |
| `contended_reboot` | 0; 0; 0 | 1,338; 1,190; 1,488 | 87,008; 87,055; 87,548 | 9.72; 9.72; 9.71 | 499; 530; 526 | 0; 11; 0 | 1; 1; 0 |
| `contended_two_streams` | 0; **1**; 0 | 6,490; 6,455; 6,174 | 93,175; 93,392; 92,926 | 9.16; 8.69; 9.49 | 566; 657; 568 | 100; 26; 0 | 1; 5; 1 |
| `contended_wave` | 0; 0; 0 | 432; 2,918; 2,491 | 1,338; 4,162; 3,747 | 5.05; 5.03; 4.93 | 569; 601; 585 | 0; 0; 0 | 2; 10; 1 |
| `power_on_burst` | 0; 0; 0 | 0; 0; 0 | 422; 801; 1,211 | 2.13; 2.13; 2.15 | 636; 633; 622 | 0; 293; 148 | 0; 4; 2 |
| `reboot_copies` | 0; 0; 0 | 0; 0; 0 | 252,717; 251,821; 251,179 | 5.24; 5.23; 5.26 | 339; 329; 358 | 133; 133; 0 | 4; 0; 2 |
| `small_requests_saturated` | 0; 0; 0 | 262; 292; 252 | 136,018; 137,122; 138,192 | 4.32; 4.20; 4.22 | 596; 601; 587 | 0; 0; 0 | 1; 6; 6 |

The eight misses had at most 547 ppm of late ticks and 10 s of steal time, so stalled machines do not explain them. `slow_call`,
`one_jittery_link` and `contended_two_streams` also miss on some seeds of virtual time. `jittery_accelerator_working` has a systematic gap:
565-925 ppm against 146-356. Its plan age is about 15 ms higher, and within 55 ms of the horizon. The tunnel's delay may explain that; it was not tested.

The same commit ran the link-limited files of `capacity` and `idle` in virtual time, on seeds 11 to 15. `camera_300` misses its plan age of 350 ms.

| Scenario | Runs within the limits | Avoidable fallback | Total fallback | Rate, Hz | Plan age p99, ms |
|---|---|---|---|---|---|
| `camera_300` | **2 of 5** | 2,399-2,849 | 46,079-46,596 | 9.76-9.78 | 322-386 |
| `access_point_recovery` | 5 of 5 | 7.1-22 | 10,402-10,774 | 9.97-10.00 | 372-432 |
| `lossy_link` | 5 of 5 | 97-133 | 1,266-2,042 | 9.69-9.73 | 370-379 |
| `saturated_access_point` | 5 of 5 | 8.2-81 | 885-1,310 | 4.81-4.83 | 432-449 |
| `contended_cameras_hold` | 5 of 5 | 237-377 | 858-1,052 | 9.19-9.71 | 357-511 |

## 100,000 arms

The run at `9672a55` was the first attempt, and was not repeated. Six of 256 machines were excluded beforehand, for over 40% of a core of steal time in
an 8 s probe. Each replica of the two largest sites had a machine of its own. The other brain machines ran 7 or 8 brains, and the robot
machines about 830 arms. Neither collapse of [design_point.md](design_point.md) returned.

It exited with status 3, for 15 violations of P5's limit on late chunks. Six were in the first 5 s of the warm-up.

| Machine | Steal time (median of all: 5 s) | Brains with a violation | Violations |
|---|---|---|---|
| That of brains 323 to 358 | 91 s | 7 of 8 | 13 |
| That of brains 282 to 317 | 38 s | 2 of 8 | 2 |

Both had passed the probe. A brain sends no chunk after its deadline, but it cannot see a stall of the tunnel behind it, and the checker
cannot tell who delayed a chunk. Late stamping leaves a margin for the downlink's measured jitter, and none for such a
stall. Steal time alone does not predict it: another brain machine lost 105 s without a violation. The histories were not kept, so the cause is
unconfirmed. Over the whole fleet, 0.089% of the chunks were late, against 0.022% in virtual time.

## After the timing margins

`f0aa66b`, on seeds 1, 2 and 3, with the same 44 machines of 3 cores for each seed, at MTU 1,500. None was excluded for its steal time, and no run was
repeated. `peak_500` had 30 brain machines, each with one replica and four other brains, and 14 robot machines. The other runs had two machines each.
14 of 15 runs met every limit, and none violated a promise. Rate and plan age are those of working arms, or of all arms where none works.

| Scenario | Exit | Avoidable ppm | Total ppm | Rate, Hz | Plan age p99, ms | Late ticks, ppm | Steal time, s |
|---|---|---|---|---|---|---|---|
| `peak_500` | 0; **1**; 0 | 0.5; 3.6; 0.3 | 707; 762; 734 | 9.93; 9.90; 9.93 | 203; 235; 204 | 1,026; 2,706; 1,973 | 12; 16; 17 |
| `slow_call` | 0; 0; 0 | 2,152; 2,154; 2,025 | 3,746; 4,513; 4,353 | 3.12; 3.11; 3.11 | 742; 746; 744 | 0; 0; 92 | 0; 7; 2 |
| `jittery_accelerator_working` | 0; 0; 0 | 193; 348; 645 | 193; 348; 645 | 1.39; 1.39; 1.39 | 932; 936; 943 | 25; 0; 0 | 2; 0; 1 |
| `one_jittery_link` | 0; 0; 0 | 6.9; 236; 18 | 6.9; 236; 18 | 1.57; 1.57; 1.58 | 838; 842; 835 | 0; 56; 0 | 5; 2; 1 |
| `hang_on_four_workers` | 0; 0; 0 | 0; 0; 0 | 0; 178; 178 | 10.18; 10.07; 10.19 | 158; 165; 154 | 0; 0; 0 | 0; 0; 1 |

Seed 2 of `peak_500` missed two limits. Its latency p99 was 101.9 ms against 100, and 0.31% of its chunks were late against 0.1%. The other seeds had
83 ms, and 0.005% and 0.004%.

| Guess | Evidence | Verdict |
|---|---|---|
| A fault's failover | 4,633 of the 5,541 late chunks were requested in seconds 1, 2, 6 and 7, before the first fault | No |
| One stalled brain machine | The worst of the 30 has 217 of them, and the p99 without it is still 102 ms | No |
| Stalled robot machines | No tick was late from 1.5 to 2.5 s, which has 2,358 of them. No range of 100 arms has more than 157 | No |
| A burst of requests | 21,200 to 22,300 answered requests in each half second of the first 14 s, and the fewest during the delays | No |
| The network between the machines | In those seconds the p90 of the director's HTTP requests, which wait for no policy, also rose, from 10 to as much as 64 ms. The chunks' median stayed below 60 ms | Likely, but unconfirmed: nothing measured the network by itself |

## The Wi-Fi scenarios at b1cd433

Seeds 1 to 3, with two 4-core machines for each run and none excluded. No run violated a promise. `contended_two_streams` missed its 9 Hz by 1%.

| Scenario | Runs within the limits | Avoidable fallback | Total fallback | Rate, Hz | Plan age p99, ms | Late ticks, at most, ppm |
|---|---|---|---|---|---|---|
| `contended_cameras` | 3 of 3 | 82-222 | 1,131-1,506 | 6.76-7.48 | 516-601 | 9 |
| `contended_interference` | 3 of 3 | 102-230 | 1,175-1,605 | 6.10-6.33 | 536-641 | 0 |
| `contended_reboot` | 3 of 3 | 3,295-3,563 | 89,398-90,094 | 9.68-9.70 | 484-578 | 5,583 |
| `contended_two_streams` | **1 of 3** | 5,035-5,491 | 91,790-92,293 | 8.92-9.07 | 625-690 | 32 |
| `contended_wave` | 3 of 3 | 74-605 | 1,029-1,882 | 4.76-4.98 | 541-685 | 428 |
| `overflowing_queue` | 3 of 3 | 32,411-72,061 | 209,079-250,846 | 3.29-3.42 | 898-936 | 0 |
| `power_on_burst` | 3 of 3 | 0 | 750-1,148 | 2.14-2.15 | 623-635 | 3,574 |
| `reboot_copies` | 3 of 3 | 0 | 251,086-251,826 | 5.12-5.15 | 340-376 | 0 |
| `slow_cell_power_on` | 3 of 3 | 6,238-6,964 | 187,741-189,192 | 9.80-9.85 | 621-651 | 0 |
| `small_requests_saturated` | 3 of 3 | 148-278 | 135,888-136,500 | 4.22-4.47 | 521-622 | 0 |

## Every scenario

`8ad9753`, on seeds 1, 2 and 3 for the files in the tables of `capacity.md`, and on seed 1 for the others. No machine was excluded, and no run was repeated.
Eleven groups of machines ran concurrently, at MTU 1,500. The two-machine runs of `wifi/`, of `rollout/` and with camera frames had 4 cores a machine, and the others 3.
Replicas were spread over the brain machines. Not run: `design_point`, for lack of machines, `design_point_100k`, and `stale_sole_voter`, which needs virtual time.

113 of these 153 runs met every limit, 37 missed some, and the three of `raw_frames` violated P4. All 365,551 picks were saved, and no task was lost.
`power_loss` passed too, on five brain machines with real power cuts: 10,330 picks, all saved, and 1,339 ppm of late ticks.

The hosts were much busier than in the earlier sections. The median run had 4,062 ppm of late ticks, and 118 had over 1,000. The worse machine of a
two-machine run lost a median of 19 s to steal time. Machines are listed as brains' + arms'.

| Scenario | Machines | Exit | Avoidable ppm | Total ppm | Rate, Hz | Plan age p99, ms | Late ticks, ppm | Steal time, s |
|---|---|---|---|---|---|---|---|---|
| `access_point_reboot` | 30 + 14 | **1** | 65 | 24,258 | 9.91 | 250 | 19,822 | 75 |
| `access_point_recovery` | 1 + 1 | 0 | 515 | 13,069 | 9.59 | 477 | 59,842 | 37 |
| `aligned_guard_time` | 1 + 1 | **1**; **1**; 0 | 0; 0; 0 | 0; 0; 0 | 7.65; 7.40; 8.14 | 386; 409; 367 | 31,736; 55,819; 0 | 36; 35; 5 |
| `bad_inputs` | 1 + 1 | 0 | 254 | 633 | 9.82 | 269 | 71,855 | 81 |
| `bad_tasks` | 1 + 1 | 0 | 0 | 330 | 11.20 | 157 | 0 | 32 |
| `bad_wifi` | 10 + 5 | 0 | 81 | 1,821 | 9.88 | 314 | 1,722 | 106 |
| `camera` | 9 + 14 | **1**; **1**; 0 | 4.7; 7.5; 0 | 6,138; 6,209; 6,356 | 9.84; 9.86; 9.86 | 268; 268; 264 | 6,271; 5,765; 5,786 | 44; 35; 55 |
| `camera_300` | 10 + 2 | 0; **1**; 0 | 2,219; 2,396; 2,330 | 46,061; 46,156; 46,279 | 9.75; 9.71; 9.76 | 338; 414; 334 | 12,905; 20,350; 2,230 | 32; 37; 40 |
| `canary_beside_an_empty_site` | 1 + 1 | 0 | 0 | 256 | 10.00 | 173 | 12 | 4 |
| `canary_crash` | 1 + 1 | **1** | 0.6 | 439 | 9.93 | 200 | 3,736 | 25 |
| `canary_failed_picks` | 1 + 1 | 0 | 0 | 382 | 9.95 | 190 | 209 | 4 |
| `canary_hang` | 1 + 1 | 0 | 0 | 397 | 9.92 | 201 | 1,788 | 8 |
| `canary_overload` | 1 + 1 | 0 | 0 | 496 | 9.77 | 228 | 1,470 | 12 |
| `canary_slow` | 1 + 1 | 0 | 0 | 399 | 9.93 | 195 | 230 | 5 |
| `contended_cameras` | 1 + 1 | 0; 0; 0 | 212; 535; 374 | 1,291; 1,821; 1,734 | 7.67; 7.07; 7.78 | 483; 591; 510 | 822; 9,417; 855 | 21; 38; 16 |
| `contended_cameras_hold` | 1 + 1 | 0; 0; 0 | 102; 159; 97 | 879; 963; 982 | 9.58; 9.57; 9.80 | 469; 420; 391 | 3,322; 3,432; 713 | 40; 38; 26 |
| `contended_interference` | 1 + 1 | 0; 0; 0 | 320; 472; 445 | 1,445; 1,817; 2,003 | 6.17; 5.92; 6.17 | 530; 605; 658 | 5,379; 4,796; 804 | 28; 22; 15 |
| `contended_reboot` | 1 + 1 | 0; 0; 0 | 3,126; 3,323; 3,139 | 89,255; 89,699; 89,753 | 9.70; 9.68; 9.69 | 545; 479; 574 | 2,598; 1,186; 1,563 | 30; 26; 31 |
| `contended_two_streams` | 1 + 1 | **1**; **1**; 0 | 5,804; 5,286; 6,227 | 92,878; 92,157; 93,963 | 9.17; 8.81; 9.35 | 638; 590; 580 | 568; 7,546; 1,645 | 20; 86; 12 |
| `contended_wave` | 1 + 1 | 0; 0; 0 | 300; 544; 383 | 1,502; 2,010; 1,949 | 5.11; 4.61; 4.85 | 642; 657; 636 | 2,184; 7,597; 1,435 | 22; 33; 10 |
| `daily_fleet` | 30 + 14 | 0 | 0.8 | 548 | 9.92 | 210 | 4,667 | 71 |
| `deferred_chunks` | 1 + 1 | 0; 0; 0 | 0; 0; 0 | 1,644; 2,008; 1,889 | 6.71; 6.80; 6.76 | 498; 496; 514 | 553; 833; 9,567 | 6; 9; 26 |
| `demo` | 1 + 1 | 0 | 0 | 459 | 9.95 | 194 | 0 | 5 |
| `dense_fleet` | 30 + 14 | 0; 0; 0 | 22; 20; 24 | 623; 639; 634 | 9.90; 9.89; 9.90 | 228; 234; 222 | 8,426; 11,395; 6,261 | 66; 71; 54 |
| `dense_fleet_hold` | 30 + 14 | 0; 0; **1** | 57; 44; 55 | 467; 484; 527 | 9.88; 9.85; 9.85 | 217; 238; 254 | 4,062; 5,819; 16,621 | 45; 75; 76 |
| `design_point_150` | 30 + 14 | 0 | 2.1 | 614 | 9.91 | 287 | 69,090 | 60 |
| `double_failure` | 10 + 5 | 0 | 4.3 | 715 | 9.93 | 220 | 10,551 | 49 |
| `early_activation_request` | 1 + 1 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 2.22; 2.34; 2.32 | 730; 696; 697 | 74,644; 388; 297 | 35; 5; 5 |
| `fleet` | 30 + 14 | 0 | 0.4 | 541 | 9.92 | 210 | 3,458 | 55 |
| `grey_failures` | 10 + 5 | 0 | 0 | 564 | 9.91 | 224 | 9,654 | 49 |
| `hang_on_four_workers` | 1 + 1 | 0 | 289 | 289 | 9.93 | 304 | 215,556 | 49 |
| `heavy_tail` | 10 + 5 | 0 | 0.1 | 598 | 9.59 | 310 | 8,695 | 46 |
| `jittery_accelerator_10` | 1 + 1 | 0; **1**; 0 | 0; 0; 0 | 0; 0; 0 | 5.42; 5.51; 5.50 | 353; 366; 321 | 185; 17,625; 475 | 14; 54; 9 |
| `jittery_accelerator_44` | 1 + 1 | **1**; **1**; **1** | 680; 3,211; 3,116 | 680; 3,211; 3,116 | 1.29; 1.26; 1.27 | 935; 963; 957 | 1,516; 8,949; 3,155 | 18; 39; 27 |
| `jittery_accelerator_working` | 1 + 1 | **1**; 0; **1** | 945; 364; 1,695 | 945; 364; 1,695 | 1.38; 1.39; 1.38 | 955; 939; 958 | 11,370; 365; 11,364 | 55; 17; 67 |
| `large_batch` | 10 + 5 | **1** | 51 | 1,440 | 9.64 | 448 | 28,314 | 58 |
| `ledger_faults` | 15 + 8 | 0 | 1.5 | 1,967 | 9.91 | 214 | 8,602 | 62 |
| `load_waves` | 10 + 5 | **1** | 153 | 6,871 | 9.89 | 288 | 10,874 | 83 |
| `long_stalls` | 1 + 1 | 0; 0; 0 | 136; 72; 176 | 11,831; 11,451; 13,401 | 4.88; 4.90; 4.83 | 620; 613; 630 | 4,912; 333; 20,956 | 46; 58; 101 |
| `long_wan` | 10 + 5 | 0 | 10 | 1,112 | 9.99 | 331 | 6,616 | 72 |
| `long_wan_crash` | 1 + 1 | 0 | 4,424 | 6,306 | 9.84 | 497 | 761 | 12 |
| `lossy_link` | 1 + 1 | 0 | 198 | 1,643 | 9.69 | 398 | 9,122 | 26 |
| `mixed_brains` | 1 + 1 | 0; **1**; 0 | 53; 1,898; 0 | 2,160; 4,992; 3,000 | 4.90; 4.85; 4.95 | 692; 768; 674 | 2,281; 138,314; 15,223 | 12; 71; 29 |
| `no_batching` | 10 + 5 | 0 | 0.1 | 536 | 9.93 | 218 | 23,582 | 51 |
| `one_accelerator_10` | 1 + 1 | **1**; **1**; **1** | 0; 0; 0 | 0; 0; 0 | 5.45; 5.45; 5.47 | 337; 333; 318 | 23,450; 2,050; 1,875 | 17; 3; 5 |
| `one_accelerator_48` | 1 + 1 | **1**; **1**; **1** | 578; 152,833; 292 | 578; 152,833; 292 | 1.19; 1.15; 1.18 | 971; 945; 969 | 0; 1,125; 286 | 3; 15; 5 |
| `one_jittery_link` | 1 + 1 | 0; 0; 0 | 78; 235; 124 | 78; 235; 124 | 1.58; 1.56; 1.55 | 830; 856; 860 | 735; 9,451; 21,322 | 28; 55; 48 |
| `overflowing_queue` | 1 + 1 | 0; 0; 0 | 33,361; 36,464; 34,029 | 210,546; 214,321; 212,104 | 3.78; 3.30; 3.33 | 910; 928; 923 | 2,911; 3,189; 0 | 11; 8; 2 |
| `overlapping_faults` | 10 + 5 | **1** | 82 | 23,962 | 9.90 | 264 | 13,001 | 43 |
| `overload_150` | 15 + 8 | 0 | 4.2 | 567 | 9.93 | 216 | 3,722 | 41 |
| `overload_300` | 15 + 8 | 0 | 84 | 652 | 6.91 | 279 | 3,795 | 48 |
| `overload_600` | 15 + 8 | 0; 0; 0 | 600,402; 610,034; 607,672 | 601,912; 611,627; 609,389 | 5.15; 5.14; 5.16 | 332; 329; 328 | 3,771; 6,923; 5,175 | 66; 57; 62 |
| `paused_brain` | 30 + 14 | **1** | 2.4 | 2.4 | 9.96 | 252 | 44,079 | 73 |
| `peak_500` | 30 + 14 | **1**; 0; **1** | 68; 0.5; 18 | 820; 738; 854 | 9.93; 9.93; 9.94 | 222; 220; 269 | 5,280; 7,038; 31,673 | 69; 73; 81 |
| `peak_800` | 30 + 14 | 0 | 0.6 | 605 | 9.92 | 238 | 15,241 | 70 |
| `power_on_burst` | 1 + 1 | 0; 0; 0 | 0; 0; 0 | 941; 684; 1,066 | 2.14; 2.15; 2.15 | 629; 639; 617 | 219; 3,188; 0 | 5; 5; 0 |
| `rack_failure` | 30 + 14 | 0 | 1.8 | 569 | 9.90 | 224 | 13,017 | 64 |
| `rate_fall` | 1 + 1 | 0 | 894 | 1,981 | 10.11 | 243 | 23,212 | 37 |
| `raw_frames` | 1 + 1 | **3**; **3**; **3** | 508,169; 486,731; 484,934 | 509,894; 489,262; 487,538 | 1.49; 1.48; 1.62 | 990; 991; 990 | 5,825; 2,547; 20,012 | 21; 13; 18 |
| `reboot_copies` | 1 + 1 | 0; 0; 0 | 0; 0; 0 | 251,302; 251,581; 252,102 | 5.14; 5.15; 5.13 | 347; 369; 335 | 407; 1,426; 886 | 7; 6; 7 |
| `rollout_fleet` | 30 + 14 | **1** | 0.3 | 571 | 9.92 | 266 | 56,291 | 59 |
| `saturated_access_point` | 1 + 1 | 0 | 16 | 818 | 4.81 | 461 | 615 | 6 |
| `scene_changes` | 1 + 1 | **1**; **1**; **1** | 0; 0; 3.5 | 110,077; 111,186; 112,624 | 2.97; 2.98; 2.97 | 639; 635; 632 | 1,744; 2,432; 930 | 29; 19; 16 |
| `short_horizon` | 10 + 5 | 0 | 18 | 808 | 19.88 | 181 | 25,292 | 70 |
| `slow_brain` | 1 + 1 | 0; 0; 0 | 212; 171; 283 | 212; 171; 283 | 4.00; 4.01; 3.96 | 547; 506; 593 | 52,471; 512; 0 | 37; 17; 12 |
| `slow_call` | 1 + 1 | 0; 0; 0 | 1,467; 2,442; 2,228 | 3,060; 4,828; 4,672 | 3.08; 3.08; 3.10 | 764; 759; 757 | 25,263; 16,812; 10,212 | 44; 28; 21 |
| `slow_cell_power_on` | 1 + 1 | 0; 0; 0 | 7,161; 6,454; 7,302 | 189,501; 188,929; 190,189 | 9.82; 9.82; 9.80 | 614; 626; 650 | 3,033; 338; 1,631 | 10; 5; 13 |
| `slow_jittery_policy` | 1 + 1 | 0; 0; **1** | 12,100; 14,526; 14,910 | 31,885; 34,228; 36,554 | 3.57; 3.54; 3.52 | 760; 765; 764 | 2,783; 22,775; 14,690 | 43; 96; 54 |
| `slow_policy` | 10 + 5 | 0 | 0 | 1,761 | 2.11 | 821 | 2,051 | 29 |
| `small` | 1 + 1 | 0 | 33 | 23,919 | 9.90 | 278 | 22,583 | 30 |
| `small_requests_saturated` | 1 + 1 | 0; 0; 0 | 262; 20; 410 | 135,882; 135,598; 137,510 | 4.18; 4.32; 4.12 | 589; 629; 619 | 1,390; 3,895; 2,642 | 14; 21; 16 |
| `stalling_policy` | 1 + 1 | 0; 0; 0 | 0; 5.4; 4.3 | 493; 660; 671 | 9.70; 9.72; 9.68 | 308; 322; 316 | 207; 1,449; 4,177 | 7; 56; 18 |
| `task_wave_hold` | 4 + 5 | **1**; 0; 0 | 323; 71; 88 | 689; 463; 547 | 6.36; 6.34; 6.27 | 314; 341; 344 | 9,214; 12,709; 13,828 | 37; 37; 56 |
| `two_pools` | 1 + 1 | 0 | 14 | 11,297 | 8.90 | 351 | 95 | 9 |
| `vla_fleet` | 15 + 8 | 0; 0; 0 | 7.9; 10; 8.9 | 1,175; 1,220; 1,298 | 5.00; 5.00; 5.01 | 418; 415; 412 | 4,047; 10,903; 3,227 | 63; 42; 38 |
| `vla_fleet_hold` | 15 + 8 | 0; 0; 0 | 6.6; 8.0; 11 | 443; 484; 515 | 4.99; 4.98; 4.99 | 404; 387; 394 | 2,972; 5,829; 8,656 | 78; 67; 62 |
| `wide_batch` | 15 + 8 | 0; **1**; **1** | 0.7; 2.1; 7.4 | 727; 833; 867 | 10.01; 10.00; 10.01 | 228; 270; 239 | 7,815; 34,550; 14,198 | 41; 57; 72 |

### Missed limits

| Scenario | Seed | Measured (limit) |
|---|---|---|
| `access_point_reboot` | 1 | `latency_p99_ms` 96.38 (at most 80); `recovery_max_ms` 679.4 (at most 500); `avoidable_fallback_ppm` 65.08 (at most 10); `plan_age_p99_ms` 275.7 (at most 250) |
| `aligned_guard_time` | 1 | `chunk_rate_hz` 7.482 (at least 7.6) |
| `aligned_guard_time` | 2 | `plan_age_p99_ms` 428.5 (at most 425); `chunk_rate_hz` 7.296 (at least 7.6) |
| `camera` | 1 | `chunk_rate_hz` 9.296 (at least 9.5); `plan_age_p99_ms` 403.5 (at most 350) |
| `camera` | 2 | `chunk_rate_hz` 9.499 (at least 9.5) |
| `camera_300` | 2 | `active_observation_bytes_mean` 21457 (at least 24000); `active_plan_age_p99_ms` 414 (at most 350); `active_observation_bytes_p10` 13031 (at least 14000) |
| `canary_crash` | 1 | `avoidable_fallback_ppm` 0.625 (at most 0) |
| `contended_two_streams` | 1 | `active_observation_bytes_mean` 15176 (at least 16000) |
| `contended_two_streams` | 2 | `active_chunk_rate_hz` 8.809 (at least 9); `active_observation_bytes_mean` 14381 (at least 16000) |
| `dense_fleet_hold` | 3 | `active_plan_age_p99_ms` 254.1 (at most 250) |
| `jittery_accelerator_10` | 2 | `plan_age_p99_ms` 365.6 (at most 365) |
| `jittery_accelerator_44` | 1 | `fallback_ppm` 679.5 (at most 300) |
| `jittery_accelerator_44` | 2 | `fallback_ppm` 3211 (at most 300) |
| `jittery_accelerator_44` | 3 | `fallback_ppm` 3116 (at most 300) |
| `jittery_accelerator_working` | 1 | `fallback_ppm` 945 (at most 700) |
| `jittery_accelerator_working` | 3 | `fallback_ppm` 1695 (at most 700) |
| `large_batch` | 1 | `avoidable_fallback_ppm` 51.35 (at most 25) |
| `load_waves` | 1 | `avoidable_fallback_ppm` 153 (at most 25); `late_chunk_fraction` 0.00104 (at most 0.001); `chunk_rate_hz` 8.895 (at least 9) |
| `mixed_brains` | 2 | `avoidable_fallback_ppm` 1898 (at most 300) |
| `one_accelerator_10` | 1 | `plan_age_p99_ms` 337.4 (at most 290) |
| `one_accelerator_10` | 2 | `plan_age_p99_ms` 332.5 (at most 290) |
| `one_accelerator_10` | 3 | `plan_age_p99_ms` 318 (at most 290) |
| `one_accelerator_48` | 1 | `fallback_ppm` 578.1 (at most 0) |
| `one_accelerator_48` | 2 | `fallback_ppm` 152833 (at most 0) |
| `one_accelerator_48` | 3 | `fallback_ppm` 291.7 (at most 0) |
| `overlapping_faults` | 1 | `avoidable_fallback_ppm` 81.88 (at most 25) |
| `paused_brain` | 1 | `fallback_ppm` 2.375 (at most 0); `plan_age_p99_ms` 283.9 (at most 250) |
| `peak_500` | 1 | `avoidable_fallback_ppm` 68.31 (at most 25); `latency_p99_ms` 100.2 (at most 100) |
| `peak_500` | 3 | `latency_p99_ms` 108 (at most 100); `plan_age_p99_ms` 273.7 (at most 250) |
| `raw_frames` | 1 | `avoidable_fallback_ppm` 508169 (at most 100); `chunk_rate_hz` 1.084 (at least 9.3); `brain_cpu_us_per_chunk` 2456 (at most 1000) |
| `raw_frames` | 2 | `avoidable_fallback_ppm` 486731 (at most 100); `chunk_rate_hz` 1.157 (at least 9.3); `brain_cpu_us_per_chunk` 2572 (at most 1000) |
| `raw_frames` | 3 | `avoidable_fallback_ppm` 484934 (at most 100); `chunk_rate_hz` 1.238 (at least 9.3); `brain_cpu_us_per_chunk` 3143 (at most 1000) |
| `rollout_fleet` | 1 | `avoidable_fallback_ppm` 0.2841 (at most 0) |
| `scene_changes` | 1 | `fallback_ppm` 110077 (at most 110000) |
| `scene_changes` | 2 | `fallback_ppm` 111186 (at most 110000) |
| `scene_changes` | 3 | `fallback_ppm` 112624 (at most 110000) |
| `slow_jittery_policy` | 3 | `fallback_ppm` 36554 (at most 36000) |
| `task_wave_hold` | 1 | `avoidable_fallback_ppm` 323 (at most 150) |
| `wide_batch` | 2 | `plan_age_p99_ms` 273.2 (at most 235) |
| `wide_batch` | 3 | `plan_age_p99_ms` 241.9 (at most 235) |

The runs that missed had a median of 10,044 ppm of late ticks, and the others 3,433. No earlier commit ran on these machines, so the runs cannot
separate a regression from the busier hosts. These misses need more than late ticks to explain them:

| Scenario | Evidence | Verdict |
|---|---|---|
| `raw_frames` | 5 violations of P4 on each seed. It needs 361 MB/s. Afterwards, one TCP connection carried 67 and 74 MB/s on two of its three pairs of machines | The tunnel lacks the bandwidth, which the checker cannot know. The runs say nothing about the brain's receive path |
| `one_accelerator_48`, seed 2 | 515 of its 517 refusals were `REASON_SHED`, from 2 s after the power-on. 12 arms were in fallback at the end of the warm-up, 7 after 10 s and 4 after 20 s. Virtual time has no fallback on these seeds | Readmission is slow near the capacity, at about one arm in 3 s. What caused the shedding was not traced. Seed 1 missed too, with no late tick |
| `one_accelerator_10` | A plan age of 318-337 ms against 270 in virtual time, twice with only 3 to 5 s of steal time | Systematic, and not traced. Its limit assumes a link without delay or jitter |
| `jittery_accelerator_44` | 680-3,211 ppm, against 0-55 at `c91b70d` on other seeds and 0-10 in virtual time. On seeds 2 and 3 no request was refused, and the fallback came in bursts of a few seconds over many arms | Consistent with stalls of the brain's machine, but unconfirmed |
| `contended_two_streams`, seed 1 | Frames of 15,176 bytes with 568 ppm of late ticks, against 17,783 in virtual time. At `b1cd433` no real run missed this limit | Possibly a cost of the new link rules; not traced |

To separate a regression from the machines, `fe58273` and `a7f8d7f` then ran at the same time on one host's loopback, on seeds 1 to 3. All twelve
runs met their limits: `jittery_accelerator_44` had 6-16 ppm before and 0-6 after, and `one_accelerator_48` had none. The slow return of shed
arms on separate machines remains untraced.
