# Review of the final fixes of 0.5.0

The reviewer wrote none of the reviewed code. The range is 6f9f4d62 to 0262945e: the last 15 code
commits up to 35873965, and each later one. Of the audit's new Python checks, only the changes to
existing lines were read, and of those only the main ones.

## Findings

| Finding | Cause | Result |
|---|---|---|
| After a reload that changes the number of the simulated policy's joints, the brain would refuse every arm. Found by reading | 2d1a0e90 decodes requests with the count of the start, and nothing enforced its precondition | The reload is refused. An atomic count was the first plan, but queued requests would keep the old count, and the simulated policy serves only six joints |
| `brain --join 127.0.0.1:99999` retried forever. Reproduced | c22a84d4 removed the deadline, which had also ended on a malformed address | It exits at once. A name that does not resolve is still retried, because DNS can fail with the WAN |
| At 250% load, the checker reports P8 for bystanders of a crashing input, and sometimes P4 | Not analysed. P8 assumes that capacity remains, so it may be the checker's | Open, and no regression; see below |

The ledger's changed rules (ended takeover sessions, cycle times) touch only version 5 state. The
repeat mark of 2700464a is computed at a read, from a field that 0.4.0 already stores. SDKs from
0.3.0 echo `trial_count` in every request, which the announced trial of 3a41f8a8 needs.

### A member change sets a waiting store aside

`ledger set-members` that adds a brain whose replica awaits `ledger choose` sets that store aside.
Reproduced: the store stays on disk, and `ledger status` lists it. The rule is deliberate
(`is_succeeded_by_sender`), and the operations manual states it. "Kept until an operator chooses" is
true only if that command counts as a choice, so the guarantees should name it.

## Changed checks

| Change | Verdict |
|---|---|
| 08150ec6, takeovers across a reset | Stricter |
| 09402456, a cellular outage restarts P4's clock only for its arms | Stricter |
| 19713e32, a run awaits a returning robot's report | Not weaker: only the final reads are later |
| 1c6ceb63, clock jumps in time order | Not weaker; tested in both directions |
| ab4fdc2a, a drain with pools can last 5 minutes longer | No wider excuse for a queued task: `TaskProgressCheck` still rejects an assignment 10 s late unless a suspension explains it, and a task that stays open is still reported. For an open task of another state, the drain's deadline is later, as it was with zones |
| 06b2a9a2, faulty versions in the checker and the fuzzer | Stricter |
| 2fea5ba2, a WAN's backlog ends with its rate | A milder fault, but the earlier one outlasted its declared end. A real link would drain the backlog at the restored rate; the emulator takes no time for it |
| d5bd9146, an expected failure is removed | Stricter |
| `input_pool_test.cpp`, the guides' examples, the packaged links | Equivalent. The shell example of `task_trace.md` is now run from a copy in the test |

## Tests without their fixes

Each of these was reverted or disabled, and at least one of its tests failed: 25e75ea8, b9196351,
2700464a, 6838b54e, 1c6ceb63, dcc817dd, d200e071, 5abf2160, 844a8616, four rules of 3a41f8a8, three
of 06b2a9a2, 14895330, 2fea5ba2, b8b0d2f6, and the reload's fix. The others were only read.

## Runs

Real processes on one overloaded host, each cluster in its own network namespace, one run each.

| Run | Result |
|---|---|
| Rollouts to 100% of versions that return NaN, refuse, raise, crash or hang; 4 brains, 8 arms; the leader is killed or paused | Each stopped within 7.4 s. No quarantine was seen, and no violation |
| A sound version, two sites of which one has no arms; the leader is killed | Complete after 14 s |
| NaN, crashing and sound versions with the arms of 0.4.0 | Stopped after 10.5 and 5.2 s; complete after 13.7 s. No violation |
| Inputs that crash, hang or raise, during a drain, a kill, a pause and a partition; 5 brains, 16 arms | No violation, and no avoidable fallback |
| A join while the listed brain is paused, then killed seven times; SIGHUP and SIGTERM during the wait | Both brains joined; SIGTERM ended a third with status 0 |
| Brains under ThreadSanitizer: 150 arms at 250% load with 3 workers, and 40 arms with fragmented requests and 4 workers; stalls, a kill, a pause, a crashing input, a drain | No report of the sanitizer. Every pick was saved once. The first run has 66 violations; the ten that were printed are of P4 |

Brains of 0.4.0 were not run; the [promise audit](0.5.0_promise_audit.md) covers the upgrade.

### The overload run

```toml
duration_s = 30
warmup_s = 3
sites = [{ name = "site0", robots = 150 }]
faults = [
  { at_s = 4, kind = "brain_kill", target = "leader:site0", restart_after_s = 3 },
  { at_s = 12, kind = "brain_pause", target = "rack:1", duration_s = 1 },
  { at_s = 15, kind = "bad_input", site = "site0", count = 2, duration_s = 4, effect = "crash" },
  { at_s = 22, kind = "brain_drain", target = "rack:2", restart_after_s = 2 },
]
brains = { count = 3, workers = 3 }
policy = { batch_base_ms = 20, per_robot_ms = 10, max_batch = 4, stall_probability = 0 }
control = { observation_bytes = 256 }
tasks = { per_robot_hour = 900, pick_duration_s = 1 }
```

In virtual time, seeds 1-16 give 38 violations in 9 seeds, and the code before these fixes 32 in 9.
Nearly all are of P8. With stalls of 200 ms in 5% of the batches, as under the sanitizer, seeds 1-3
give 25, 38 and 87, against 55, 27 and 33. One real run each gave 33 against 12 with stalls, and 7
against 0 without. Those are too few to tell a difference from the host's noise.
