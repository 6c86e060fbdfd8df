"""After a reload of `secrets_directory`, an isolated worker must not read the secrets (SEC-13).

The operator moves `secrets/` to another volume, sets `secrets_directory` and reloads. If the reload
is refused, the brain is restarted. It must also record enrollments in the new directory (OPS-15).
Control input: the brain is restarted instead of reloaded.
"""

import re
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster
from stored_files_harness import count_records

POLICY = """
    import threading

    def report_access():
        while True:
            try:
                open("volume/keys/cluster.key", "r+b").close()
                print("has_access=True", flush=True)
            except OSError:
                print("has_access=False", flush=True)
            time.sleep(1)

    threading.Thread(target=report_access, daemon=True).start()
    serve_policy(lambda batch: [Chunk(create_hold_waypoints(entry), step_s=0.07)
                                for entry in batch])
"""


def start_isolating_brain():
    cluster.start_brain(0, launcher=("sh", "-c", 'exec "$@" --isolate-policy', "sh"))
    cluster.start_brains()


cluster = Cluster(1, policy=POLICY)
(cluster.directory / "volume").mkdir()
start_isolating_brain()
secrets_directory = (cluster.directory / "secrets").rename(cluster.directory / "volume/keys")
cluster.change_settings(secrets_directory="volume/keys")
if IS_CONTROL or cluster.run_command("config", "reload", check=False).returncode != 0:
    cluster.kill_brains()
    start_isolating_brain()
cluster.call_api("POST", f"{SITE_PATH}/robots/7/enroll")
time.sleep(6)
reports = re.findall(r"has_access=(\w+)", (cluster.directory / "brain-0.log").read_text())
require_condition(reports, "the worker printed no report")
record_count = count_records(secrets_directory, "-7.robot")
finish_case(
    reports[-1] == "False" and record_count == 1,
    f"the isolated worker reports has_access={reports[-1]} for cluster.key; the secrets "
    f"directory has {record_count} of 1 enrollment records; is_ready={cluster.is_ready(0)}",
)
