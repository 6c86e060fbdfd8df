# A faulty version can still quarantine a robot, or violate P4

**Open.** [The rules](../decisions/placement/rollouts.md#a-version-that-fails-every-task) cover a version that fails every task, in a rollout that awaits attempts. The fuzzer draws those.

| Case | Effect | A fix needs |
|---|---|---|
| A version runs on most brains, because it has picked or `min_attempts` is 0, and then crashes, raises or hangs on some inputs | It is stopped. Its quarantines last until no brain serves it. If it has quarantined only one robot, that quarantine runs out | A trial on the old version, which would be a third failed batch if the input is at fault; P8 allows two |
| Every brain of the old version is down | The canary is the only version, and can quarantine | P4 cannot hold without a brain that works |
| A canary refuses a task, and the robot has no standby of the old version, or no leader to grant one | The robot is refused until the attempt ends, up to 5 s | A grant without the ledger |
| A new leader | It has lost the count of refused attempts, so up to three more follow | That count in the ledger |

The fuzzer draws no version that fails only some inputs, and no faulty version whose stages await no attempt.
