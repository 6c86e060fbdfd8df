# Review of the packet shards

Model-reviewed. It covers `ShardService`, `SocketDriver`, `PacketShard`, `PriorityMutex`, `BatchPlans` and `ChunkService`, and every test that their commits changed.

## Found

**A chunk could be sent without its outputs and state.** A worker stamps its chunks before it has the core's mutex, and the core recorded their attachments
afterwards. If the batch was overdue and the brain not stalled, a probe in between was answered with that chunk. A request of that robot on another worker
could likewise continue it with an empty state. The first case was reproduced with `BrainHarness`, three workers and a batch that was 270 ms old; the second
was found by reading. No test had the real driver's order, because only `ChunkService` overrides `take_plans`. The attachments are now recorded with the stamp, and `batch_plans_test` has that order.

## Read, without a finding

- The order of the core's, the plans', the sockets' and the shards' mutexes has no cycle. No batch starts while the core holds a robot's `plan_mutex`.
- An entry that a batch refers to is not erased. A message that a shard has opened before a revocation is refused by the core.
- A socket that loses its shards still passes the packets that it holds to the right shard.
- The tests of the bulk path kept their limits. `ReadPacerTest` lost its checks of the packet and age limits, which the pacer no longer returns.
  `kMaxBusyFraction` fell from 0.9 to 0.8, and the tests that name it followed.

## Run

Three brains with a pause, a kill, a slow brain and a second pause:

| Arms | Virtual time | Real processes |
|---|---|---|
| 900 with video | No violation, 573 ppm | One P4 violation of 2,043 ms, with 28% late ticks |
| 1,500 with small observations | No violation, 153 ppm | Five of at most 2,039 ms, with 47% late ticks |

The host's load average was about 110, so the real runs say nothing about timing. They had no crash, deadlock, lost task or violation of another promise.
