"""`picks --after end --follow` and `events --after end --follow` must print every entry saved after
their start.

That includes the entries saved while the command retries a brain that restarts (B9, TASK-19 to
TASK-21, API-2; docs/reference/api.md: retry with a cursor, never with `end`). A command that exits
with an error instead is also right. CASE_CONTROL=1 does not restart the brain.
"""

import json
import time

from api_support import PICKING_ARM
from case_harness import IS_CONTROL, PROJECT, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster


def read_printed_ids(feed):
    lines = (cluster.directory / f"{feed}.log").read_text().splitlines()
    return [json.loads(line)["task_id"] for line in lines if line.startswith("{")]


cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, PICKING_ARM)
cluster.wait_for_cloud_control()
follower_id = cluster.get_follower_id()
commands = {
    feed: cluster.start_process(
        feed,
        PROJECT.binary_directory / "fleetbrain",
        "--config",
        cluster.config_path,
        "--json",
        "--api",
        f"http://127.0.0.1:{cluster.get_api_port(follower_id)}",
        feed,
        SITE,
        "--after",
        "end",
        "--follow",
    )
    for feed in ("picks", "events")
}
time.sleep(2)
require_condition(
    all(command.poll() is None for command in commands.values()), "a feed command has exited"
)
if not IS_CONTROL:
    cluster.kill_brains(follower_id)
task_ids = cluster.submit_tasks("early", 5)
cluster.wait_for_picks(task_ids)
cluster.start_brains()
time.sleep(2)
task_ids += cluster.submit_tasks("late", 2)
cluster.wait_for_picks(task_ids)
wait_until(lambda: all(task_ids[-1] in read_printed_ids(feed) for feed in commands), 10)
finish_case(
    all(
        read_printed_ids(feed) == task_ids or command.poll() == 1
        for feed, command in commands.items()
    ),
    "; ".join(
        f"`{feed}` printed {len(read_printed_ids(feed))} of the {len(task_ids)} picks saved after"
        f" its start (exit status {command.poll()})"
        for feed, command in commands.items()
    ),
)
