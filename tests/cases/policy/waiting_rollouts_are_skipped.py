"""Each rollout of a scenario must run; one that is due waits for its pool's previous rollout.

Three rollouts are due at the start.
Control input: each is due after the previous one has ended.
"""

import json

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

ROLLOUT_COUNT = 3
INTERVAL_S = 40 if IS_CONTROL else 0
SCENARIO = """
duration_s = 120
brains = { count = 3, replicas = 3 }
tasks = { per_robot_hour = 1800, pick_duration_s = 1 }
sites = [{ name = "north", robots = 10 }]
"""

cluster = Cluster(1)
(cluster.directory / "scenario.toml").write_text(
    SCENARIO
    + "".join(
        f'[[rollouts]]\nat_s = {index * INTERVAL_S}\nversion = "v{index + 2}"\n'
        for index in range(ROLLOUT_COUNT)
    )
)
cluster.run_command("run", "scenario.toml", "--virtual", "--output", "run", program="fleetsim")
history = cluster.run_command("export", "run", program="fleetsim").stdout
events = map(json.loads, history.splitlines())
indices = {event["rollout"] for event in events if event.get("new_version_attempt_count")}
finish_case(
    len(indices) == ROLLOUT_COUNT, f"of {ROLLOUT_COUNT} rollouts, {sorted(indices)} ran an attempt"
)
