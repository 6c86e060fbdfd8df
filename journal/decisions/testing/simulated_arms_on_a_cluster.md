# Simulated arms on a running cluster

`fleetsim run --cluster` saved a site's real tasks as picked, and its boots fenced real robots with the
same numbers. The docs only warned about both.

## Telling robots apart

| Option | Result |
|---|---|
| Refuse while a robot is online | Misses a robot that has only lost its link |
| A reserved `access_point` label | A new leader forgets it |
| Reserved robot numbers | Cannot fence, but the deployment guide's first pick would leave an offline robot in the site for good |
| A new field in the robot's record | Needs ledger version 2 |
| A fixed prefix in the boot nonce (chosen) | Every version stores the nonce. 64 random bits remain, for simulated arms only |

The leader refuses a simulated boot in place of a real robot, so no check in `fleetsim` can race with a
real boot. Arms of 0.1.0's `fleetsim` count as real, which errs on the safe side.

## Telling tasks apart

The id decides. The old prefix `task-NUMBER-` is one that a warehouse system might use, so it is now
`fleetsim-`. A run refuses a site with another open task. If one arrives later, the arm runs no further
tick and the run ends; the assignment expires and the task is queued again. Giving the task back and
continuing would use up its retries. A separate queue in the ledger would avoid even the assignment,
at the cost of simulator logic in the state machine.
