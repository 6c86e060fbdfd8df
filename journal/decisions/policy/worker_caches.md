# Worker caches and two-stage policies

A policy that cached a slow stage by itself showed 1% load on workers that were 77% busy, and its arms changed owner 40 times in 20 s.
The brain knew neither that a request belongs to one worker, nor why one batch takes four times as long as the next. Only the chosen
options were built; the others were compared by reasoning.

## When the slow stage runs

| Option | Verdict |
|---|---|
| Batches of its own, with a second queue | The planner, the invitations and fault isolation would each need a second kind of batch. A new cache still needs both stages before one chunk |
| In every batch, for the oldest fifth of it | The time is then a function of the size, and the cost model needs no change. But a lightly loaded brain would refresh at 10 Hz, and add 21 ms to every chunk |
| **In the same call, for the caches that are due, up to a quota** | Chosen. The quota is the mean fraction of the batch, rounded up, so caches that a failover made together drift apart. `max_age_ms` overrides it |

The worker reports the slow stage's time. `RefreshModel` fits that by itself, and the brain's cost model gets each batch's time as if
it had the mean number of refreshes. So the capacity, the rates and placement include both stages without knowing of them. The splice time and
the hang timeout add the predicted difference. The predicted difference is subtracted from a sample, not the measured one, so that the
slow stage's jitter stays in the model.

## Who owns a cache

| Option | Verdict |
|---|---|
| The brain sends lists of caches to free | One more field on the path to the worker, and a lost list leaks |
| **The brain names a slot and an id with each input** | Chosen. Another id empties the slot, so memory is bounded by construction. The worker alone decides that a cache is new, so it may drop one at any time, as after an exception |

With several workers a request waits for its own, so the planner uses a whole batch as its interval, and neither invites nor staggers.
A cache is valid for one robot, lease epoch, attempt and scene. Idle robots get caches too: without one, each of their requests would run the slow stage.

## Result

[The manual](../../../docs/guides/worker_caches.md#what-it-gains) has the figures: 26 arms against 8 at 9.9 Hz, which is 3.25 times, for a target of 2.5.
The limit is 29.3 arms, at one batch of 6 + b + 12 + 9b/5 ms in each period. Two workers on each brain gave the same rates on seed 1, with 15 to 25 arms for each.
At 5 arms the p99 of the latency is 62 ms, and at 26 it is 146-161 ms; both stages at 10 Hz have 164-168 ms at 8 arms.

## Review

A model reviewed it on three brains of two Python workers with six picking arms, through an exception, kills and pauses. 2,003 uses had no wrong
scope, order or age. It found that arrays inside an object, such as a KV cache class, were not counted; the count now follows every reference.

## Not done

- A drain moves a robot at once, within its attempt.
- The fuzzer gives every robot a slot. Only a unit test covers a shortage.
- A batch is chosen without regard to how many of its caches are new.
