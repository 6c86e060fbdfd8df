# Review of policy outputs, state and video references

Model-reviewed at 07ca27f2. The reviewer wrote a policy from `docs/policies.md` and `docs/policy_outputs.md`, and ran it on three real brains with the toy arm.

## Findings

| Finding | Evidence |
|---|---|
| In `Chunk.from_actions`, an output with one value for each row switches one row early. Value `i` gets the time `i / rate_hz`, and row `i` is at `(i + 1) / rate_hz` | At 5 Hz with rows 100 mm apart, the output led the arm by 35 to 93 mm |
| An output that is a string is refused without its name, and `rate_hz=inf` as `Chunk.step_s=0.0` | The robot's `refusal` |
| The checker allows P8 further failed batches for every rollout of the pool, also one that does not overlap the fault | `get_max_failure_count` |

## What held

| Trial | Result |
|---|---|
| A state of 16 KiB through three kills and three pauses of the owner | Its counter never fell, it never reached another attempt, and no tick was in fallback |
| Position and velocity actions, and `hold_position` | The arm reached its target with 0.5 mm of overshoot, and ran at the requested velocity |
| Eleven invalid results: joints, kinds, shapes, states, names and values | Each was refused with its cause, and the attempt ended as `policy_refused` |
| Video over a 40 ms round trip with 5% loss, through two pauses, two restarts and two takeovers | At most one key frame each time. The policy's images passed the tests' comparison with the source |

Read without a finding: `ReferenceSelector`, `PictureStore`, the tests of `VideoControl`, the repeated confirmation of `robot disable`, and the test of a soft item
that slips out. `ZoneKeysTest` lost its case for video, which now exists. A full cell of video was not run.
