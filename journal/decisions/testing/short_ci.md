# A short CI

**Problem.** The run of 0.4.0 took 80 minutes on 32 cores, about half of them with one stage alone on the host. Known failures were
whole lines, such as `latency_p99_ms = 80.25`, so two branches that passed could fail together. The aim is 30 minutes from a cold cache.

All figures are from one 32-core virtual machine that other builds kept at a load average of 30 to 90, unless they say otherwise.
CPU times there vary by about 20%.

## Compiling the tests

CPU seconds with g++ 12:

| Option | `-O2` | `-O1` | `-Og` | `-O0` |
|---|---|---|---|---|
| `retention_test.cpp` alone | 13.1 | | | |
| The same, with a precompiled header of GoogleTest, protobuf and the standard library | 14.7 | 9.6 | 8.3 | 8.3 |
| Twelve of the ledger's test files as one unit | 26.6 | 22.8 | 15.3 | 15.0 |

The first guess was a precompiled header. It gained nothing measurable at `-O2`, and with one, ccache also hashes the checkout's path in a `-D` option.
Batches of twelve at `-Og` were chosen: all tests, benchmarks and the Python module now build in 8.3 CPU minutes. The tests' other files hold
the simulations, and stay at `-O2`.

A plain unity build needs unique names in 230 anonymous namespaces, and lets two branches that each compile fail together. The build therefore
copies each test file, and nests its anonymous namespace in one named after the file. `UNITY_BUILD_UNIQUE_ID` does the same, but needs a macro in every file.

Two dependencies serialized the build. `fleetsim` waited for `fleetbrain` to link, which also made every planted bug build the server. The copies waited for
the libraries of their test, until they got a target of their own.

The cache is shared: a second checkout built all release targets in 38 s.

## One queue

The 296 cases take 4,200 s in total, and 714 s of CPU time. The system tests take 1,270 s, and 306 s of CPU time. They mostly wait.

| Option | Result |
|---|---|
| Wall-clock stages alone on the host, one at a time | The old run: about 40 minutes with the host mostly idle |
| One queue on disjoint cores, then the batch work | Estimated at 13 + 11 minutes, from the jobs' times. Not run |
| The same, with the batch work under `SCHED_IDLE` on the same cores | Chosen |

A case gets two cores, a system test two to four, and three or four under a sanitizer. In two earlier runs at a load average of up to 90, about 750 such jobs
had no failure that depended on timing. `packet_limit_starves_active_arm` needs four cores. On two it would end in `ERROR`, which its entry allows, so it gets six.

What went wrong:

- **`nice` did nothing between shells.** With autogroups, Linux gives each session an equal share. The batch jobs of a run got 3.4 cores beside eight other
  busy sessions, and a wall-clock job in the same session would have shared that. Each wall-clock job now has its own session. A run still needs an otherwise idle host to be quick.
- **A network namespace was not enough.** The policy's isolation looks for other brains in `/proc`, so a brain of another job stopped the worker
  of two unit tests. Each job now has a PID namespace too, and those tests run alone.
- **CTest failed twice with "Maximum recursion depth".** While CMake 3.25 configures, each test program's CTest file includes itself, and every
  `scripts/build.sh` of another job configured again. It now configures only a new directory. The first time, the wrong guess was a second `gtest_discover_tests`.
- **A wide batch job blocked the queue** while it waited for ten free threads. A batch job now starts when one is free.

## What runs only in the full run

| Work | CPU time | In every run |
|---|---|---|
| A scenario | About 1 s per 1,000 robot-seconds, for each seed | Five seeds up to 20,000 robot-seconds, and one above |
| The two design points, on five seeds | About 2,400 s for one run of the smaller | None |
| clang-tidy | 38 minutes for the unity build | The affected units of the unity build: about 120, in place of each file |
| Unit tests under ThreadSanitizer | 1,900 s | Without the 630 s of programs that start no thread |
| Planted bugs | 48 minutes for 38 of the 39 | Those whose entry, edited files or detector have changed |

The builds take 47 CPU minutes with ASan and UBSan, 22 with TSan, and 9.5 for release 0.4.0. 3,000 fuzzer seeds take 8.

## The first whole run

At 0961f618, 521 jobs took 17.5 minutes and 366 CPU minutes. The limit for that work on 32 cores is 11.4 minutes. Other processes took about a fifth of the
host. The release build was mostly in the cache, and adds about 20 CPU minutes without it; the sanitizers' builds were not. Ten jobs failed, each by a fault of the product or of a test.

| Stage | Start, s | End, s | CPU time, s |
|---|---|---|---|
| `build` | 0 | 459 | 5,475 |
| `scenarios` | 459 | 1,029 | 3,319 |
| `planted_bugs`, 38 of 39 | 1 | 1,019 | 2,878 |
| `lint` | 0 | 634 | 2,300 |
| `asan`, `asan_system` | 459 | 896 | 2,047 |
| `tsan`, `tsan_system` | 265 | 896 | 1,888 |
| `sweep`, `seeds` | 268 | 652 | 1,802 |
| `cases`, `system`, `test` | 0 | 898 | 1,457 |
| The other eight | 5 | 853 | 739 |

All but three jobs had ended at 898 s. The last were a planted bug that was missed, and so ran all its 10,000 seeds, and two scenarios with large frames,
whose cost the robot-seconds underestimate. Those two now start early. A whole `--full` run has not been timed.

## Known failures

- **Ceilings** are 1.5% to 6% beyond the worst value of five seeds, and hold for every seed.
- **Fuzzer seeds** have one rate, 21 in 10,000. The maximum count is the 99.9th percentile of its Poisson distribution: 15 of 3,000, and 4 of 300.
  A fixed count would have needed one line for each number of seeds.
- **The rate hid a real fault on its first day.** A cluster that never recovers is reported under P4 too, and seeds 1607 and 2615 passed as known. Such a seed now needs its own entry.
- **A report listed only the earliest 1,000 violations,** so allowed ones of P4 could hide a later one of P3. It now lists that many of each promise.
- **No job is repeated** after a failure, also not after a failed precondition: `ERROR` can be a crashed brain.
- **P5 also promises that no task is lost,** which the first version of the checker allowed with the rest of P5. A review by another model found it. Only late chunks and waiting tasks count now.

A dashboard test failed once because its cluster had drawn port 5061, which Chromium refuses. Clusters now use ports above 10080.
`refused_copy_of_saved_task` once ended without a 429. In 13 runs, ten of them at once, each saw 12 to 20 within its first 35 s, so it is unchanged.

## Planted faults

| Fault | Stage | Result |
|---|---|---|
| The robot gets its permit although `started` is not in the log | `seeds` | Fails: 872 of 3,000 seeds, with P3 |
| A robot's ledger calls back off to 30 s | `seeds` | Fails: 216 seeds violate P4, against a maximum of 15 |
| The server sleeps 20 ms before each batch, and requests are planned 29 ms early | `real_run` | Fails: 6.1 chunks a second, against a minimum of 9 |
| The same; virtual time sees only the second change | `scenarios` | Fails narrowly: one seed of one of the four small scenarios that were run |

**Left.** Virtual time does not see CPU time, and `real_run` has 45% load, so a server that is moderately slower passes CI. The benchmarks measure that.
