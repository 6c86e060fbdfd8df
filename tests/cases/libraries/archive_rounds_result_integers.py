"""The archive and the CLI's JSON output must keep an outcome's result as the API returns it.

SDK-24, OPS-16, OPS-29; docs/operations/retention.md: each line is "a task as the API returns it".
An arm reports the 96-bit code of the item's RFID tag as an integer. `ledger archive` then purges
the task, so the archive is the only copy. A fix may also refuse the result in report_outcome, or
keep the digits in a string. Control input: a 63-bit integer.
"""

import subprocess

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import DAY_S, add_task_settings, advance_clocks

TAG_CODE = 0x3034257BF7194E40 if IS_CONTROL else 0x3034257BF7194E4000001A85

cluster = Cluster(1)
add_task_settings(cluster, retention_days=1)
cluster.start_brains()
cluster.start_arm(
    0,
    f"""
    with open_runtime() as runtime:
        while wait_for_permit(runtime):
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED, result={{"tag": {TAG_CODE}}})
""",
)
cluster.submit_tasks("order", 1)
require_condition(
    wait_until(lambda: cluster.read_picks() or "ValueError" in cluster.read_arm_output(0), 20),
    "no pick within 20 s",
)
if not cluster.read_picks():
    finish_case(not IS_CONTROL, "report_outcome refused the result")
cluster.kill_arms()
api_result = cluster.get_task("order-0")["attempts"][0]["result"]
require_condition(str(TAG_CODE) in str(api_result), f"the API returns result={api_result}")
outputs = {
    "events --json": cluster.run_command("events", SITE, "--json").stdout,
    "task show --json": cluster.run_command("task", "show", SITE, "order-0", "--json").stdout,
}

advance_clocks(cluster, 2 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
require_condition(
    cluster.send_request("GET", f"{SITE_PATH}/tasks/order-0").status == 404,
    "the task was not purged",
)
outputs["archive"] = subprocess.check_output(
    ["zstd", "-dc", cluster.directory / "north.jsonl.zst"], text=True
)
faults = [
    name + " has " + text.partition('"result":')[2].partition("}")[0] + "}"
    for name, text in outputs.items()
    if str(TAG_CODE) not in text
]
finish_case(not faults, "; ".join([f"the API had {api_result} before the purge", *faults]))
