"""A leader whose wall clock was behind must not make `ledger archive` purge tasks that have just
closed.

OPS-17: an id is refused for at least retention_days after closing. CTL-2: no promise depends on two
machines' clocks agreeing. One of three brains runs with its date 100 days behind, as after a boot
without time synchronization, and leads while four tasks are picked. Its clock is then corrected.
`ledger archive` runs seconds later with retention_days = 90 and with every clock correct, and a
client repeats its submission. Control input: a correct clock.
"""

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    create_clock_launcher,
    list_repeated_tasks,
    start_suction_arms,
)

cluster = Cluster(3)
add_task_settings(cluster, retention_days=90)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
earlier_ids = cluster.submit_tasks("earlier", 4)
cluster.wait_for_picks(earlier_ids)
stored_cursor = cluster.read_picks()[-1]["cursor"]

cluster.kill_brains(0)
cluster.start_brain(0, launcher=create_clock_launcher(cluster, 0 if IS_CONTROL else -100 * DAY_S))
cluster.start_brains()
for _ in range(10):
    if (leader_id := cluster.get_leader()[0]) != 0:
        cluster.kill_brains(leader_id)
        cluster.get_leader()
        cluster.start_brains()
require_condition(cluster.get_leader()[0] == 0, "brain 0 did not become the leader")
task_ids = cluster.submit_tasks("order", 4)
cluster.wait_for_picks(task_ids)
cluster.kill_brains(0)
cluster.start_brains()

archive = cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst", check=False)
feed_length = len(cluster.read_picks())
cursor_status = cluster.send_request("GET", f"{SITE_PATH}/picks?after={stored_cursor}").status
cluster.submit_tasks("order", 4)
cluster.wait_for_picks(cluster.submit_tasks("probe", 4))
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids and feed_length == 8 and cursor_status == 200,
    f"{len(repeated_ids)} of 4 items moved twice within a minute at retention_days=90; the feed had"
    f" {feed_length} of 8 picks, a stored cursor got status {cursor_status}; archive:"
    f" {archive.stdout}",
)
