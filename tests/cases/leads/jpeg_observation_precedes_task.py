"""The first observation for a task must be captured after the tick that delivers the task
(docs/guides/idle_arms.md, CTL-15, SDK-31).

A held arm sets the tensor `target` from its task in the tick that delivers it, and sends a JPEG
image beside it. The policy compares `target` with the task's payload in each task's first request.
At most 20% of 30 tasks may differ, which allows for late ticks. Control input: the image is sent
raw.
"""

import threading

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import Cluster
from fleetbrain.robot import JpegOptions, TickTimer
from policy_support import PLANNER_SOURCE, PickingArm, set_idle_mode

cluster = Cluster(
    1,
    policy=PLANNER_SOURCE + """
seen_ids = set()

def compute_chunks(batch):
    for observation in batch:
        if (observation.task and observation.task.id.startswith("order")
                and observation.task.id not in seen_ids):
            seen_ids.add(observation.task.id)
            if observation.tensors["target"][0] != observation.task.parse_payload():
                record_fault()
    return [plan_chunk(observation) for observation in batch]

serve_policy(compute_chunks, example_tensors={"image": np.zeros((480, 640, 3), np.uint8),
    "target": np.zeros(1, np.int32)})
""",
)
set_idle_mode(cluster, "hold")
cluster.start_brains()
options = {} if IS_CONTROL else {"jpeg": JpegOptions(["image"]), "observation_bytes": 60000}
arm = PickingArm(cluster.open_runtime(0, **options), pick_distance=0.002)
timer = TickTimer(0.005)
image = np.random.default_rng(1).integers(100, 124, (480, 640, 3), np.uint8)


def run_arm(duration_s):
    for _ in range(round(duration_s / 0.005)):
        timer.wait_for_next_tick()
        arm.run_tick()
        target = int(arm.output.task.payload) if arm.output.task else 0
        arm.runtime.set_observation({"image": image, "target": np.array([target], np.int32)})


run_arm(2)
for index in range(1, 31):
    threading.Thread(
        target=cluster.submit_tasks, args=(f"order-{index}", 1), kwargs={"payload": index}
    ).start()
    run_arm(2)
require_condition(len(cluster.read_picks()) >= 25, "fewer than 25 of 30 tasks were picked")
stale_count = cluster.count_policy_faults()
finish_case(
    stale_count <= 6,
    f"the first request of {stale_count} of 30 tasks had an observation from before the task",
)
