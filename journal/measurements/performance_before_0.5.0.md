# Performance, before release 0.5.0

This was the manual's page at commit b3d2116c. "Current" and "now" mean the commit that a section names, or an earlier one than that.
[The reference](../../docs/reference/performance.md) has the current figures.

[Capacity](capacity_before_0.5.0.md) has the arms per accelerator and per access point, and the runs with real processes. The
policy is a timed wait, and the arms and Wi-Fi are simulated. [Scenarios](../../docs/reference/scenarios.md) defines the keys.

The sections on virtual time, the brain, camera images, large observations and client overload describe the current code, and that on the
robot runtime nearly so. **The other sections were measured on release 0.1.0** (commit `56d5fd5`), and have not been repeated.

## Scenarios in virtual time

Seed 1 of each scenario.

| Scenario | Avoidable fallback, ppm | Latency p99, ms | Plan age p99, ms | Chunks/s |
|---|---|---|---|---|
| `access_point_reboot` | 2.46 | 60.4 | 185 | 9.96 |
| `bad_inputs` | 0 | 39.6 | 172 | 9.94 |
| `camera` | 6.56 | 128 | 310 | 9.7 |
| `demo` | 40.7 | 140 | 672 | 6.44 |
| `fleet` | 0 | 60.6 | 182 | 9.96 |
| `ledger_faults` | 0 | 45.6 | 169 | 9.98 |
| `overload_150` | 0.833 | 66.3 | 365 | 6.07 |
| `overload_300` | 247 | 90.1 | 681 | 3.21 |
| `paused_brain` | 0 | 61 | 183 | 9.98 |
| `peak_500` | 0.333 | 67.3 | 191 | 9.96 |
| `peak_800` | 0.167 | 67.3 | 191 | 9.95 |
| `rack_failure` | 0.312 | 63.8 | 188 | 9.96 |
| `small` | 0 | 41 | 275 | 9.92 |

## Motion quality

The largest commanded change in one tick, over what the joint's limit allows, in `peak_500.toml` (virtual
time, seed 1). At most 1 is within the limits; the limiter holds the acceleration at exactly 1.

| At | Position step | Acceleration |
|---|---|---|
| A chunk boundary | 0.88 | 1.0 |
| A handover | 0.75 | 1.0 |
| Fallback entry | 0.78 | 1.0 |

## Separate machines

These runs are of release 0.1.0. [Capacity](capacity_before_0.5.0.md#scenarios-with-real-processes) has those of the current code.
Each machine runs `fleetsim run FILE --host ... --brain-hosts ... --robot-hosts ...`, and
`fleetsim check` merges the histories ([real_runs.md](../../docs/reference/real_runs.md)). The machines
are AMD EPYC virtual machines with 3 to 8 cores on shared hosts, at MTU 1,500. Their network is a
user-space tunnel with a round trip of at least 2 ms that runs on the same cores. Their speed and steal
time vary between machines and runs. Each row is one run, of seed 1 unless stated, and none was repeated.

| Run | Machines: brains + arms | Exit | Avoidable ppm | Latency p99 | Plan age p99 | Longest recovery | Picks saved / physical | Late ticks |
|---|---|---|---|---|---|---|---|---|
| `design_point.toml` (40,000 arms, 960 brains) | 125 + 125 | 0 | 4.4 | 75 ms | 231 ms | 349 ms | 334,381 / 334,381 | 0.17% |
| The same, seed 2 | 125 + 125 | 0 | 9.8 | 72 ms | 224 ms | 624 ms | 333,354 / 333,354 | 0.14% |
| The same, seed 3 | 125 + 125 | 0 | 3.9 | 72 ms | 222 ms | 351 ms | 333,149 / 333,149 | 0.15% |
| `machines/design_point_150.toml` (6,250 arms, 150 brains, no faults) | 15 + 20 | 0 | 1.4 | 70 ms | 215 ms | 180 ms | 31,545 / 31,545 | 0.52% |
| `benchmarks/ledger/large_site.toml`: 20,000 arms in one site, 480 brains | 77 + 51 | 0 | 1.0 | 63 ms | 216 ms | 265 ms | 100,334 / 100,334 | 0.27% |
| `peak_800.toml`, and a machine with 5 brains loses power for 6 s | 30 + 14 | 0 | 0.5 | 79 ms | 228 ms | 321 ms | 11,206 / 11,206 | 0.38% |
| `machines/power_loss.toml`: 1, 3 and all 5 machines lose power; 2 partitions | 5 + 1 | 0 | 22,809 | 47 ms | 215 ms | 4,012 ms (410 ms while P4 was in force) | 10,330 / 10,330 | 0.01% |
| `benchmarks/generate_soak.py`: 21 minutes, 441 faults, 630 arms | 5 + 1 | 0 | 32 | 60 ms | 264 ms | 2,230 ms (713 ms while P4 was in force) | 91,363 / 91,363 | 0.04% |

**The design point met its limits in all three runs**, and no run violated a promise. The last two rows
include outages of every brain or of all of a site's replicas, which suspend
[P4](../../docs/guarantees.md); their only limit is on task completion.

The design point's runs used the same machines. They were chosen before the first run, by an 8 s probe
of steal time: the worst 6 of 130 robot machines ran no arms, and the 5 best brain machines each ran one
replica of the largest site. The other brain machines ran up to 8 brains, and each robot machine at most
400 arms. A robot machine that stalls throughout a run can put the plan age over its limit of 250 ms
([journal](design_point.md)). A hardware network was not measured.

After a cold start the whole fleet was under cloud control in 1.1 to 1.6 s, and the 20,000-arm site in
2.5 s (limit: 5 s).

`benchmarks/sample_brains.py CONFIG --duration-s 4` reads each brain's metrics during a run. These are
means at the design point's workload, from `machines/design_point_150.toml` and the three runs of
`design_point.toml`:

| Brain | CPU at 150 / 960 brains | Resident size | Sent to peers |
|---|---|---|---|
| Without a replica | 3.1% / 3.1% of a core | 24 / 25 MiB | 7.9 / 8.4 kB/s |
| Follower | 12% / 9% | 31 / 31 MiB | 33 / 25 kB/s |
| Leader | 22% / 19% | 32 / 33 MiB | 352 / 296 kB/s |

A leader's cost follows its site's size. The maxima at 960 brains were 45%, 53 MiB and 1.25 MB/s.

## Brain

Real processes under simulated arms, with encryption and the checker on, over loopback. The machine is
an otherwise idle 32-vCPU AMD EPYC guest, whose host has other tenants. CPU time is the whole process's, the ledger
included. Lists and ranges cover three runs of commit `c91b70d` at seed 1, alternating with release 0.2.0.
`camera` and `saturated_access_point` ran at the same time.

```
benchmarks/run_scenarios.py FILE --keys brain_cpu_us_per_chunk,brain_rss_max_mib,fallback_ppm
benchmarks/brain/run_benchmark.py capacity --seconds 6 --arms 3000  # instant policy, one core, no replica
```

| Workload | Version | CPU per chunk, us | Resident, MiB | Latency p99, ms | Plan age p99, ms | Avoidable ppm | Total ppm |
|---|---|---|---|---|---|---|---|
| `peak_500` (target: 75 us) | Current | **110, 97, 95** | 37-38 | 86-100 | **253**, 194, 194 | 0.5-1.8 | 710-764 |
| | 0.2.0 | 94, 96, 91 | 32 | 69-70 | 192-196 | 0.6-1.2 | 898-916 |
| `dense_fleet` | Current | 176, 164, 159 | 37 | 99-100 | 528-533 | 21-32 | 540-561 |
| | 0.2.0 | 148, 155, 152 | 32 | 84 | 608-614 | 43-66 | 907-943 |
| `camera` | Current | 407, 375, 397 | 38 | 127 | 265-286 | 1-15 | 5,868-5,883 |
| | 0.2.0 | 431, 365, 361 | 33-34 | 130 | 288-291 | 0-12 | 6,337-6,367 |
| `saturated_access_point` | Current | 853, 796, 834 | 36-37 | 135-138 | 446-454 | 6-17 | 751-817 |
| | 0.2.0 | 902, 814, 810 | 31-32 | 106-107 | 435-439 | 0-5 | 936-947 |
| 3,000 arms on one core (target: 18 us) | Current | **25, 30, 23** | 38-41 | 31-55 | | 0, 96, 0 | |
| | 0.2.0 | 24, 21, 17 | 29-31 | 27-29 | | 0 | |

**Both CPU targets are missed.** Total fallback is lower than in 0.2.0, but memory is higher, and so are CPU time and
latency in most rows. No run violates a promise. One misses a limit, the plan age of `peak_500`; the hypervisor withheld
CPU time from it, and 3% of its ticks were late. The [profile](../decisions/brain/packet_overload.md) has no dominant function.

### At the limit for small packets

Up to 8 shards decrypt and encrypt in parallel, and one thread at a time schedules. A brain plans for 80% of its measured limit. Beyond that it
[lowers the rates](../../docs/design/scheduling.md), and then sheds arms, whose retry interval grows from 0.4 s to 1 s.
It tells arms to send no copies, skips those that arrive, and withholds its own if the minimum rates need half of the limit.

`benchmarks/chunk_load/run.py` runs one brain with an instant policy and no replica under arms without ticks, which check every chunk and cost 15-16 us each.
These are three runs that alternate with 0.4.0, on a 32-vCPU AMD EPYC guest. The hypervisor withheld 5% of the CPU time from the third.
A surge triples the arms for 2.5 s, at `--min-rate-hz 10`. Its goodput is relative to the rate before it.

| Options | Figure | 0.4.0 | Now | Target |
|---|---|---|---|---|
| `--arms 17000 --workers 2`, 8 cores | Thousand chunks a second | 16, 6, 13 | **148, 138, 134** | 160 |
| `--arms 16000 --surge-arms 32000 --workers 2` | Goodput | | **61%, 81%, 51%** | 90% |
| | Recovery, s | | **Over 2.4**, 0, 1.4 | 2 |
| `--arms 4500 --surge-arms 9000 --copies 1 --brain-cores 1` | Goodput | 76%, 48%, 76% | 112%, 98%, 106% | 90% |
| | Recovery, s | Over 2.4 | 0 | 2 |
| `--arms 27 --max-batch 8 --batch-base-ms 8 --per-robot-ms 2` | CPU time a chunk, us | 64, 72, 70 | **76, 74, 84** | As 0.4.0 |

The scheduling thread sets the limit on 8 cores, and each further arm costs it refusals and ledger calls. The [journal](../decisions/brain/surge_admission.md) has further runs, which vary widely with the host.
The checker knows only the policy's capacity, so it does not suspend P4 at this limit.

## Command line

`benchmarks/brain/time_commands.sh CONFIG_FILE SITE`, one run each, on the machine of the
[brain](#brain) benchmarks. The large cluster is `fleetsim run --keep-running` of `scenarios/fleet.toml`
with `preloaded_picks = 200000`.

| Command | 3 brains, no robot | 150 brains, 4,000 arms, 200,000 picks a site |
|---|---|---|
| `status`, `brain list`, `config reload` | at most 0.02 s | 0.07-0.10 s |
| `config check`, `ledger status`, `robot list`, `robot show`, `task submit`, `task show` | at most 0.02 s | at most 0.04 s |
| `task submit --file`, 50,000 tasks | 0.7 s | 0.8 s |
| `task list`, 50,000 tasks | 0.6 s | 1.0 s |
| `picks`, 100,000 picks | | 0.8 s |
| `robot enroll`, 1,000 robots | 0.7 s | 0.5 s |

## Robot runtime

`benchmarks/robot/run.py 4 256` drives the 6-joint toy arm from a live three-brain cluster, and fails on
any allocation, fallback tick or velocity above its limit. The times are ranges over three runs on a
32-core virtual machine at load average 40, without a real-time priority. Each includes one clock
reading. The control is four dependent memory loads at the same pace.

| `compute_command` is called | Ticks a run | p50 | p99 | p99.9 (target: 2 us) | Control p50 | Control p99.9 |
|---|---|---|---|---|---|---|
| Back to back | 2,000,000 | 0.27-0.40 us | 0.48-0.56 us | 0.54-1.5 us | | |
| Every 5 ms, spinning in between | 800 | 0.7-1.8 us | 2.6-3.6 us | 4.8-15 us | 0.1-0.3 us | 1.0-1.4 us |
| Every 5 ms, sleeping in between | 800 | 1.8-2.2 us | 3.5-4.9 us | 5.8-10 us | 0.5-0.6 us | 1.2-5.2 us |

Checks that were added after this table make a paced tick slower: p50 is now 3.1 us after a sleep, against 1.6 us
in 0.1.0 on the same host. In the table, the target is met back to back and **missed at the real pace**, in all six measurements. Other work
evicts the caches within 5 ms. Bare metal was not measured.
The tick prefetches its code and data, allocates nothing and makes no system call.

CPU and memory are from three runs of `benchmarks/robot/run.py 10` on the machine of the [brain](#brain) benchmarks.

| Observation | The runtime's threads (target: 1% of a core) | Peak resident size of the process (target: 16 MiB) |
|---|---|---|
| 256 bytes | 0.18-0.19% | 5.2-5.3 MiB |
| 64 KiB | **1.02**, 0.78, 0.78% | 5.5 MiB |

The caller's own 200 Hz loop takes a further 0.5-0.8%, most of it for sleeping and waking.

## Policy adapters

`build/release/bin/policy_adapter_benchmark` times 1,000 calls of each adapter with a model that takes
no time, and checks every chunk against its input. Ranges are over three runs on the same machine.
The openpi times include the Python stand-in server.

| Adapter | Batch | p50 | p99 |
|---|---|---|---|
| Python | 1 x 256 bytes | 0.14-0.19 ms | 0.2-0.3 ms |
| Python | 8 x 256 bytes | 0.23-0.31 ms | 0.4-0.5 ms |
| Python | 8 x 64 KiB (target: 1 ms) | 0.32-0.51 ms | 0.4-2.4 ms |
| Python | 8 x 1 MiB | 1.8-2.8 ms | 2.4-5.5 ms |
| openpi | 256 bytes | 0.22-0.38 ms | 0.3-1.3 ms |
| openpi | 64 KiB | 0.44-0.63 ms | 0.6-2.0 ms |
| openpi | 294 KiB (two raw 224 x 224 images) | 1.0-1.3 ms | 1.8-2.2 ms |
| openpi | 1 MiB | 3.2-3.6 ms | 6.2-8.2 ms |

## Camera images

One brain with 8 Python workers on 10 cores of an idle 32-core EPYC guest, batches of up to 8, and three JPEG frames a request: 30 kB at
224 x 224, and 150 kB at 640 x 480. The model is a timed wait; no GPU was measured. Ranges are over three runs of 3 s that alternate
with 0.4.0. No image or arm position was wrong. `benchmarks/camera_path/run.py --size 640x480 --request-bytes 150000 --batch-ms 80 --arms 100`
runs such a load, and checks every image. The third run had steal time.

| Frames, model, arms | Figure | 0.4.0 | Now | Target |
|---|---|---|---|---|
| 224 x 224, 20 ms, 330 | Model busy | 64-66% | 95.2-95.7% | 95% |
| 640 x 480, 80 ms, 100 | Model busy | 62-64% | 98.6-98.7% | 98% |
| 224 x 224, 5 ms, 850 (0.4.0: 550) | Requests a second | 3,750-3,830 | 8,150, 7,580, **7,180** | 7,500 |
| 640 x 480, 5 ms, 250 (0.4.0: 170) | Requests a second | 1,030-1,120 | 1,830-1,900 | 1,700 |

A worker waits 0.7-0.8 ms between two batches; Linux before 6.12 adds about 0.2 ms. With the 80 ms model, the median start delay is 103-108 ms, and was 154-184 ms.

## Large observations

`build/release/bin/fragment_repair_benchmark` sends messages over an emulated 300 Mbit/s link with
5 ms of delay and 2 ms of jitter, in virtual time, and compares each delivered message with the one
sent. The limit for 64 KiB is about 7 ms: the delay plus the airtime.

| Message and loss | Missed a 100 ms deadline | p50, ms | p99, ms | Bytes per byte |
|---|---|---|---|---|
| 5.5 KiB, 0.5% | 0 | 7.8 | 12.7 | 1.29 |
| 64 KiB, 0.5% | 0 | 12.5 | 28.3 | 1.14 |
| 64 KiB, 3% | 0 | 14.1 | 41.3 | 1.15 |
| 64 KiB, 0.5%, 30 ms of delay | 0.9% | 37.5 | 44.3 | 1.14 |
| 1 MiB, 0.5% | 0 | 42.1 | 69.1 | 1.13 |

[Large observations](../../docs/design/large_messages.md) has a brain's CPU time for them.

## Ledger

All on an otherwise idle 32-vCPU AMD EPYC guest, with every node, the clients and one disk on that machine.
Build with `scripts/build.sh all`. Each benchmark reads back every acknowledged record.

### Writes against etcd

`benchmarks/ledger/run.sh writes --seconds 3 --rounds 2` runs three replicas (HTTP, one task a request)
and three etcd 3.4.23 nodes (gRPC) alternately, with 256 clients on all three nodes, random ids and
64-byte values. The target is twice etcd's rate at no higher p99. The command ran three times, alternating
with the baseline, `bf4cfda`.

| Version | Writes/s | p99 | etcd writes/s | p99 | Ratio in each run |
|---|---|---|---|---|---|
| Current | 68,800-76,100 | 5.6-7.1 ms | 25,000-35,900 | 19-24 ms | 2.12, 2.21, 2.44, 2.51, 2.57, 2.76 |
| Baseline | 19,500-27,700 | 16-22 ms | 24,000-36,300 | 19-27 ms | 0.63-0.85 |

The target is met in every run. The four highest ratios are from runs in which the hypervisor withheld some
CPU time, and etcd was slower. The limit is the leader's ledger thread, at about 14 us a write. No run had an
election or a retry.

### Labels

`build/release/bin/ledger_assignment` queues 200,000 tasks, and measures the state machine's CPU time while 4,000 robots
take one each. Three runs, on a busy host:

| Tasks | One assignment | Finding the unassignable tasks for a status |
|---|---|---|
| Without labels | 3.3-3.4 us | 0.01 ms |
| 1,000 label sets; each robot matches one | 4.3-6.2 us | 0.6-1.0 ms |
| 1,000 label sets; each robot matches all | 67-69 us | 0.8-1.2 ms |

### CPU time of a write

`benchmarks/ledger/run.sh cpu OLD/bin NEW/bin --seconds 3 --rounds 6` alternates two builds. On a host with a load average of 37,
three replicas together took 114-127 us for a task (median 116), and those of release 0.2.0 took 104-122 us (median 116).

### Write pause after the leader fails

`benchmarks/ledger/run.sh failover`: default settings, 15 failures of each kind. The target is a median
of 300 ms.

| Failure | Median | Range |
|---|---|---|
| SIGKILL: connections close | 12 ms | 9-16 ms |
| SIGSTOP: silent, as a power loss | 170 ms | 159-224 ms |

`benchmarks/ledger/run.sh elections --seconds 15` overloads the host with 8 spinning processes a core
and one that syncs 64 MiB in a loop. Three runs had **no election**; the slowest write took 212 ms.

### History

`benchmarks/ledger/run.sh history` takes about 13 minutes and 20 GB. Ids are random 16-character
strings, and tasks have no payload. The two clusters take turns with each request. One run:

| | 10,000 picks | 55 million picks | Target |
|---|---|---|---|
| Restart after SIGKILL until caught up, worst of 3 | 0.16 s | 0.21 s | 2 s |
| Peak resident memory of any replica | 30 MiB | 262 MiB | 512 MiB |
| Task lookup, p50 / p99 | 0.48 / 0.98 ms | 0.54 / 1.17 ms | Equal |
| The same from the rebuilt replica alone | 0.26 / 0.65 ms | 0.28 / 0.69 ms | Equal |
| Feed page of 100 at a random cursor, p50 / p99 | 0.68 / 1.30 ms | 0.77 / 1.48 ms | Equal |
| The same from the rebuilt replica alone | 0.53 / 1.22 ms | 0.62 / 1.49 ms | Equal |
| Duplicate ids refused | 6,000 of 6,000 | 6,000 of 6,000 | All |
| Rebuild of an empty replica | 0.2 s | 196 s | |
| Writes during the rebuild, p99 / max | 8 / 9 ms | 27 / 41 ms | |
| Backup | 0.1 s | 161 s | |
| Bytes a pick, on disk / in a backup before compression | 88 / 123 | 71 / 94 | |

"Equal" is **missed** by 8-17% at the median: a random old record is in no block cache, so its
blocks are read and decompressed. The machine's page cache could hold all the files.

### Retention

`benchmarks/ledger/run.sh retention` archives and purges 1 million picks on three replicas. One run, on 32 cores at a
load average of 77:

| | |
|---|---|
| Bytes a pick, in a compressed backup / in the archive | 48 / 36 |
| `ledger archive` | 157 s |
| Submissions meanwhile, p99 / max | 56 / 144 ms |
| First page of tasks afterwards, until the next memtable flush, p50 / max | 40 / 90 ms |
| Bytes a pick on disk, before / in table files afterwards, with its tombstone | 75 / 37 |
| Peak resident memory of any replica | 227 MiB |

### Robots' calls under client overload

`benchmarks/ledger/run.sh clients --seconds 5`: 500 arms and three replicas. Ranges are over three rounds,
on 32 cores that other work kept at a load average of 34 to 50. No run had an election.

| Load | Robots' calls, p50 | Slowest | Peak memory | Tasks a second |
|---|---|---|---|---|
| None | 6-9 ms | 40-46 ms | 84-86 MiB | |
| 8 clients submit 10,000 tasks at a time | 7-15 ms | 32-79 ms | 144-198 MiB | 77,000-154,000 |
| 160 such clients | 13-14 ms | 57-105 ms | 260-270 MiB | 60,000-86,000 |
| 32 clients submit 8 MB at a time | 6-8 ms | 42-64 ms | 243-294 MiB | 3,700-4,100 |
| 304 clients list tasks with 4 KB payloads | 5-7 ms | 27-53 ms | 97-103 MiB | |
| 32 clients send invalid 8 MB bodies | 8-13 ms | 38-75 ms | 190-224 MiB | |

### Chunk latency beside ledger work

`benchmarks/ledger/run.sh interference --seconds 10 --rounds 2`: four brains serve 100 arms while they
replicate another site with 1 million picks. Ranges are over the two rounds. No run had an avoidable
fallback tick.

| Ledger work | p50 | p99 | p99.9 |
|---|---|---|---|
| None | 39.0 ms | 54.0-54.5 ms | 61.5-62.0 ms |
| Seven or eight bursts of 50,000 tasks | 39.0-39.5 ms | 55.0 ms | 62.0-62.5 ms |
| Two or three snapshot transfers | 39.0-39.3 ms | 54.5-55.6 ms | 60.0-63.5 ms |
| Five or six compactions of the whole history, on all replicas at once | 39.0 ms | 54.5-56.0 ms | 59.5-64.5 ms |

## Largest site

`benchmarks/ledger/run.sh site --arms N --duration-s 6` runs 40 brain processes, five of them
replicas, and arms that make only their ledger calls: a sync a second, and 600 picks an arm-hour.
It powers all arms on at once, kills the leader, and checks that each task is picked once and is in
the feed once. The limit is the leader's one ledger thread. Three runs each, on the machine of the
[ledger](#ledger) benchmarks.

| | 20,000 arms | 40,000 arms |
|---|---|---|
| Syncs; picks a second | 26,500; 3,300 | 51,800-52,100; 6,600-6,700 |
| Leader's busiest thread; peak memory | 71-79%; 72 MiB | 99%; 101 MiB |
| Cold start, until all have booted | 0.3-0.4 s | 0.5-0.6 s |
| Saving a pick, p99 | 34, 35, 36 ms | 82, 76, 58 ms |
| Slowest save around a SIGKILL of the leader | 0.32, 0.32, 0.55 s | 0.59, 0.75, 0.56 s |

One ledger carries 20,000 arms if its thread has a core of its own, and 40,000 saturate it. With less CPU
time no answer is wrong, but it [falls seconds behind](largest_site.md).
With chunks as well, 20,000 arms on 480 brains meet their limits on [separate machines](#separate-machines).

## Endpoints and commands

`benchmarks/ledger/run.sh endpoints` calls a follower of three replicas while arms pick. Each cell is
p50 / p99 in ms, of 200 requests, 20 bulk submits or scrapes, or 10 commands. One run on an otherwise
idle 32-vCPU AMD EPYC guest.

| Request | 40 arms, 10,000 picks | 4,000 arms, 10 million picks |
|---|---|---|
| `POST /tasks` | 1.7 / 2.8 | 2.1 / 4.0 |
| `POST /tasks`, 1,000 tasks | 13 / 17 | 18 / 23 |
| `POST /tasks/{id}/cancel` | 1.7 / 2.5 | 1.9 / 3.2 |
| `GET /tasks/{id}` | 0.5 / 1.0 | 0.8 / 2.2 |
| `GET /tasks`, 100 tasks | 1.0 / 2.3 | 1.8 / 4.2 |
| `GET /tasks`, 1,000 tasks | 3.8 / 5.5 | 7.3 / 11 |
| `GET /picks`, 1,000 picks | 2.7 / 3.9 | 4.8 / 7.6 |
| `GET /counts`, a year | 1.2 / 1.8 | 1.9 / 3.3 |
| `GET /status` | 0.5 / 1.1 | 0.9 / 2.5 |
| `GET /robots?limit=1000` | 0.6 / 4.9 (40 robots) | 4.5 / 7.9 |
| `GET /robots?mode=local` | 0.5 / 1.2 | 0.8 / 2.8 |
| `GET /robots/{robot}` | 0.5 / 0.9 | 0.7 / 2.0 |
| `GET /ledger` | 0.4 / 3.2 | 0.6 / 1.6 |
| `GET /metrics`, at the leader | 1.6 / 3.0 | 1.3 / 2.5 |
| `fleetbrain status` | 22 / 25 | 24 / 33 |
| `fleetbrain robot list`, all robots | 19 / 21 | 90 / 109 |
| `fleetbrain robot show` | 19 / 20 | 21 / 27 |

`benchmarks/measure_dashboard.py URL TOKEN_FILE` watches a site's page in Chromium for 20 s. With 3 sites, 7 brains and
100 arms, on a busy host, it had 697 elements, used 9.8% of the main thread, and had no task longer than 50 ms.

## Consensus core

`build/release/bin/raft_core_benchmark` runs a whole group on one thread, with serialized messages,
100-byte commands and no disk, and checks every applied command. The limit is one core. Entries per CPU
second, as the range of three runs on the machine of the [brain](#brain) benchmarks:

| Members | 1 entry a batch | 16 | 256 |
|---|---|---|---|
| 3 | 150,000-152,000 | 497,000-506,000 | 493,000-504,000 |
| 5 | 67,000-74,000 | 244,000-259,000 | 167,000-240,000 |

[consensus.md](../../docs/design/consensus.md) has the simulated election times, and
[comparison.md](comparison_before_0.5.0.md) the figures against a conventional design.

## Simulator

On a 32-vCPU AMD EPYC guest. The times include the checker.

| Command | Simulated | Wall time | CPU time | Peak memory | Other work |
|---|---|---|---|---|---|
| `taskset -c 0,1 fleetsim run scenarios/fleet.toml --virtual --output DIR` | 52 s | 28, 34 and 28 s | 54 to 67 s | 201 MiB | None |
| `fleetsim run scenarios/design_point.toml --virtual --threads 22 --output DIR` | 62 s | 138 s | 2,392 s | 2.5 GiB | On the other cores |
| `fleetsim fuzz --seeds 9000001-9100000 --jobs 14` | | 413 s | 4,950 s (49 ms a seed) | | Load average 25 |

The target is `fleet.toml` at least as fast as real time, and on two cores it runs 1.5 to 1.9 times as fast. Its
history, which is streamed to disk, takes 60 MB. The CPU times include polling at the barriers.
`benchmarks/compare_simulators.py 'fuzz --seeds 1-200' OLD NEW` compares two builds on a busy host.

## Checker

`fleetsim check` on the virtual-time history of `design_point.toml` (40,000 arms, 320 million measured
ticks, 674 MiB on disk) takes 1.2 to 1.3 s, 21 to 23 CPU-seconds and at most 736 MiB, in three runs on 22 cores.
