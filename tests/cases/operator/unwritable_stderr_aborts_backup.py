"""`ledger backup` and `ledger archive` must not abort or damage a file over stderr (OPS-29).

The brain is down for 1.5 s, so that each command prints progress, as it does for a large ledger.
The backup's stderr is on a full device, and the archive's is closed.
Control input: stderr is /dev/null.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case
from cluster_harness import SITE, Cluster
from recovery_support import DAY_S, add_task_settings, advance_clocks


def run_delayed_command(redirection, *arguments):
    """Returns the exit status, which is negative after a signal."""
    cluster.kill_brains()
    process = cluster.start_process(
        "cli",
        "sh",
        "-c",
        f'exec "$@" {"2>/dev/null" if IS_CONTROL else redirection}',
        "sh",
        PROJECT.binary_directory / "fleetbrain",
        *arguments,
    )
    time.sleep(1.5)
    cluster.start_brains()
    return process.wait(20)


cluster = Cluster(1)
add_task_settings(cluster, retention_days=1)
cluster.start_brains()
cluster.submit_tasks("order", 10, group="wave")
cluster.run_command("group", "cancel", SITE, "wave")
advance_clocks(cluster, 2 * DAY_S)
backup_status = run_delayed_command("2>/dev/full", "ledger", "backup", SITE, "north.backup")
archive_status = run_delayed_command("2>&-", "ledger", "archive", SITE, "north.zst")
archive_path = cluster.directory / "north.zst"
is_archive_valid = archive_path.exists() and b"tasks archived" not in archive_path.read_bytes()
finish_case(
    backup_status == archive_status == 0 and is_archive_valid,
    f"backup had exit status {backup_status}, and archive {archive_status}; files="
    f"{sorted(path.name for path in cluster.directory.glob('north.*'))}, "
    f"is_archive_valid={is_archive_valid}",
)
