# Fuzzer failures that are not fixed

`fleetsim fuzz --seeds 9500001-9600000` at commit 3e32292. A seed's history changes with the code, so replay them
at that commit. Seeds 1 to 3,000 pass.

| Seeds | Failure | What is known |
|---|---|---|
| 9598492 | P3: an item is picked twice | A version 1 backup, a 30 s permit issued after it, a lowered duration, a restore, and a requeue while the robot is cut off |
| 9509758, 9515057, 9515831, 9516400, 9520032, 9523957, 9542328, 9550825, 9553873, 9566646, 9588776 | P4: 2.0 to 3.7 s | Not traced. In 8009662, 8013176 and 8021856, of an earlier run, a hanging input met a slowed brain, or the robot moved between slowed brains |
| 9553979, 9559064, 9563087 | A task is still open after the drain | Not traced. All three lower the permit duration to 1 s |
| 9571859 | P8: 1,925 ms of fallback beside a bad input, limit 1,441 | Not traced |
| 9573406 | P8: failing arms end a task that no healthy arm tried | [Retries ranked arms by their last grasp](task_retries.md#ranking-arms-for-a-retry) |

## The double pick

A restore erases the only record of the permits that were issued after the backup, so no stored or configured duration
bounds them. A sound rule needs the robots: requeue a restored task only once every enabled robot has synced in the new
generation, or once the longest possible permit has expired. Its cost is that one switched-off robot delays requeues
for 72 minutes. It has not been built.
