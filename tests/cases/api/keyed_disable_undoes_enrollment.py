"""A copy of a `disable` that has succeeded must change nothing (docs/reference/api.md,
Idempotency-Key).

A client disables a robot that is disabled already, with a key and the `key_generation` that it has
read, and gets 200. The robot is enrolled again. A delayed copy of the request then arrives.

Control: the request has no body.
"""

import http.client
import json

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster

ROBOT_PATH = f"{SITE_PATH}/robots/1"


def send_keyed_disable():
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_api_port(0), timeout=5)
    connection.request(
        "POST",
        f"{ROBOT_PATH}/disable",
        None if IS_CONTROL else json.dumps({"key_generation": generation}),
        {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": "disable-1"},
    )
    return connection.getresponse().status


cluster = Cluster(3)
cluster.start_brains()
cluster.call_api("POST", f"{ROBOT_PATH}/enroll")
generation = cluster.call_api("POST", f"{ROBOT_PATH}/disable")["key_generation"]
require_condition(send_keyed_disable() == 200, "the first attempt did not succeed")
cluster.call_api("POST", f"{ROBOT_PATH}/enroll")
status = send_keyed_disable()
robot = cluster.call_api("GET", ROBOT_PATH)
finish_case(
    robot["mode"] != "disabled",
    f"the copy got {status}; mode={robot['mode']}, key_generation={robot['key_generation']}",
)
