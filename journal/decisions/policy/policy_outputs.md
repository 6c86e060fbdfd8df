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
| The robot keeps it, and sends it again after any `DEADLINE` refusal | The unreleased first version. An overloaded brain refuses for that reason, and then gets up to 16 KiB more with each request |
| **The robot keeps it, the owner caches it and says when it lacks it** | Chosen. A request carries a marker, and the data only to a new owner or after `needs_policy_state` |

- A state ends with its attempt, or a remembered "done" would reach the next task. It survives a scene change, which
  voids plans and not history; the policy sees `scene_version`.
- A state that makes the policy fail would never be replaced, so lasting input refusals clear it.
- A request that says nothing about a state gets the owner's copy. So an SDK before 0.5.0 has a state until its owner changes, with no code
  of its own. The cost is that a robot must state a discarded state as empty.
- A calibration replays an input with its state. The first version cleared it, which gives a policy a grasping arm without a history.

## The splice for Python policies

| Option | Result |
|---|---|
| Write it again in Python | A second copy of 550 lines, whose details each came from a dropped item |
| Call the C++ code through the extension module | A worker's environment would need the robot SDK's libraries |
| **The worker returns the actions, and the brain joins them** | Chosen. `Chunk.from_actions` needs no observation. The splice runs on the worker's thread, in series with the model |

An older brain would take the actions for waypoints, so a worker refuses them unless the brain announces `accepts_attachments`.

The tracker delays all references when a limit holds a joint back. An output on the model's own time would then say "done" early, so each
sample moves to the first waypoint that has reached its row.

`/v1/actions/generations` has two bodies: a batched one in PhyAI's gateway and RLinf, and an envelope with `input` in SGLang. The example
uses the first. Neither example has met its real server. Their stand-ins run the learned example's networks, and the toy arm picks through both.

## In the fuzzer

A fifth of the seeds give the simulated policy a state that names its robot, attempt and sequence. Its outputs say what it was given, and
the arm checks them at each tick. The planted bugs `state_lost_in_failover` and `outputs_reach_next_attempt` are caught at seed 5.
The first 3,000 seeds had six findings, all of the check: a sequence gap across a new boot count does not fit a float32 exactly.

Later seeds found two faults of the product:

| Find | Cause | Rule |
|---|---|---|
| An arm with a 3 kB state stayed in fallback for 70 s after a failover | Each request repeated the state, 60 kB/s in all, behind a policer of 25 kB/s. Link control shrinks only the observation | Unanswered requests that are mostly a large state back off, up to 250 ms. On that scenario 6 of 20 seeds broke P4 before, and none does now. A narrower policer can still block a state |
| A chunk arrived without its outputs and state | A cloned robot's next computation started before the chunk was sent, and erased its entry | Entries are erased only when the next chunk is recorded |

A review found that an output with one value for each action switched one row early, because row i is i + 1 steps after the observation.
The first row's value still applies at once: an arm at rest can get its next chunk before it has reached that row.
