"""Status and alerts must not report a congested access point on an empty link (MON-4, MON-7,
MON-11).

Of three camera arms on loopback, two have started their runtime but not their control loop, as
while they wait for homing or for the release of an emergency stop. Their `reason` must not blame
the link, and the access point must not count as saturated. Needs the program `prometheus`. Control:
the two arms tick for 20 s, and then stop.
"""

import json

from access_support import Prometheus
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster, run_ticks

cluster = Cluster(3)
cluster.start_brains()
prometheus = Prometheus(cluster)
runtimes = [
    cluster.open_runtime(robot_id, observation_bytes=30000, min_observation_bytes=5000)
    for robot_id in range(3)
]
run_ticks(runtimes if IS_CONTROL else runtimes[:1], 20)
require_condition(run_ticks(runtimes[:1], 15)[0] < 0.1, "the ticking arm lacks cloud control")

robot = cluster.call_api("GET", f"{SITE_PATH}/robots/1")
link = cluster.call_api("GET", f"{SITE_PATH}/status")["access_points"][0]["link"]
congested_count = json.loads(cluster.run_command("status", "--json").stdout)["sites"][0][
    "congested_aps"
]
has_alert = "FleetbrainAccessPointSaturated" in prometheus.list_active_alerts()
finish_case(
    "congested" not in robot["reason"] and congested_count == 0 and not has_alert,
    f"a waiting arm's reason is \"{robot['reason']}\"; the access point has"
    f" degradation={link['degradation']} at {link['bytes_per_s']} bytes/s and"
    f" {link['queueing_delay_ms']} ms of delay; congested_aps={congested_count};"
    f" FleetbrainAccessPointSaturated is pending: {has_alert}",
)
