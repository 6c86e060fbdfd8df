# Task retries and suspension

## Problem

Release 0.1.0 limited only failed grasps. A task that was given back, refused by the policy or lost in a
crash went to the head of the queue at once, for ever. Three such tasks stopped three arms. An arm that
failed every grasp was also the first to be idle again, so it used up a task's attempts by itself.

## Result

Real processes, three brains, one run each.

| Workload | 0.1.0 | Now |
|---|---|---|
| 40 tasks, three healthy arms, one that fails each grasp at once | 9 picked, 31 failed | 40 picked; the arm is suspended |
| 3 tasks that every arm gives back, then 5 good ones, 40 s | | 5 picked; no task above attempt 5 |

The failing arm still tried 37 tasks, because it fails far sooner than another arm completes the three
picks that show the fault to be its own. Each of those tasks lost one of its three attempts.

## Decisions

Only the chosen options were built. The others were rejected by the argument given.

- **The backoff runs on the leader's monotonic clock.** A retry time in the task's record would be
  simpler, but commands carry only wall time, and a clock that steps back a year would delay every retry
  by a year. Retries therefore have their own queue, and a claim names the one that it may take.
- **The preference for another arm has no timeout of its own.** With "any arm after 30 s", a backlog
  above 30 s returns each retry to the failing arm, which is always idle. The wait ends instead when no
  better arm reports, or has been idle within 60 s.
- **An untried arm ranks above a healthy one that has tried.** In the other order, an arm that gives
  everything back, and so never fails a grasp, outranks every arm whose last grasp happened to fail.
- **Suspension needs other arms' picks.** Consecutive failures alone would suspend the whole fleet on
  one empty bin with 100 orders. Five failures in a row have a probability of 10^-5 at a failure rate
  of 10%, and of 1% at 40%; the first trial after 15 s bounds the cost of such a mistake.
- **Give-backs suspend nobody.** Arms with different tools give back each other's tasks by design.
- **A suspended arm keeps its pinned tasks.** No other arm can run them, so holding them would turn a
  mistaken suspension into minutes of delay. The price is that a broken arm still fails them.
- **Lost cloud control has four times the limit.** It is nearly always the fault of a link or a brain,
  but a task can cause it too, so it cannot be unlimited.

## A wrong guess

Two of 3,001 fuzz seeds ended with an open task, both with 40% failed grasps and 40% pinned tasks. That
looked like mistaken suspensions, and prompted the rule for pinned tasks. The seeds still failed: their
open tasks were in doubt under ledger version 1 ([erased_picks.md](erased_picks.md#permit-durations)).

## Ranking arms for a retry

Fuzz seed 9573406 has four arms, of which three break, and two tasks that nobody can grasp. The healthy arm
fails those two, and by its last grasp then looks as broken as the others, which use up a good task's
three attempts. Failures of that scenario over other seeds:

| Rule, each added to those above | Seeds on which broken arms fail a good task |
|---|---|
| Rank by the last grasp (0.2.0) | 60 of 200 |
| Rank by the failed grasps since the last pick, and prompt idle arms | 2 of 200 |
| If every untried arm has failed its last grasp, the task's last grasp waits up to 60 s while one of them works | 5 of 1,000 |
| It also waits 4 s while all of them are idle | 1 of 1,000 (seed 161) |

No ranking reaches zero: while no untried arm has picked since its last failure, nothing tells the healthy one
from the others. Two rules would, and both were rejected. Waiting without a limit never ends a bad task on a
quiet site. Granting further attempts breaks `max_attempts`, which may protect a fragile item.
