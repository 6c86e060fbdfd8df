"""An arm that restarts without a tensor that the policy needs must not be held, and must not use up
tasks.

docs/guides/idle_arms.md, "Tensors": the policy runs once on a new arm's first observation,
and an arm that it refuses is not held. CTL-10: only a robot under
cloud control gets a task. With idle = "hold", the only arm of an idle brain restarts without its
camera. Three tasks are then submitted. They must stay queued, or at least not end as failed.
Control input: the arm lacks the camera at its first boot too.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster, format_counts, run_ticks

cluster = Cluster(
    1,
    policy="""
    def compute_chunks(batch):
        time.sleep(0.02)
        return [Chunk(create_hold_waypoints(entry), 0.05)
            if "wrist" in entry.tensors else None for entry in batch]

    serve_policy(compute_chunks, example_tensors={"wrist": np.zeros(4, np.float32)})
""",
)
cluster.config_path.write_text(
    cluster.config_path.read_text().replace('# idle = "hold"', 'idle = "hold"')
)
cluster.start_brains()
with cluster.open_runtime(0) as runtime:
    runtime.set_observation({"force" if IS_CONTROL else "wrist": np.zeros(4, np.float32)})
    run_ticks([runtime], 3)
time.sleep(5)

runtime = cluster.open_runtime(0)
runtime.set_observation({"force": np.zeros(4, np.float32)})
run_ticks([runtime], 3)
status = runtime.get_status()
cluster.submit_tasks("task", 3)
run_ticks([runtime], 30)
tasks = cluster.read_tasks().values()
finish_case(
    all(task["state"] != "failed" for task in tasks),
    f"after its restart the arm was {status.state.name}; tasks after 30 s: "
    + format_counts(
        f"{task['state']} (failure_reason={task['failure_reason']}, "
        f"returned_attempts={task['returned_attempts']})"
        for task in tasks
    ),
)
