"""`robot enroll` must fail if the brains do not accept the caller's cluster.key (OPS-29, SEC-9).

The secret is rotated. A second operator, whose copy of the cluster directory is from before the
rotation, enrolls robot 0 again. The arm is then started with its credentials file.
Control input: the copy is made after the rotation.
"""

import shutil

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command


def copy_cluster_directory():
    shutil.copytree(cluster.directory / "secrets", copy_directory / "secrets", dirs_exist_ok=True)
    shutil.copy(cluster.config_path, copy_directory)


def read_robot_mode():
    return cluster.call_api("GET", f"{SITE_PATH}/robots/0")["mode"]


cluster = Cluster(3)
copy_directory = cluster.directory / "second_operator"
cluster.start_brains()
copy_cluster_directory()
for step in ("add", "activate", "retire"):
    cluster.run_command("secret", step)
    cluster.kill_brains()
    cluster.start_brains()
if IS_CONTROL:
    copy_cluster_directory()
credentials_path = cluster.enroll_robot(0)[0]
valid_credentials = credentials_path.read_text()
enrollment = cluster.run_command(
    "robot", "enroll", SITE, 0, "--config", copy_directory / "fleetbrain.toml", check=False
)
cluster.start_arm(0)
finish_case(
    wait_until(lambda: read_robot_mode() == "cloud", 10, 0.2),
    f"enroll had {summarize_command(enrollment)}; the valid credentials were "
    f"{'kept' if credentials_path.read_text() == valid_credentials else 'overwritten'}; "
    f"the arm has mode={read_robot_mode()}",
)
