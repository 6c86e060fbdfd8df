"""During an upgrade, `robots?mode=suspended` and `mode=quarantined` must not list healthy robots
(API-11, MON-4, OPS-21).

A follower runs this release, and the leader an earlier one, which is the second argument. The
request may be refused. Control input: every brain runs this release.
"""

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE_PATH, Cluster
from recovery_support import pick_once_with_each_arm, start_suction_arms

cluster = Cluster(3, project=get_released_project())
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
pick_once_with_each_arm(cluster, "first")
brain_id = cluster.get_follower_id()
cluster.kill_brains(*(cluster.brain_ids if IS_CONTROL else [brain_id]))
cluster.project = PROJECT
cluster.start_brains()
listed_counts = {}
for mode in ("suspended", "quarantined"):
    response = cluster.send_request("GET", f"{SITE_PATH}/robots?mode={mode}", brain_id=brain_id)
    listed_counts[mode] = len(response.body["robots"]) if response.status == 200 else 0
finish_case(
    not any(listed_counts.values()), f"of 2 healthy robots, the filters list {listed_counts}"
)
