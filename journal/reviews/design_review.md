# Design review

A model that wrote none of the code reviewed the whole repository for one-way dependencies, one job a file, repeated
logic, names, dead code and tests without assertions. It ran the scans below over everything, and read the simulator,
the process, socket and HTTP plumbing, and the places that the scans named. It did not read every file.

| Question | Method |
|---|---|
| Dependencies | The graph of `#include` lines, against the CMake targets and `docs/architecture.md` |
| Repeated lines | A token-based scan for runs of 4 and of 6 lines |
| The same logic in other words | A search for each primitive (`from_chars`, `timespec`, `setrlimit`, hexadecimal, ...) |
| Dead functions | Global symbols that no relocation of any object file refers to; cppcheck |
| Dead fields and options | Members and Protobuf fields that are written and never read |
| Names | The list of all function names, less those that start with a common verb |
| Tests | Test bodies without an assertion |

The scan for repeated lines found three pairs. The search for primitives found far more, because copies of five lines
differ in their names. cppcheck found nothing real, and cannot parse ten files that use chrono literals.

## Fixed

| Finding | Fix |
|---|---|
| Parsing a whole integer, nine times; a range, twice; splitting at a separator, three times; trimming, byte order marks and the rule for names, twice each | `common/text.h` |
| Keys to and from hexadecimal, twice | `protocol/key_text.h` |
| Argument arrays, child environments, wait statuses and the open-file limit, twice each | `common/process.h` |
| Conversions to and from `timespec`, eight times | `common/timespec.h` |
| Conversions to and from Beast's messages, in both HTTP clients | `http/beast_messages.h` |
| The loops over the warehouse clients, in both run modes | `sim/world/warehouse.h` |
| Presenting an item for a new attempt, in the simulated arm and in `tests/pick_crash` | `WorkCell::present_task_item` |
| `--preset` in two scripts; reading `report.json` in five test files | `scripts/parse_preset.sh`, `read_report` |
| `sim/conventional` linked all of `sim/virtual` for one header; `sim/world` used `robot` without linking it | The event queue is in `sim/world`; the link is declared |
| A header-only include passed the link-time check of dependencies in either direction | `scripts/check_dependencies.py`, in lint. It found no violation |
| `ChildProcess::wait_for_exit`, `MemberStatus::is_responsive`, `raft::Status::election_count`, `forwarded_request_count` were unused | Deleted |
| `malloc_trim` in the brain had no effect, because mimalloc replaces the heap that it trims | Deleted |
| `settle`, `call`, `boot`, `sync` in the ledger's test fixture; `ChildProcess::start`; `news`, `obstacle`, `impostor` | Renamed |
| `Client.follow_picks` had no test | Added |
| `python3-matplotlib` was in no package list | `benchmarks/packages.txt` |
| The path of a pick in `docs/architecture.md` skipped Raft, the store and the way to the tick | Added |

Five tests have no assertion in their bodies; each asserts through a helper. No comment or page keeps a diary.

## Second pass

Another model took up what the first had left, read nearly all of `src/sim` (not the HTML report and the scenario
renderer), and read the Raft, crash and system test harnesses. It scanned the other tests for names and skips only.

**One layout for product and simulator.** The simulator chose seed brains and replicas by its own rules, so no scenario
exercised `robot enroll` or `make_new_site`.

| Option | Result |
|---|---|
| The simulator adopts the product's rules | Not tried: it changes every history, so the regression seeds would lose their meaning |
| The product adopts the simulator's seeds unchanged: 8 equal steps over the subset in id order | Wrong. A scenario's racks are contiguous, but `init` assigns racks in turn: with 40 brains in 5 racks, every step of 5 lands in one rack |
| The same steps in (rack, id) order | Chosen. That is id order in a scenario. If one rack holds nearly all brains and gets every seed, the last seed moves to another |
| Also a seed in every rack, as the old `robot enroll` gave | Not done: with 9 brains in 5 racks the steps can skip the rack of one brain, so histories would change. No page promises it |

`choose_replicas` gained the simulator's last tie-break, the rack with the fewest replicas. `make_new_site` still sorts the
result for the configuration file. The history hashes of 300 fuzz seeds (at most 8 brains), and of six scenarios with 13
sites, 9 to 320 brains and 1 to 7 racks, are unchanged.

**One HTTP client.** `HttpClient` now runs an `AsyncHttpClient` on a loop of its own. Each had lacked something: the
simulator's checked no host name and lost the cause of a failure; the CLI's did not notice a closed idle connection, and
sent the resolved address as `Host`. A timeout now includes the time to connect, which stays limited to 2 s.

| Other finding | Fix |
|---|---|
| The checker accepted a task that the feed had listed and a later read found `in_doubt`, unless the robot had been told that it was saved | A feed entry counts as a read of `picked`. Seeds 1-3000 still pass |
| Three cases of `EveryFaultTakesEffectAndBreaksNoPromise` had a minimum of 0 | The one-way partition must delay picks. The clone and the clock jump change no figure, so their test reads the trace |
| Twice each: whether airtime is limited, which brains a target can name, a brain's URL, the path of the recorded scenario, the text of a wait status | Shared |
| `robot/ledger_session` also chose the brain that forwards its calls | `robot/ledger_router` |
| `Policy::cancel` had no noun | `cancel_calls` |

## Left

- There are two ways to start a child. `posix_spawn` does not stall a brain, but cannot set a parent-death signal; a
  policy worker sets its own. A brain must outlive its parent, so `fleetsim` sets the signal between `fork` and `exec`.
- `SimulatedArm`, `PickWorld` and `ScriptedCluster` repeat the declarations of the `RobotEnvironment` overrides. Those
  lines hold no logic.
- `tests/audit` and `sim/checker` repeat product logic on purpose, to stay independent.
- A real run appends to its arms' journals with three lines of its own. `JournalFile` syncs when it opens a new file,
  which would stall the thread that ticks 400 arms.
- Of two overlapping `disk_slow` faults on one brain, the simulator applies the later entry's factor, while the checker
  suspends P4 if either stalls the disk. A fix changes histories.

## Timing in CI

The real runs of `small.toml` and `demo.toml`, and the tests with the label `real_time`, passed once on two cores that
they shared with four busy loops, at load average 25 to 42. The two runs' `[expect]` limits measure the host too. I first
made every miss a warning, because both files keep their limits in virtual time. An independent review rejected that:
virtual time runs neither `src/server` nor RocksDB. A miss is now a warning only if the run reports an overloaded host
(`late_tick_fraction` above 0.001). That is still a relaxation: CI on a host that is always busy enforces no limit in
real time. Four tests of operations still require zero
avoidable fallback, which is what the operations promise, and P4 and P5 are checked everywhere. A host that stalls for
most of a horizon can fail those.

## Other clients' tasks

`fleetsim run --cluster` reported P3 violations for a site's earlier picks and for other clients' tasks that its arms
picked, and a second run reused the first one's task ids. Skipping every task without a recorded submission would have
hidden an invented pick in all runs. Instead `--cluster` sets `[tasks] run_id`, which goes into each task id, and only
then does the checker skip other ids. The feed must still be gapless and stable as a whole.

## One strict JSON parser

The API and the CLI each had their own check for repeated keys and nesting. Both read an integer beyond 64 bits as a
double, so a 21-digit serial number in a payload silently lost its last digits. `api/strict_json` now serves both, and
refuses such an integer. The CLI's limit of 4,096 fields went with its parser: it only bounded a linear search.

## Kept: two queues of robot calls in a brain

`LedgerLink` delays periodic syncs to batch them, and `CallWindow` bounds the calls in progress. With one queue, each
answered call would free a slot and release the delayed syncs early, unless the window knew about batching too.

## Review of changed tests

A model that wrote none of them compared each changed test with its earlier form, and found none weakened without a reason.
Two lost a case needlessly, and have it back: repeated refusals with a long coverage, and a clock jump and a clone that
target the leader. It also warned that the Raft simulation now needs 674 seeds instead of 4 for one planted bug
([planted_bugs.md](../decisions/testing/planted_bugs.md)), which is untraced and may hide similar bugs.
