"""A brain whose stderr is not read keeps its replica, its API and its signal handlers (LED-2,
LED-4, OPS-19).

The log collector of one follower hangs, so its pipe is full. The leader then crashes. Two of three
replicas still run, so the site must accept a task, the follower must answer /healthz, and two
SIGTERMs must end it. Log lines may be dropped.

Control: the pipe is not full.
"""

import os
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
pipe_descriptors = {}
for brain_id in cluster.brain_ids:
    pipe_path = cluster.directory / f"stderr-{brain_id}"
    os.mkfifo(pipe_path)
    pipe_descriptors[brain_id] = os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK)
    cluster.start_brain(brain_id, launcher=("sh", "-c", 'exec "$@" 2>"$0"', pipe_path))
cluster.start_brains()
leader_id = cluster.get_leader()[0]
follower_id, other_id = (brain_id for brain_id in cluster.brain_ids if brain_id != leader_id)

try:
    while (
        not IS_CONTROL
    ):  # Stands for the lines that the brain has logged since its collector hung.
        os.write(pipe_descriptors[follower_id], b"\n")
except BlockingIOError:
    pass
cluster.kill_brains(leader_id)


def submit_task():
    return cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": "probe"}, brain_id=other_id
    ).status


wait_until(lambda: submit_task() in (200, 201), 15)
task_status = submit_task()
health_status = cluster.send_request("GET", "/healthz", brain_id=follower_id, timeout_s=2).status
follower = cluster.brains[follower_id]
for _ in range(2):
    follower.terminate()
    time.sleep(0.5)
has_exited = wait_until(lambda: follower.poll() is not None, 5)
finish_case(
    task_status == 200 and health_status == 200 and has_exited,
    f"with 2 of 3 replicas running, a task gets status {task_status} and the follower's /healthz"
    f" {health_status or 'no answer'}; after two SIGTERMs the follower"
    f" {'exited' if has_exited else 'still runs'}",
)
