# Review of the scheduler's changes in 0.5.0 (model-reviewed)

Read: the plan chain, the request planner, the rate plan, shedding, eviction, the output monitor and the dispatcher's completion of a batch.
The new states of fault isolation were not read line by line.

## Tests

No assertion under `tests/brain` was weakened without a replacement. Those that changed belong to the removed SDKs before 0.3.0, to a renamed status
field, or to the new rule for resends, which has its own tests.

## Real processes

One run each, on a loaded host.

| Fault | Result |
|---|---|
| One brain, six arms: every chunk is far out of range for 3 s, twice | All arms are back 0.2-0.4 s after it, and the brain is ready |
| The same for four of the six arms, for 6 s | The other two have no fallback |
| Three brains, 15 arms, a round trip of 40 ms: one brain five times slower for 4 s | Two stops of up to 0.16 s, and 6 owner changes |
| All three five times slower for 4 s, which is an overload | 30 stops of up to 1.05 s, and 18 owner changes |
| 20% loss each way for 4 s; one brain killed and restarted | No stop, and no invalid chunk |

An earlier run of the last three rows, at the lowest CPU priority beside a whole CI run, had stops of up to 4.1 s in the overload and 2.2 s after the kill.

## Findings

- Seed 117 of the workload sweep had a plan age of 344 ms, against 283 in 0.4.0, after the change to the next request's time. Later changes brought it to 264 ms.
- The regression `copy_ends_before_restart_600010053` began to violate P8 between b4e976f3 and 0961f618. It was reported, and not traced here.
