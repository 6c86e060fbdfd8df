"""Old disks must not serve while a running brain has known a later leader (P5).

Brain 3 has no replica, and keeps running. The disks of all replicas are rolled back to images from
an earlier term, which lack accepted tasks. The site must wait and say why, and `force-recover` must
then start a generation with a hold.

Control: the disks stay current, and the site must restart by itself.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import read_site_status, resume_site

MEMBER_IDS = (0, 1, 2)


def start_members():
    for brain_id in MEMBER_IDS:
        cluster.start_brain(brain_id)


def is_waiting():
    status = cluster.run_command("ledger", "status", SITE, check=False).stdout
    return "brain 3 has known a leader in a later term" in status


cluster = Cluster(4)
cluster.start_brains()
cluster.submit_tasks("first", 1)
cluster.kill_brains(*MEMBER_IDS)
for brain_id in MEMBER_IDS:
    shutil.copytree(cluster.get_data_directory(brain_id), cluster.directory / f"image-{brain_id}")
start_members()
task_ids = cluster.submit_tasks("tote", 3)
require_condition(
    wait_until(
        lambda: cluster.send_request("GET", f"{SITE_PATH}/status", brain_id=3).status == 200, 20
    ),
    "brain 3 did not reach the leader",
)

cluster.kill_brains(*MEMBER_IDS)
if not IS_CONTROL:
    for brain_id in MEMBER_IDS:
        shutil.rmtree(cluster.get_data_directory(brain_id))
        (cluster.directory / f"image-{brain_id}").rename(cluster.get_data_directory(brain_id))
start_members()
time.sleep(3)
if not IS_CONTROL and wait_until(is_waiting, 10, 0.5):
    cluster.run_command("ledger", "force-recover", SITE, "--accept-data-loss")
has_hold = read_site_status(cluster)["hold"] is not None
lost_ids = set(task_ids) - set(cluster.read_tasks())
resume_site(cluster)
finish_case(has_hold or not lost_ids, f"{len(lost_ids)} accepted tasks are gone; hold={has_hold}")
