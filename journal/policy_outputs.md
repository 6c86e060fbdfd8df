# Policy outputs and state

A chunk held only motion. The physics example's controller therefore needed the item's position in order to request
its permit, which a vision policy's robot does not have, and a recurrent policy had nowhere to keep its history.
Unless a figure is given, the options below were compared by reasoning, and only the chosen one was built.

## Outputs: levels, not events

| Option | Result |
|---|---|
| Events, each delivered once | Most of a chunk never runs, so each chunk repeats its predecessor's events at slightly different times. That needs event ids, which a stateless policy cannot choose. An event in a trimmed beginning or between two ticks needs a queue |
| Extra trajectory columns | No names; interpolation turns a flag into fractions; 4 bytes for each waypoint even if constant |
| **Step functions over the trajectory's offset** | Shifts, trims, stalls and skipped ticks need no code: the tick already computes that offset |

The cost: a value that lasts less than a tick can be missed, so a policy repeats an output until `pick_state` shows
its effect. Repetition is safe, because the tick returns outputs only while the attempt of the chunk's request is open.

The tick learns of a permit only after the journal's sync, and the session requests a chunk at once. The tick's own
state would therefore give the policy `has_permit` together with `PERMIT_REQUESTED`, so the request reports `PERMITTED`.

openpi: action columns as outputs would have to follow the resampler's time shifts, and need configuration. A map of
constants in the reply needs neither. Its resolution is one chunk.

## State

| Option | Result |
|---|---|
| The robot returns it in every request | Wrong for chained requests, which leave before the previous chunk arrives: the history would fork. Above about 1 kB every request is fragmented |
| Brains replicate it | Puts a second brain on the chunk's path |
| **The robot keeps it, the owner caches it** | A request carries a 3-byte marker, and the data only to a new owner or after a `DEADLINE` refusal |

- A state ends with its attempt, or a remembered "done" would reach the next task. It survives a scene change, which
  voids plans and not history; the policy sees `scene_version`.
- A state that makes the policy fail would never be replaced, so lasting input refusals clear it.
- Calibration replays a robot's input, possibly on another model version, so its copy has no state.
- A replay first saw empty states, because recorded requests omit them. It now uses the brain's `AttachmentChain`.
- A robot that uses none of this sends two more varints, the attempt and the pick state, and only while it has a task.

## The physics example

The learned policy maps the tool's position error to its velocity: 400 random rectifiers and ridge regression on 18,000
noisy steps, in 6 s, with an RMS error of 0.0098 m/s. Kinematically it reaches five targets in 32, 49, 46, 50 and 54 steps,
against 31, 48, 45, 48 and 53 for the scripted policy. Replayed on real recordings, each policy matches its own picks
to 0.0000 rad and the other's to 0.024 and 0.061 rad. With deliberately wrong version labels, the check failed.

One run of the eight faults made no progress in the `stall` pick for 90 s, and two further `stall` picks passed. The probable cause, from
the code and not reproduced: the cell blocks while it sends frames to the stopped controller, and the same thread was
to resume it. A timer thread does that now.

## Cost

A temporary patch gave each chunk of the simulated policy three outputs and a state, and aborted on a state of another
robot or attempt. Three alternating runs on an idle 32-core EPYC:

| | None | Outputs | And 256 B | And 4 KiB | And 16 KiB |
|---|---|---|---|---|---|
| Tick back to back, p50, ns | 330-331 | | 371-381 | | |
| Tick after a sleep, p50, us | 2.2-3.0 | | 2.3-5.0 | | |
| User CPU of `small.toml` in virtual time, s | 1.2-1.5 | 1.4-1.5 | 1.3-1.4 | 2.1-2.2 | 3.5-3.6 |

No tick allocated. Every size saved the same 181 picks without avoidable fallback, and no grasping arm lost its state.
Fuzzer seeds 1-200 passed with a 64-byte state. There a grasping arm's state was empty in at least 372 requests; restarts,
rollbacks and refusals clear it by design, but these were not traced. The committed simulated policy has no outputs or state.
