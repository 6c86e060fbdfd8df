"""A saved pick is never counted twice, and no pick is saved that nobody made (P3, B9, TASK-19,
OPS-18).

Each of 3 arms of the current SDK picks one item, reports it and shuts down in order, usually before
the acknowledgement arrives. The ledger has saved the picks. While the arms are off, the site is
restored from a backup that holds the picks, and later `ledger archive` purges the tasks. The arms
are then switched on. They move nothing, so the pick count must stay 3. libfaketime advances the
wall clock of the brains and the CLI beyond retention_days.

CASE_REUSE=1 also submits the purged ids as new tasks, which must not become picked.
CASE_CONTROL=1 lets each arm receive the acknowledgement before it shuts down.
"""

import glob
import os

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster

ARM_COUNT = 3
PICKING_ARM = f"""
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        runtime.report_outcome(PickOutcome.PICKED)
        for _ in range({200 if IS_CONTROL else 1}):
            run_stationary_tick(runtime)
        print("unsaved", runtime.get_status().unsaved_outcome_count)
"""
RESTING_ARM = """
    with open_runtime() as runtime:
        runtime.set_accepting_tasks(False)
        while True:
            run_stationary_tick(runtime)
"""


def count_picks():
    return sum(day["picked"] for day in cluster.call_api("GET", f"{SITE_PATH}/counts")["days"])


cluster = Cluster(3, settings={"permit_duration_s": 2})
cluster.config_path.write_text(
    cluster.config_path.read_text().replace(
        "[tasks]\n", "[tasks]\nretention_days = 1\nmax_permit_duration_s = 2\n"
    )
)
cluster.start_brains()
for robot_id in range(ARM_COUNT):
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": f"item-{robot_id}"})
    cluster.start_arm(robot_id, PICKING_ARM)
    cluster.wait_for_picks([f"item-{robot_id}"])
    cluster.arms.pop(robot_id).wait(10)
    print(cluster.read_arm_output(robot_id).strip())

cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.kill_brains()
for brain_id in cluster.brain_ids:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
cluster.start_brains()
cluster.run_command(
    "ledger", "resume", SITE, "--accept-unreported", f"0-{ARM_COUNT - 1}", "--timeout", 30
)

cluster.kill_brains()
library_paths = require_condition(
    glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed"
)
clock_environment = {
    "LD_PRELOAD": library_paths[0],
    "FAKETIME": "+2d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
os.environ.update(clock_environment)
cluster.start_brains()
print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
for name in clock_environment:
    del os.environ[name]
require_condition(
    count_picks() == ARM_COUNT, f"the pick count is not {ARM_COUNT} before the arms return"
)

for robot_id in range(ARM_COUNT):
    if os.environ.get("CASE_REUSE") == "1":
        cluster.send_request(
            "POST", f"{SITE_PATH}/tasks", {"id": f"item-{robot_id}", "payload": "another item"}
        )
    cluster.start_arm(robot_id, RESTING_ARM)
cluster.wait_for_cloud_control()
wait_until(lambda: count_picks() == 2 * ARM_COUNT, 3)
finish_case(
    count_picks() == ARM_COUNT,
    f"{ARM_COUNT} items were moved, and {count_picks()} picks are counted; tasks: "
    + str([
        [task[name] for name in ("id", "state", "payload", "alarm")]
        for task in cluster.read_tasks().values()
    ]),
)
