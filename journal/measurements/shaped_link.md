# The emulated link against real ones

## Problem

Link control was tuned in `fleetsim`, whose arms drive `RobotCore` through an emulated queue with blank
frames. No fleet figure used the public `RobotRuntime`, its sockets and compression, or a kernel's queue.

## Method

`benchmarks/shaped_link/run.py` shapes the uplink with `tbf` in a router's namespace. Shaping the robots' own
interface would give their sockets back pressure, which a queue further on does not. The same `camera_fleet`
also ran on four virtual machines: three brains and one host of all arms, with MTU 1,500 and a cap of 50 Mbit/s.
Their traffic goes through tunnels, whose queue length is unknown and whose speed varies between runs.

The emulator differs in known ways. Its figures include the start, where the real ones follow 8 to 10 s of warm-up. Its
arms pick, and are briefly idle. Its directions share one queue, and its frames fill the budget exactly.
None of the three links is a radio.

## Results

Goodput in percent of the link, then fallback in percent of ticks. One run of 15 to 20 s a cell, on a busy host.

| Controller | Link | 100% load | 200% | 400% | 600% |
|---|---|---|---|---|---|
| None | Emulator | 99, 0 | 66, 53 | 48, 76 | 0, 100 |
| None | `tbf` | 94, 0 | 66, 49 | 44, 78 | 8, 96 |
| First (2ac6b93) | Emulator | 96, 0 | 102, 0.08 | 88, 6.3 | 62, 33 |
| First | `tbf` | 94, 0 | 101, 0 | 94, 2.3 | 83, 35 |
| First | Separate machines | 90, 0 | 99, 0 | 94, 1.2 | 77, 28 |
| Second (a01547b) | Emulator | 100, 0 | 87, 0.05 | 89, 3.1 | 71, 23 |
| Second | `tbf` | 94, 0 | 93, 0 | 99, 1.5 | 67, 26 |

| At 400% load | Queue of 20 ms: emulator | `tbf` | Queue of 1 s: emulator | `tbf` |
|---|---|---|---|---|
| First | 77, 1.7 | 92, 0.02 | 83, 35 | 98, 1.2 |
| Second | 93, 0.05 | 99, 1.0 | 81, 1.5 | 99, 1.1 |

- The emulator predicts the collapse without control, and its removal. With control it is mostly pessimistic.
- The aim of 80% goodput is missed at 600%, where 97 active arms exceed the link even at the minimum rate and
  size. Jain's index of the arms' bytes falls there from at least 0.98 to 0.84.
- The host matters. A repeat of the first controller, in which the fleet skipped up to 7% of its ticks, gave 88% at
  200% and 85% at 400%, and 72% with the queue of 1 s.

## What one arm on a slow link found

The physics example at 0.3 to 1 Mbit/s has start delays near 400 ms, with several requests in flight.

- 5 of 7 runs exceeded the plan's speed, by up to 85%. The brain continued from a chunk that the robot had not
  run, and the robot took the jump for the policy's own. After the robot dropped such chunks, 9 of 9 picks
  kept the plan's speed. One later run at 0.3 Mbit/s, with 85% fallback, failed again: its cause is not known.
- At its first task, the first controller raised an arm's traffic 16 times in one step, and needed 1.9 s and 17
  unanswered requests to return. The first pick on such a link still has 28% of fallback or more.
- The second controller is worse for a lone arm. At 0.3 Mbit/s, where one request takes over 130 ms to send, it
  chose periods down to 111 ms. Three further runs completed no pick in 80 s; the first controller sorted 3 of 3.
