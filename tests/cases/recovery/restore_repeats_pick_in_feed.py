"""After a restore by the checklist, every shipped consumer counts each task once (B9, OPS-14).

The backup holds two tasks as started. Both are then picked and consumed. The site is restored while
the arms are off, and the operator resolves both as picked. A stored cursor must omit its own pick
and mark the other. The SQLite example, `picks --follow` and `follow_picks` must get neither again.
Control input: the backup is taken after the picks.
"""

import json
import sqlite3
import sys
from contextlib import closing

from case_harness import IS_CONTROL, PROJECT, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import add_task_settings, restore_backup, start_suction_arms

WAITING_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        print(f"use_permit={runtime.use_permit()}", flush=True)
        while not os.path.exists("may_report"):
            run_stationary_tick(runtime)
        runtime.report_outcome(PickOutcome.PICKED)
        while True:
            run_stationary_tick(runtime)
"""
FOLLOWER = """
import json, sys
from fleetbrain.client import Client
for pick in Client(sys.argv[3:], sys.argv[1], sys.argv[2]).follow_picks():
    print(json.dumps({"task_id": pick.task_id}), flush=True)
"""


def read_consumed_ids():
    """Returns the sorted task ids of each consumer."""
    task_ids = {
        name: [
            json.loads(line)["task_id"]
            for line in (cluster.directory / f"{name}.log").read_text().splitlines()
            if line.startswith("{") and line.endswith("}")
        ]
        for name in ("command", "client")
    }
    with closing(sqlite3.connect(cluster.directory / "picks.db")) as database:
        has_table = database.execute("SELECT 1 FROM sqlite_master WHERE name = 'picks'").fetchall()
        rows = database.execute("SELECT task_id FROM picks") if has_table else []
        task_ids["example"] = [row[0] for row in rows]
    return {name: sorted(values) for name, values in task_ids.items()}


def wait_for_consumers(task_ids):
    def have_read_tasks():
        return all(set(task_ids) <= set(values) for values in read_consumed_ids().values())

    require_condition(wait_until(have_read_tasks, 30), f"a consumer lacks {task_ids} after 30 s")


cluster = Cluster(3, settings={"permit_duration_s": 2})
add_task_settings(cluster, max_permit_duration_s=2)
cluster.start_brains()
urls = [f"http://127.0.0.1:{cluster.get_api_port(brain_id)}" for brain_id in cluster.brain_ids]
example_path = PROJECT.directory / "examples/pick_feed/pick_feed_to_sqlite.py"
cluster.start_process(
    "example", "env", f"FLEETBRAIN_TOKEN={cluster.token}", sys.executable, example_path,
    "picks.db", SITE, *urls,
)
cluster.start_process("client", sys.executable, "-c", FOLLOWER, cluster.token, SITE, *urls)
cluster.start_process(
    "command", PROJECT.binary_directory / "fleetbrain", "picks", SITE, "--follow", "--json",
    "--config", cluster.config_path, "--timeout", 100,
)

order_ids = cluster.submit_tasks("order", 2)
for robot_id in (0, 1):
    cluster.start_arm(robot_id, WAITING_ARM)
require_condition(
    wait_until(lambda: all("use_permit=True" in cluster.read_arm_output(id) for id in (0, 1)), 20),
    "not both arms used a permit within 20 s",
)
cluster.run_command("ledger", "backup", SITE, "started.backup")
(cluster.directory / "may_report").touch()
wait_for_consumers(order_ids)
cluster.run_command("ledger", "backup", SITE, "picked.backup")
first_pick, last_pick = cluster.read_picks()
cluster.kill_arms()

restore_backup(cluster, "picked.backup" if IS_CONTROL else "started.backup")
cluster.run_command("ledger", "resume", SITE, "--accept-unreported", "0-1", "--timeout", 30)
for task_id in [] if IS_CONTROL else order_ids:
    cluster.run_command("task", "resolve", SITE, task_id, "picked")
repeats = [
    (pick["task_id"], pick.get("possible_repeat"))
    for pick in cluster.read_picks(last_pick["cursor"])
]
start_suction_arms(cluster, 2)
probe_ids = cluster.submit_tasks("probe", 1)
wait_for_consumers(probe_ids)
consumed_ids = read_consumed_ids()
finish_case(
    repeats in ([], [(first_pick["task_id"], True)])
    and all(task_ids == order_ids + probe_ids for task_ids in consumed_ids.values()),
    f"the stored cursor gets {repeats}; the consumers have {consumed_ids}",
)
