"""A camera that fails with an empty frame must stop the arm (SDK-12, SDK-13).

Each arm's camera streams for 1 s, returns one empty frame, and then nothing. The policy moves the
arm whatever the image shows. No chunk may run more than one horizon after the last real frame.

Control: the last frame is None.
"""

import numpy as np
from arm_harness import IS_CONTROL, SHOULDER, Cluster, finish_case

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.committed_positions[-1] + 0.1)
                            for entry in batch])
"""
CAMERAS = {
    "bytes": (lambda index: b"\xff\xd8\xff\xe0" + bytes([index]) * 64, b""),
    "array": (lambda index: np.full((16, 16, 3), index, np.uint8), np.frombuffer(b"", np.uint8)),
}

with Cluster([SHOULDER], POLICY) as cluster:
    arms = {name: cluster.add_arm([-2.5]) for name in CAMERAS}
    cluster.wait_for_chunks()
    for frame_index in range(20):
        for name, (create_frame, _) in CAMERAS.items():
            arms[name].runtime.set_observation({"wrist": create_frame(frame_index)})
        cluster.run_ticks(0.05)
    for name, (_, empty_frame) in CAMERAS.items():
        arms[name].runtime.set_observation({"wrist": None if IS_CONTROL else empty_frame})
    cluster.run_ticks(2)
    fallback_fractions = cluster.measure_fallback_fractions(4)
    findings = [
        f"{name}: {1 - arm.get_fallback_fraction():.0%} of ticks ran a chunk, travel "
        f"{np.ptp(arm.get_commands()):.2f} rad, "
        f"refusal={arm.runtime.get_status().refusal[:50]!r}"
        for name, arm in arms.items()
    ]
finish_case(min(fallback_fractions) == 1, "2-6 s after the last frame: " + "; ".join(findings))
