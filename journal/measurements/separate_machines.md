# Late stamping and link control on separate machines

The new [timing rules](../decisions/link/late_start.md) and [link controller](../decisions/link/link_control.md) were tuned in virtual time. Do they hold with real
processes? [Capacity](capacity_before_0.5.0.md#scenarios-with-real-processes) describes the machines. In the fleets' runs, each ledger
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
