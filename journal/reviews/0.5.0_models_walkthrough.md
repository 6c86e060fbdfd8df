# Walk-through of outputs, pools and caches

Model-reviewed, by an author of none of the three, from `docs/policy_outputs.md`, `docs/pools.md` and `docs/worker_caches.md`. Real local processes, and the NumPy networks of `examples/learned_policy`.

| Run | Result |
|---|---|
| The example of `pools.md`, as written | Each pool's robot picked its task. An unknown pool in a label, an enrollment and `--join` got an error that lists the pools |
| A new two-stage policy with a counter in its state, three outputs, and its robot and attempt in its cache. Three brains, four arms, a SIGKILL of the leader and a pause of another brain | 92 picks. Three attempts changed their owner; each kept its counter and got a new cache. None of 2,013 calls had another robot's or attempt's cache. The oldest was 0.45 s, at 2 Hz |
| 17 outputs, a state of 20,000 bytes, a cache of 8 MiB against 1 | Each request was refused, the log named the value and the limit, and the task returned as `policy_refused` |

| Found | Outcome |
|---|---|
| No metric gave a pool's robots or queued tasks | Added |
| `brain list` showed neither the pool nor the model version | Added |
| The Python client dropped `model_versions` from picks, events and attempts | Added |
| `robot show` gives only a general reason for an oversized output, once the task is back. The brain's log has the exact one | Unchanged |

The fuzzer draws states, whose outputs the checker verifies, pools, caches and rollouts. Its rollouts rarely reached a canary within a scenario's 5 to 12 s;
3 in 10 now last 10 s longer, and meet a bad input. It draws no version that is itself faulty: `scenarios/rollout/canary_*` have those.

Not done here: the dashboard in a browser, and the bridges to GR00T and `/v1/actions/generations` beyond their tests.

## A canary's crash, by its author

Four brains, three arms and the same networks; robot 0 was the canary. A task that raised in both versions, and one that aborted both, left the rollout running.
A task that raised only in the new one stopped it within 3 s, quarantined no robot, and was picked by the old version.
