"""A write without an Idempotency-Key that waits in a paused brain must not undo a later one.

The client times out but leaves its connection open, repeats the write on another brain, and then
reverses it. The pause lasts 2.5 s. Control input: the paused brain gets no request.
"""

import http.client
import json
import signal
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
cluster.start_brains()
task_id = cluster.submit_tasks("task", 1)[0]
priority_path, robot_path = f"{SITE_PATH}/tasks/{task_id}/priority", f"{SITE_PATH}/robots/5"
writes = [(priority_path, {"priority": 1}), (f"{robot_path}/disable", {})]
reversals = [(priority_path, {"priority": 900}), (f"{robot_path}/enroll", {})]
paused_id = cluster.get_follower_id()
cluster.brains[paused_id].send_signal(signal.SIGSTOP)
connections = []
for path, body in [] if IS_CONTROL else writes:
    connections.append(http.client.HTTPConnection("127.0.0.1", cluster.get_api_port(paused_id)))
    connections[-1].request(
        "POST", path, json.dumps(body), {"Authorization": f"Bearer {cluster.token}"}
    )
for path, body in writes + reversals:
    cluster.call_api("POST", path, body, brain_id=(paused_id + 1) % 3)
time.sleep(2.5)
cluster.brains[paused_id].send_signal(signal.SIGCONT)
statuses = [connection.getresponse().status for connection in connections]
priority = cluster.get_task(task_id)["priority"]
mode = cluster.call_api("GET", robot_path)["mode"]
finish_case(
    priority == 900 and mode != "disabled",
    f"the late writes got {statuses}; priority={priority}, expected 900; robot mode={mode}",
)
