# Review of rollouts and openpi sessions

A model that did not write them read commits 1b056f8c, d39b539f and ad98fdd2, and followed `docs/rollouts.md` and `docs/policies.md` on four local brains with four arms.
Each worker started a server that was written for the review, and logged each call's version, session, robot and task. There was one run.

| Step | Result |
|---|---|
| A version that exits on a task, and one that hangs | Each was rolled back, with its reason |
| A sound version, while the canary's brain was killed, another was paused for 4 s, and an old server was killed | It completed. No server outlived its brain |
| A cold start with `policy.version` still at the old version | No task reached the old version |
| `model rollback` | All four servers returned |
| 4,350 calls in 687 sessions | No session had two robots or two tasks |
| 308 picks | 304 ran one version, and name it. One ran both and names both. Two met a bad version that returned no chunk, and omit it. One has a first attempt that names a version whose servers got no call for it |

## Findings

- A version whose `openpi.servers` are those of the base passes `config check`, so a rollout would give the old model a new name.
- By reading only: with `max_sessions = 1`, a calibration or a blank observation has another `session_id`, which resets a server's single history without a new cache.
- The attempt above that names a version without a call.

## Changed checks

The isolation checker lost its allowance for canaries, and `rollout_fleet` allows fewer attempts with two versions; both are stricter. The replaced tests
of the stand-in were read only as removed lines. Partitions were not tried.
