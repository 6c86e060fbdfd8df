"""An arm that has moved between sites must not put one site's picks into the other's ledger (B9,
P3, P5).

An arm picks six tasks at the site south. It then moves to north: it is enrolled there, gets the new
credentials, and keeps its program and its journal's path. North is later restored from a backup
that lacks nothing. Task ids are unique only within a site, and north has queued tasks with three of
south's ids. The runtime may refuse the journal. North must count only its own picks, and must not
close a task that nobody ran. Control input: the journal is deleted at the move.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import pick_once_with_each_arm, read_site_status, start_suction_arms

SOUTH_PATH = "/v1/sites/south"

cluster = Cluster(3)
cluster.run_command("site", "add", "south")
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
cluster.run_command("ledger", "bootstrap", "south")
cluster.start_brains()
credentials_path, journal_path = (
    cluster.directory / f"{SITE}-0.toml",
    cluster.directory / "journal-0",
)
cluster.run_command("robot", "enroll", "south", 7, "--output-directory", cluster.directory)
(cluster.directory / "south-7.toml").rename(credentials_path)
start_suction_arms(cluster, 0)
cluster.call_api(
    "POST", f"{SOUTH_PATH}/tasks", {"tasks": [{"id": f"order-{index}"} for index in range(6)]}
)
require_condition(
    wait_until(lambda: cluster.call_api("GET", f"{SOUTH_PATH}/status")["tasks"]["picked"] == 6, 20),
    "south did not pick 6 tasks",
)
cluster.kill_arms()
cluster.run_command("robot", "disable", "south", 7)

credentials_path.unlink()
if IS_CONTROL:
    journal_path.unlink()
start_suction_arms(cluster, 0)
if wait_until(cluster.arms[0].poll, 3):
    finish_case(
        "journal" in cluster.read_arm_output(0),
        f"the arm stopped: {cluster.read_arm_output(0)[-200:]}",
    )
pick_once_with_each_arm(cluster, "north")
queued_ids = cluster.submit_tasks("order", 3, labels=["zone=cold"])
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.run_command("ledger", "backup", "south", "south.backup")

cluster.kill_brains()
for brain_id in cluster.brain_ids:
    arguments = cluster.prepare_restore("north.backup", brain_id)
    cluster.run_command(*arguments)
    cluster.run_command("ledger", "restore", "south", "south.backup", *arguments[4:])
cluster.start_brains()
require_condition(
    wait_until(
        lambda: all(
            robot["reason"] != "no_report" for robot in read_site_status(cluster)["hold"]["robots"]
        ),
        20,
    ),
    "the arm did not report",
)
picked_count = read_site_status(cluster)["tasks"]["picked"]
closed_tasks = [task for task in map(cluster.get_task, queued_ids) if task["state"] != "queued"]
finish_case(
    picked_count == 1 and not closed_tasks,
    f"north counts {picked_count} picks for 1 moved item; {len(closed_tasks)} of 3 queued tasks"
    f" that nobody ran are closed: {[(task['state'], task['alarm']) for task in closed_tasks]}",
)
