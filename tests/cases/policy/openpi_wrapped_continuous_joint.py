"""An openpi model's positions for a continuous joint may wrap at +-pi, after any number of turns.

SDK-11, POL-11, and docs/guides/policies.md: "Positions of a continuous joint may wrap." The model
turns the joint at 1.5 rad/s, which must pass 12 rad. Control input: the same actions without
wrapping.
"""

import json

import numpy as np
from arm_harness import IS_CONTROL, Cluster, OpenpiServer, finish_case

WRIST = ("wrist", "continuous", 0, 0, 2.5, 15)
GOAL = 12


def compute_actions(observation):
    positions = observation["state"] + 0.1 * np.arange(1, 16).reshape(15, 1)
    return positions if IS_CONTROL else (positions + np.pi) % (2 * np.pi) - np.pi


TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["wrist"]\n'
with Cluster([WRIST], openpi=OpenpiServer(compute_actions), openpi_tables=TABLES) as cluster:
    arm = cluster.add_arm([0])
    cluster.wait_for_chunks()
    cluster.assign_task()
    refusals = set()
    cluster.run_ticks(
        35, lambda: refusals.add(arm.runtime.get_status().refusal) or arm.positions[0] > GOAL
    )
    task = json.loads(cluster.run_command("--json", "task", "show", "main", "task").stdout)
finish_case(
    arm.positions[0] > GOAL,
    f"the joint reached {arm.positions[0]:.2f} of {GOAL} rad; the task is {task['state']} "
    f"({task['failure_reason']}); refusal {max(refusals, key=len)!r}",
)
