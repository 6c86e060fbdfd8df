"""A pick consumer keeps working during a rolling upgrade from 0.1.0 (OPS-21, API-14, TASK-20).

The site was once restored under 0.1.0. Brains 0 and 1 are upgraded, and one of them leads. A
consumer reads a pick through brain 0, and continues with its cursor through brain 2, which still
runs 0.1.0. It must get the next pick, from that brain or from the next one.

Control: the site was never restored.
"""

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster
from fleetbrain.client import ApiError, Client

SUCTION_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
"""

released_project = get_released_project()
cluster = Cluster(3, project=released_project)
cluster.start_brains()
if not IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "site.backup")
    cluster.kill_brains()
    for brain_id in cluster.brain_ids:
        cluster.run_command(*cluster.prepare_restore("site.backup", brain_id)[:-2])
    cluster.start_brains()
cluster.start_arm(0, SUCTION_ARM)
cluster.wait_for_picks(cluster.submit_tasks("task", 2))

# The last restart moves the leadership to an upgraded brain.
for brain_id, project in ((0, PROJECT), (1, PROJECT), (2, released_project)):
    cluster.kill_brains(brain_id)
    cluster.project = project
    if brain_id == 2:
        cluster.call_api("GET", f"{SITE_PATH}/status", brain_id=0)
    cluster.start_brains()
require_condition(cluster.get_leader()[0] != 2, "the brain of 0.1.0 leads")

cursor = cluster.call_api("GET", f"{SITE_PATH}/picks?limit=1", brain_id=0)["next"]
urls = [f"http://127.0.0.1:{cluster.get_api_port(brain_id)}" for brain_id in (2, 0, 1)]
errors = []
for _ in range(6):  # A client can start at any of its brains.
    with Client(urls, cluster.token, SITE) as client:
        try:
            require_condition(next(client.follow_picks(cursor)).sequence == 2, "sequence is not 2")
        except ApiError as error:
            errors.append(error)
cluster.project = PROJECT
for _ in range(6):  # The command selects a random brain.
    result = cluster.run_command("picks", SITE, "--after", cursor, check=False)
    errors += [result.stderr] if result.returncode != 0 else []
finish_case(not errors, f"{len(errors)} of 12 reads after={cursor} failed: {errors[:1]}")
