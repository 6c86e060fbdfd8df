"""An Idempotency-Key keeps a delayed attempt from undoing a later write, also if its repetition
was refused (docs/reference/api.md "Errors", API-2, API-3).

A proxy holds the first attempt of a cancellation, which times out. Its repetition, with the same
key, gets 409 because the task has started. The grasp fails, and a retry of the failed task is
confirmed. The proxy then delivers the first attempt. The task must stay queued.

Control: the proxy drops the first attempt.
"""

import http.client
import socket

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

FAILING_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        while not os.path.exists("fail_grasp"):
            run_stationary_tick(runtime)
        runtime.set_accepting_tasks(False)
        runtime.report_outcome(PickOutcome.FAILED)
        while True:
            run_stationary_tick(runtime)
"""


def send_cancellation(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=1)
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": "cancel-1"}
    connection.request("POST", f"{SITE_PATH}/tasks/task-0/cancel", None, headers)
    try:
        return connection.getresponse().status
    except TimeoutError:
        return 0
    finally:
        connection.close()


def wait_for_state(state):
    require_condition(
        wait_until(lambda: cluster.get_task("task-0")["state"] == state, 20),
        f"task-0 did not reach state={state}",
    )


cluster = Cluster(3, settings={"max_attempts": 1})
cluster.start_brains()
cluster.start_arm(0, FAILING_ARM)
cluster.submit_tasks("task", 1)
wait_for_state("started")

proxy = socket.create_server(("127.0.0.1", 0))
require_condition(send_cancellation(proxy.getsockname()[1]) == 0, "attempt 1 did not time out")
held_request = proxy.accept()[0].recv(65536)
require_condition(send_cancellation(cluster.get_api_port(1)) == 409, "attempt 2 did not get 409")

(cluster.directory / "fail_grasp").touch()
wait_for_state("failed")
attempt = cluster.get_task("task-0")["attempt"]
cluster.call_api("POST", f"{SITE_PATH}/tasks/task-0/retry", {"attempt": attempt})
wait_for_state("queued")

if not IS_CONTROL:
    with socket.create_connection(("127.0.0.1", cluster.get_api_port(0)), timeout=5) as upstream:
        upstream.sendall(held_request)
        upstream.recv(65536)
state = cluster.get_task("task-0")["state"]
finish_case(
    state == "queued",
    f"a keyed cancellation got 409, a later retry got 200, and the task is {state}",
)
