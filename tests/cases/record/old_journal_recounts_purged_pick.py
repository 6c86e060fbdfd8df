"""A purged pick must not return in doubt and be counted again (P3, B9, OPS-18).

An arm's disk image is taken during a pick. The arm goes on picking, the site is restored from a
backup that holds every pick, and the tasks expire and are purged. The arm then boots from the
image. docs/operations/retention.md says that a robot's report of a purged task is ignored. The
operator resolves any doubt truthfully.

Control: the arm boots with its current journal.
"""

import shutil

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
)

ARM = """
    import shutil
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.INTERRUPTED:
                runtime.settle_attempt(PickOutcome.UNKNOWN)
            elif output.pick_state == PickState.ASSIGNED:
                runtime.request_permit()
            elif output.pick_state == PickState.PERMITTED and runtime.use_permit():
                with open("executed_picks.txt", "a") as record_file:
                    record_file.write(f"{output.task.id}\\n")
                if not os.path.exists("journal.image"):
                    shutil.copy(sys.argv[2], "journal.image")
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = Cluster(3)
add_task_settings(cluster, retention_days=7)
cluster.start_brains()
cluster.start_arm(0, ARM)
cluster.wait_for_picks(cluster.submit_tasks("tote", 3))
cluster.run_command("ledger", "backup", SITE, "north.backup")
restore_backup(cluster, "north.backup")
resume_site(cluster)
cluster.kill_arms()
advance_clocks(cluster, 8 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
require_condition(not cluster.read_tasks(), "the tasks were not purged")

if not IS_CONTROL:
    shutil.copy(cluster.directory / "journal.image", cluster.directory / "journal-0")
cluster.start_arm(0, ARM)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
doubts = [task for task in cluster.read_tasks().values() if task["state"] == "in_doubt"]
for task in doubts:
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks/{task['id']}/resolve",
        {"resolution": "picked", "attempt": task["attempt"]},
    )
picked_count = read_site_status(cluster)["tasks"]["picked"]
moved_count = sum(count_executions(cluster).values())
finish_case(
    not doubts and picked_count == moved_count,
    f"{len(doubts)} purged tasks returned in doubt; the site counts {picked_count} picks for"
    f" {moved_count} moved items",
)
