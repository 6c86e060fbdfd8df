# Telling an idle arm of a task

## Problem

A robot claimed a task only at a sync, and an idle robot syncs once a second. With thousands of arms
some sync always comes at once, but a pinned task, or any task of a small site, waited a median of
426-574 ms. A permit, which needs the same commit, took about 30 ms.

## Options

Only the last was built. The others were rejected by the argument given.

| Option | Judgment |
|---|---|
| Sync more often while idle | Costs channel accesses, which run out first on Wi-Fi |
| Hold an idle robot's sync at the leader until a task comes | A robot reads a missing reply as a failed route, and thousands of calls would stay open |
| Name the robots in the reply to each brain's load report | Adds 125 ms on average |
| Assign without a sync, and push the assignment | A robot that has just failed would cost the task 5 s and one of its returns |
| **Push a prompt, on which the robot syncs** | One packet for each task, and none while no task waits. The claim keeps its one code path, so a lost, late or replayed prompt changes only the time |

The prompt travels between brains as a response to request 0, which older brains drop silently. A new
item type would have made them log a version mismatch throughout an upgrade.

Prompts are limited to 4 in 50 ms. Without a limit, a wave of 4,000 tasks would activate all arms in
the same round trip, where their periodic syncs spread them over a second.

## Result

Four idle arms, real processes, a 20 ms round trip, 32 pinned tasks, on a host with other load. From
submission to the arm's tick, two runs had medians of 64 and 66 ms, and maxima of 118 and 103 ms.
