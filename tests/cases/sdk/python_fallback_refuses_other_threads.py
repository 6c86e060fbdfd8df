"""Any thread may call notify_scene_change, set_accepting_tasks and get_status (SDK-32, SDK-6, P7).

That must also hold while the tick thread runs a Python `fallback`. The fallback here holds the
position, and evaluates a small network with NumPy, which releases the GIL. A camera thread makes
the three calls at about 30 Hz for 20 s, while the brain is down. None may raise.

Control input: no `fallback`.
"""

import random
import threading
import time
from collections import Counter

import numpy as np
from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, SHOULDER, Cluster, finish_case

WEIGHTS = np.random.default_rng(1).normal(size=(512, 512))
call_counts, error_counts, error_messages = Counter(), Counter(), set()


def hold_position(positions, velocities):
    np.tanh(WEIGHTS.dot(np.tanh(WEIGHTS.dot(np.ones(512)))))
    return positions, np.zeros(len(positions))


def run_camera_thread(runtime):
    calls = {
        "notify_scene_change": runtime.notify_scene_change,
        "get_status": runtime.get_status,
        "set_accepting_tasks": lambda: runtime.set_accepting_tasks(True),
    }
    for _ in range(600):
        time.sleep(random.uniform(0.025, 0.035))
        for name, call in calls.items():
            call_counts[name] += 1
            try:
                call()
            except RuntimeError as error:
                error_counts[name] += 1
                error_messages.add(str(error))


with Cluster([SHOULDER], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([0], fallback=None if IS_CONTROL else hold_position)
    arm.set_goal(1)
    cluster.wait_for_chunks()
    cluster.process.kill()
    thread = threading.Thread(target=run_camera_thread, args=(arm.runtime,), daemon=True)
    thread.start()
    assert cluster.run_ticks(60, lambda: not thread.is_alive())
finish_case(
    not error_counts,
    ", ".join(
        f"{name} raised in {error_counts[name]} of {count} calls"
        for name, count in call_counts.items()
    )
    + f": {sorted(error_messages)}",
)
