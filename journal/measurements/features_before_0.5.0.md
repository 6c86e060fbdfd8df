# Measurements of single features, before release 0.5.0

These runs are of 0.4.0 and of commits up to b3d2116c. [The reference](../../docs/reference/performance.md) has the current figures.

## Video against JPEG

`benchmarks/video_link/run.py CLIP:START_S...` plays 12 s of real footage with sensor noise through the SDK and three brains. The link
loses 2% of the packets each way, and the owner is killed halfway. It counts every IP byte that the robot sends, and compares at
equal PSNR. Each figure is from one run on a busy 32-core host. Bytes and CPU times are for one request at JPEG quality 50 and video quality 60.

| Cameras | JPEG's bytes / video's, at quality 50, 75, 90 | Bytes: JPEG, video | Robot CPU, ms | Brain CPU, ms |
|---|---|---|---|---|
| DROID, 224 x 224: wrist, fixed | 4.9, 5.0, 4.4 | 15,001, 3,487 | 0.5, 6.6 | 0.6, 1.2 |
| The same, and a second fixed one | 6.1, 6.2, 5.5 | 21,628, 3,988 | 0.6, 9.3 | 0.8, 1.6 |
| Two-armed robot, 224 x 224: wrist, fixed | 4.1, 4.1, 4.4 | 10,437, 2,820 | 0.5, 7.5 | 0.6, 1.2 |
| The same, and the second wrist | 3.8, 3.8, 4.1 | 14,799, 4,216 | 0.6, 12.7 | 0.8, 1.9 |
| Those three at 640 x 480 | 4.0, 3.4, 4.1 | 49,655, 11,924 | 3.0, 29.5 | 3.0, 7.1 |

The median failover took 320 ms with video and 295 ms with JPEG. No run had a fallback tick. Arm processors were not timed.

## One arm on a slow link

`examples/physics_arm/run.sh --faults none none brain_kill --link-mbit-s RATE` uses the options above for two
224 x 224 cameras, 301,056 bytes raw. One run each, on a busy 32-core host. Rate, size and error are those of
the second pick, and the error is against the camera's noisy frame.

| Mbit/s | Requests a second | Bytes | Quality | PSNR (dB) | Fallback: first pick with boot, second, brain crash | Result |
|---|---|---|---|---|---|---|
| No limit | 10.0 | 17,223 | 90 | 35.9 | 8%, 0%, 0% | 3 of 3 sorted |
| 2 | 10.1 | 17,204 | 90 | 35.9 | 13%, 0%, 2% | 3 of 3 sorted |
| 1 | 10.0 | 7,932 | 62 | 33.5 | 28%, 8%, 23% | 3 of 3 sorted |
| 0.5 | 7.1 | 4,874 | 30 | 32.0 | 36%, 14%, 26% | 3 of 3 sorted |
| 0.3, three runs of 0.4.0 | 4.1-4.8 | 4,859-4,929 | 30 | 31.9-32.2 | 62-71%, 30-63%, 14-62% | 3 of 3 sorted in each. Earlier runs failed |

With `--codec video`, the arm needs half the rate:

| Mbit/s | JPEG | Video | Video's requests a second, bytes and fallback in the second pick |
|---|---|---|---|
| 0.25 | 3 of 3 sorted | 3 of 3 sorted | 5.3, 615, 0% |
| 0.2 | No grasp in 90 s | Not run | |
| 0.15 | No grasp in 90 s | 3 of 3 sorted, in two runs | 4.9, 770, 16-21% |
| 0.125 | Not run | 3 of 3 sorted, in three runs | 4.2, 663, 37% |
| 0.1 | Not run | The second pick ended in doubt | 2.7, 476, 54% |

## A fleet on a shaped link

`benchmarks/shaped_link/run.py --duration-s 20` runs arms of the public `RobotRuntime` against three brains,
through a 50 Mbit/s `tbf` queue of 100 ms, and then the same load in `fleetsim`. Every arm moves, and has three
cameras with a budget of 16 to 32 KiB. Each cell gives the kernel's figure, then the emulator's, from one run
on the same host.

| Offered load | Arms | Goodput (% of the link) | Chunks per arm and second | Fallback (ppm) | JPEG quality |
|---|---|---|---|---|---|
| 50% | 8 | 47, 50 | 10.0, 10.0 | 0, 0 | 87 |
| 100% | 16 | 94, 100 | 10.0, 10.0 | 0, 0 | 87 |
| 200% | 32 | 93, 87 | 9.4, 8.5 | 0, 495 | 55 |
| 400% | 65 | 99, 89 | 4.9, 4.2 | 15,385, 30,684 | 55 |
| 600% | 97 | 67, 71 | 2.3, 2.3 | 256,850, 229,819 | 55 |

Goodput counts an exchange as 1.15 times its observation plus 1,000 bytes. To measure your own network, enroll
test robots in a cluster with the simulated policy, and run `camera_fleet 10 30 32768 16384 CREDENTIALS...`
behind the access point.

## Video in a cell

Arms per cell whose working arms keep 9 Hz, from `benchmarks/measure_cell.py codecs --rates 10 --sizes 4000,12000,30000,65536 --seeds 1,2`
(method):

| Image quality, as JPEG | 4 kB | 12 kB | 30 kB | 64 KiB |
|---|---|---|---|---|
| JPEG | 205-214 | 147-156 | 80-88 | 34-40 |
| Its envelope | 238 | 166 | 92-94 | 43-44 |
| Video | 239-243 | 218-223 | 173-185 | 116-127 |
| Its envelope | 307-313 | 253 | 201 | 141 |

`scenarios/limits/video_cell.toml` puts 160 arms through a brain's failure and a reboot of their access point. In virtual time it meets its limits on
47 of the seeds 4001 to 4048, and none violates a promise. Working arms keep 9.3-9.7 Hz and 26.9-29.6 kB of 30, with 0-292 ppm of avoidable fallback. When all of them work, the
cell is full (journal).

## Link control

`fleetsim run FILE --virtual --seed N` on seeds 1 to 5. No run violates a promise. The scenarios without `contended_` use the FIFO link.

| Scenario | Runs within the limits | Avoidable fallback, ppm | Active arms, Hz | Their observation, kB |
|---|---|---|---|---|
| `contended_cameras` | 5 of 5 | 75-261 | 7.3-8.0 | 12.2-12.9 |
| `contended_reboot` | 5 of 5 | 1,081-1,277 | 9.7-9.8 | 0.3 |
| `contended_two_streams` | 5 of 5 | 5,636-6,207 | 9.1-9.6 | 17.4-18.8 |
| `contended_wave` | 5 of 5 | 121-216 | 4.9-5.3 | 12.0-12.3 |
| `contended_interference` | 5 of 5 | 162-438 | 5.7-6.5 | 12.1-12.5 |
| `power_on_burst` | 5 of 5 | 0 | 2.1-2.2 | 30.0 |
| `reboot_copies` | 5 of 5 | 0 | 5.1 | 0.3 |
| `small_requests_saturated` | 5 of 5 | 135-520 | 4.3-4.6 | 2.4 |
| `camera_300` | 5 of 5 | 2,565-2,871 | 9.8-9.9 | 26.8-28.5 |
| `access_point_recovery` | 5 of 5 | 1-68 | 10.0 | 0.3 |
| `lossy_link` | 5 of 5 | 99-149 | 9.7 | 0.3 |
| `saturated_access_point` | 5 of 5 | 9-46 | 4.7-4.8 | 65.5 |
| `contended_cameras_hold` | 5 of 5 | 105-202 | 9.5-9.8 | 14.2-15.1 |

The remaining figures of this section are from release 0.4.0.

Capacity has the runs with real processes on separate machines.
On one overloaded 32-core host with a load average of 56-90, `power_on_burst`, `reboot_copies`,
`small_requests_saturated`, `contended_wave` and `contended_interference` passed on seed 1. The others, on seeds 1 and 2:

| Scenario | Result |
|---|---|
| `contended_cameras` | **Both miss:** 8,984 ppm at 6.0 Hz, and 1,416 ppm at 6.9 Hz |
| `contended_two_streams` | **Both miss:** 8.6-8.7 Hz, with 14 and 17 kB |
| `contended_reboot` | **Seed 1 violates P5** after the reboot, with 6,002 ppm. Seed 2 passes |

In ns-3, `contended_cameras` with 6 s of warm-up and 6 s measured, on one seed, gives working arms 8.4 Hz
with 269 ppm. The model gives 8.0 Hz with 339 ppm. Through the reboot of `contended_reboot`, with 8 s measured, all arms
are back in 557 ms, against 517 ms in the model, and no promise is violated.

Arms per cell whose working arms keep 9 Hz, from `benchmarks/measure_cell.py capacity --seeds 1 --rates 10` (method):

| Observation | 256 B | 4 kB | 12 kB | 30 kB | 64 KiB |
|---|---|---|---|---|---|
| fleetbrain | 402 | 307 | 210 | 114 | 51 |
| Envelope | 576 | 411 | 281 | 153 | 67 |

When a FIFO link with 40 camera arms and a 1 s queue falls from 200 to 50 Mbit/s, an arm has a mean of 115-135 ms of fallback (two seeds).
Capacity has the goodput against the offered load, and camera images a real link.

Without RTS/CTS, 300 arms with 12 kB at MCS 4 had 3% fallback. One 802.11ax cell carries about 2,100 requests a second, however small they are.

## A brain's packet path

`benchmarks/brain/measure_packet_path.py` runs one real brain with an instant policy, and arms at 10 Hz on
loopback. These are three runs on an idle 32-core AMD EPYC guest, with `rmem_max` at 4 MiB. The kernel
coalesces the packets there; without that (`UDP_GRO`), a MiB takes 2.4-2.8 ms.

| Options | Received, MB/s | Brain's CPU time a request | Avoidable fallback, ppm |
|---|---|---|---|
| `--arms 27 --bytes 65536` | 18 | 263-300 us | 0 |
| `--arms 12` (1 MiB, 4 cores) | 117-122 | 1.39-1.61 ms | 0 |
| `--arms 110` | 1,100-1,103 | 1.32-1.53 ms | 0 |
| `--arms 64 --cores 1`, which overloads it | 273-418 | 1.25-1.58 ms | 0, 0, 1,125 |

`scenarios/capacity/raw_frames.toml` passes there on seeds 9, 202 and 542, with 0-22 ppm and 618-748 us a request.

## A second radio

In `scenarios/limits/second_radio.toml`, 300 camera arms lose their access point for 10 s, and a brain dies meanwhile. Working arms fall back for
0.4 to 5 ppm of their ticks, and 4% of the bytes take the modem (`fleetsim run --virtual`, seeds 601 to 603).
A horizon of 500 ms is too short for a brain's failure behind a modem (journal).

## Worker caches

`scenarios/capacity/two_stage.toml` has perception of 12 + 9b ms at 2 Hz, and an action stage of 6 + 1b ms at 10 Hz, for b robots.
One of nine brains is killed. The ranges are over seeds 11 to 13 in virtual time, with `robots` and the policy's keys changed.

| Policy | Arms for each remaining accelerator | Rate, Hz | Avoidable fallback, ppm |
|---|---|---|---|
| Both stages at 10 Hz | 8 | 9.88-9.94 | 0-37 |
| | 9 | 9.29-9.33 | 0-19 |
| With the cache | 26 | 9.92-10.03 | 4-12 |
| | 28 | 9.77-9.96 | 0-30 |

## Rollouts

When 4,000 simulated arms changed their version (`rollout_fleet`, seeds 1 to 3), no attempt ran both, and avoidable fallback was at most 0.4 ppm.

## Recording

The host has 32 cores and a load average above 30. In three runs of `benchmarks/robot/run.py 4 65536`, recording raises a paced
tick's median from 5.4-5.7 us to 6.9-7.2 us, and the runtime's threads from 0.62-0.75% of a core to 0.82-0.88%.
`benchmarks/recording/run.py 10:8 10:8 10:224 10:224 40:224` gives these times, with a policy of a few NumPy calls:

| Recording | Size | Write and sync | Read in Python | Replay |
|---|---|---|---|---|
| 10 s, 192-byte images | 0.9 MB | 26-37 ms | 12-30 ms | 66-188 ms |
| 10 s, 150 kB images | 16 MB | 140-162 ms | 27-43 ms | 158-212 ms |
| 40 s, 150 kB images | 64 MB | 418 ms | 129 ms | 417 ms |

LeRobot 0.7.2 has loaded every row and video frame of a v3.0 export. LeRobot 0.3.3 has opened a v2.1 export, but its video reader could not be run.

## Chunk timings

The timings and traces take 1.3% of the brains' CPU time at 27 arms each, and 0.7% with 1,000 arms on one brain. These are shares of `perf` samples in
`benchmarks/brain/run_benchmark.py`; the measurement says what they omit.
