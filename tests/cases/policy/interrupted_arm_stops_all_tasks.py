"""One arm that waits for settle_attempt must not stop the tasks of the others (P8, CTL-10).

The policy takes 220 ms for a batch. Arms 0 to 2 share a tensor layout, and arm 3 has another one.
Arm 0 restarts after use_permit, so it is INTERRUPTED until a person has checked its tool. Arms 1
and 2 work on a backlog. Then one task is pinned to arm 3.

Control: no task is pinned to arm 3.
"""

import threading
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from fleetbrain.robot import PickState, TickTimer
from policy_support import PLANNER_SOURCE, PickingArm, get_robot

DURATION_S = 40
cluster = Cluster(
    1,
    robot_count=8,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.22)
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
cluster.start_arm(
    0,
    """
    runtime = open_runtime()
    wait_for_permit(runtime)
    assert runtime.use_permit()
    for _ in range(40):
        run_stationary_tick(runtime)
    os.kill(os.getpid(), signal.SIGKILL)
    """,
)
cluster.submit_tasks("first", 1, robot=0)
cluster.arms.pop(0).wait(20)
arms = [PickingArm(cluster.open_runtime(robot_id), 0.1) for robot_id in range(4)]
for robot_id, arm in enumerate(arms):
    arm.runtime.set_observation({"force": np.zeros(5 if robot_id == 3 else 4, np.float32)})


def run_control_loop():
    timer = TickTimer(0.005)
    while True:
        timer.wait_for_next_tick()
        for arm in arms:
            arm.run_tick()


threading.Thread(target=run_control_loop, daemon=True).start()
time.sleep(4)
require_condition(arms[0].output.pick_state == PickState.INTERRUPTED, "arm 0 is not INTERRUPTED")
cluster.submit_tasks("shared", 200)
require_condition(wait_until(lambda: len(cluster.read_picks()) >= 4, 20, 0.2), "under 4 picks")
if not IS_CONTROL:
    cluster.submit_tasks("pinned", 1, robot=3, priority=1000)
time.sleep(5)
start_count = len(cluster.read_picks())
time.sleep(DURATION_S)
pick_count = len(cluster.read_picks()) - start_count
robots = [get_robot(cluster, robot_id) for robot_id in range(4)]
finish_case(
    pick_count >= 5,
    f"{pick_count} picks in {DURATION_S} s; states {[a.output.pick_state.name for a in arms]}; "
    f"modes {[(robot['mode'], robot['reason']) for robot in robots]}; pinned task: "
    f"{None if IS_CONTROL else cluster.get_task('pinned-0')['state']}; "
    f"is_ready={cluster.is_ready(0)}",
)
