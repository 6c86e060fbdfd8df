"""After a restore, a stored cursor omits the picks that it had passed (OPS-14, OPS-21).

In the stored files, an arm with the SDK of 0.1.0 has picked 5 tasks after the backup, and got each
acknowledgement. A consumer has read them. The site is restored, and the arm restarts with this
build's SDK and its journal. The consumer's cursor must not get those picks again.
"""

import time

from case_harness import finish_case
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
repeated_ids = [pick["task_id"] for pick in cluster.read_picks(cursor)]
finish_case(
    not repeated_ids,
    f"after={cursor} had passed 5 acknowledged picks, and gets {len(repeated_ids)} of them again",
)
