"""A site that the record of another history stops must continue whole after one command (LED-1).

Brain 2 is cut off and force-recovered by mistake. The running quorum replaces it with brain 3, and
confirms more tasks. Every brain loses power before the partition ends. Brain 2 stays off, and
the operator copies its records to the other hosts. Control input: no forced recovery.
"""

import shutil

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH
from operator_support import ISOLATED_ID, FourBrainCluster

cluster = FourBrainCluster()
cluster.start_brains()
cluster.replace_isolated_brain(forces_recovery=not IS_CONTROL)
cluster.submit_tasks("after", 3)
cluster.kill_brains()
cluster.end_partition()
for brain_id in (0, 1, 3):
    shutil.copytree(
        cluster.get_data_directory(ISOLATED_ID) / "revoked_keys",
        cluster.directory / f"host-{brain_id}" / "secrets" / "revoked_keys",
        dirs_exist_ok=True,
    )
    cluster.start_brain(brain_id)
if not IS_CONTROL:
    cluster.choose_first_history()
tasks = wait_until(lambda: cluster.read_tasks_if_available(0), 15) or {}
detail = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][0]["detail"]
finish_case(len(tasks) == 3, f"{len(tasks)} of 3 confirmed tasks can be read; detail={detail}")
