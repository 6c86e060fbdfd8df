"""A camera that fails with empty frames must stop the arm, with capture times too (SDK-13).

"stamped": the camera streams for 1 s and then returns b"". The loop gives each read the time at
which it returned, as docs/guides/robot_integration.md recommends. "reconnected": the camera has no
capture times, is absent from one observation, and then returns b"". Control: the bad frame is None.
"""

import numpy as np
from arm_harness import IS_CONTROL, SHOULDER, Cluster, finish_case

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.committed_positions[-1] + 0.1)
                            for entry in batch])
"""


def set_frames(frame, duration_s):
    runtime = arms["stamped"].runtime
    runtime.set_observation({"wrist": frame}, {"wrist": runtime.read_clock()})
    arms["reconnected"].runtime.set_observation({"wrist": frame})
    cluster.run_ticks(duration_s)


with Cluster([SHOULDER], POLICY) as cluster:
    arms = {name: cluster.add_arm([-2.5]) for name in ("stamped", "reconnected")}
    cluster.wait_for_chunks()
    for frame_index in range(20):
        set_frames(b"\xff\xd8\xff\xe0" + bytes([frame_index]) * 64, 0.05)
    if not IS_CONTROL:
        arms["reconnected"].runtime.set_observation({})
    for frame_index in range(100):
        if frame_index == 40:
            for arm in arms.values():
                arm.history.clear()
        set_frames(None if IS_CONTROL else b"", 0.05)
    has_stopped = all(arm.get_fallback_fraction() == 1 for arm in arms.values())
    findings = [
        f"{name}: {1 - arm.get_fallback_fraction():.0%} of ticks ran a chunk, travel "
        f"{np.ptp(arm.get_commands()):.2f} rad, refusal={arm.runtime.get_status().refusal[:40]!r}"
        for name, arm in arms.items()
    ]
finish_case(has_stopped, "2-5 s after the last frame: " + "; ".join(findings))
