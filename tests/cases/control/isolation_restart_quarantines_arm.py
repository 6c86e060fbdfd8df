"""A worker that the brain stops to update its isolation must not get a healthy arm quarantined (P4,
P8).

Three brains run with --isolate-policy. Five times, a symbolic link to a file in another directory
is added to the secrets directory, as when the certificate moves to an ACME client's directory. Each
brain then replaces its worker, as documented. No input is at fault, so no robot may be quarantined.

Control input: the certificate is replaced by a regular file.
"""

import os
import sys
import time

from case_harness import IS_CONTROL, create_case_directory, finish_case
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

EVENT_COUNT = 5

# Other brains of this user would also cause a replacement, so they must not be visible in /proc.
if os.getpid() != 1:
    options = ["--pid", "--fork", "--kill-child", "--mount-proc"]
    os.execvp("unshare", ["unshare", *options, sys.executable, "-B", *sys.argv])

cluster = create_gantry_cluster(3, "0.03 + 0.01 * len(batch)")
certificate_paths = [create_case_directory() / "fullchain.pem" for _ in range(EVENT_COUNT)]
for path in certificate_paths:
    path.write_bytes((cluster.directory / "secrets/tls.crt").read_bytes())
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id, launcher=("sh", "-c", 'exec "$@" --isolate-policy', "sh"))
cluster.start_brains()
arms = [GantryArm(cluster, robot_id) for robot_id in range(12)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(2)

start_time = time.monotonic()
for path in certificate_paths:
    new_path = cluster.directory / "secrets/tls.new"
    if IS_CONTROL:
        new_path.write_bytes(path.read_bytes())
    else:
        new_path.symlink_to(path)
    new_path.replace(cluster.directory / "secrets/tls.crt")
    time.sleep(10)
log_paths = [cluster.directory / f"brain-{brain_id}.log" for brain_id in cluster.brain_ids]
lines = [line for path in log_paths for line in path.open()]
quarantines = [line for line in lines if "robot_quarantined" in line]
print(*quarantines, sep="")
for arm in arms:
    print(arm.describe_status(), arm.list_fallback_intervals(start_time))
intervals = [interval for arm in arms for interval in arm.list_fallback_intervals(start_time)]
longest_s = max((duration_s for _, duration_s in intervals), default=0)
finish_case(
    not quarantines,
    f"{sum('policy_failed' in line for line in lines)} workers were replaced, longest fallback "
    f"{longest_s:.1f} s, {len(quarantines)} quarantines",
)
