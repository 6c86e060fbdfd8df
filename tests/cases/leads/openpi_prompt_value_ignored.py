"""A task's `prompt` must reach the model or be refused, and an empty one must not drop the
configured one (docs/guides/policies.md, P8).

The configured prompt applies "unless the task's payload has one". The server has no default prompt,
as most have not. 1. A task with the prompt 4711 must not be picked under the configured prompt. 2.
A task with an empty prompt must not reach the server without any prompt. Control input: the prompts
are "4711" and null.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster
from policy_support import (
    BASE_VELOCITY_TABLES,
    configure_openpi,
    read_log_events,
    start_picking_arms,
)

cluster = Cluster(1, robot_count=1)
configure_openpi(
    cluster,
    """
    def compute_actions(observation):
        with open("prompts.txt", "a") as record_file:
            record_file.write(observation.get("prompt", "<absent>") + "\\n")
        if "prompt" not in observation:
            raise ValueError("Prompt is required")
        return np.full((15, 1), 0.1)
""",
    tables='prompt = "pick up the item"\n' + BASE_VELOCITY_TABLES,
)
cluster.start_brains()
(arm,) = start_picking_arms(cluster, 1)


def run_task(task_id, prompt):
    """Returns whether the task was picked, and the prompts that the server received meanwhile."""
    record_path = cluster.directory / "prompts.txt"
    record_path.write_text("")
    status = cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": task_id, "payload": {"prompt": prompt}}
    ).status
    is_picked = status == 201 and wait_until(
        lambda: cluster.get_task(task_id)["state"] == "picked", 6
    )
    time.sleep(2)
    return is_picked, set(record_path.read_text().splitlines())


is_picked, first_prompts = run_task("first", "4711" if IS_CONTROL else 4711)
_, second_prompts = run_task("second", None if IS_CONTROL else "")
finish_case(
    (not is_picked or "4711" in first_prompts) and "<absent>" not in second_prompts,
    f"the first task: picked={is_picked} with the prompts {sorted(first_prompts)}; the second:"
    f" {sorted(second_prompts)}, {len(read_log_events(cluster, 'policy_failed'))} policy_failed"
    " events",
)
