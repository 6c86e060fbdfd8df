# An empty frame never expired

**Found by** an independent tester (a model), clients. With release 0.3.0, the arm moved 1.07 rad after its camera had begun to deliver empty frames.

The case `tests/cases/sdk/empty_frame_keeps_arm_moving.py` already passed on the new code when it arrived.
[bug_bad_stereo_frame_raises.md](bug_bad_stereo_frame_raises.md) has the fix of this kind, and its cost.
