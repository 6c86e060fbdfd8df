"""After a restore, a stored cursor omits or marks the picks that it had passed (OPS-14, OPS-21).

In the stored files, an arm with the SDK of 0.1.0 has picked 5 tasks after the backup, and got each
acknowledgement. A consumer has read them. The site is restored, and the arm restarts with this
build's SDK and its journal. That journal has no feed positions, so the consumer's cursor can get
those picks again, but only as possible repeats. restore_repeats_pick_in_feed has the consumers.
"""

import time

from case_harness import finish_case, require_condition
from cluster_harness import Cluster
from recovery_support import restore_backup, start_suction_arms
from stored_files_harness import load_stored_files

cluster = Cluster(3)
load_stored_files(cluster, "first_sdk_journal_repeats_picks_in_feed")
cursor = (cluster.directory / "cursor.txt").read_text()
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
time.sleep(3)
require_condition(len(cluster.read_picks()) >= 5, "the arm has not reported its 5 picks")
picks = cluster.read_picks(cursor)
unmarked_ids = [pick["task_id"] for pick in picks if not pick.get("possible_repeat")]
finish_case(
    not unmarked_ids,
    f"after={cursor} had passed 5 acknowledged picks, and gets {len(picks)} of them again,"
    f" {len(unmarked_ids)} without the mark",
)
