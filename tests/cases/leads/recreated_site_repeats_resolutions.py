"""A restore must not count the resolutions of another site that had the same id (B9, P3, P5).

A pilot site works, and an operator resolves one doubt as `picked`. The pilot is removed from
fleetbrain.toml, and its stores are deleted. `site add south` then takes the free id, with a new
`group_id`. South has no robot, and one queued task whose id the pilot used too. After a restore of
south's backup, south must have no pick, and its task must be queued. Control input: the pilot stays
in the file until south has been added, so south gets another id.
"""

import re
import shutil
import sys
import textwrap

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import ARM_HEADER, Cluster
from leads_support import UNSURE_ARM


def add_site(name):
    """Returns the text that `site add` has appended to fleetbrain.toml, and the site's id."""
    old_size = len(cluster.config_path.read_text())
    cluster.run_command("site", "add", name)
    table = cluster.config_path.read_text()[old_size:]
    return table, int(re.search(r"(?m)^id = (\d+)", table)[1])


def bootstrap_site(name):
    cluster.run_command("config", "reload")
    cluster.run_command("ledger", "bootstrap", name)
    cluster.call_api("POST", f"/v1/sites/{name}/tasks", {"id": "order-1"})


cluster = Cluster(3)
cluster.start_brains()
pilot_table, pilot_id = add_site("pilot")
bootstrap_site("pilot")
cluster.run_command("robot", "enroll", "pilot", 0, "--output-directory", cluster.directory)
cluster.start_process(
    "arm-0",
    sys.executable,
    "-c",
    ARM_HEADER + textwrap.dedent(UNSURE_ARM),
    "pilot-0.toml",
    "journal",
).wait()
cluster.run_command("task", "resolve", "pilot", "order-1", "picked")

if IS_CONTROL:
    _, south_id = add_site("south")
cluster.config_path.write_text(cluster.config_path.read_text().replace(pilot_table, ""))
cluster.run_command("config", "reload")
for brain_id in cluster.brain_ids:
    shutil.rmtree(cluster.get_data_directory(brain_id) / f"site-{pilot_id}")
if not IS_CONTROL:
    _, south_id = add_site("south")
bootstrap_site("south")
require_condition(
    not cluster.call_api("GET", "/v1/sites/south/picks?after=0")["picks"],
    "south starts with a pick",
)
cluster.run_command("ledger", "backup", "south", "south.backup")

cluster.kill_brains()
for brain_id in cluster.brain_ids:
    shutil.rmtree(cluster.get_data_directory(brain_id) / f"site-{south_id}")
    cluster.run_command(
        "ledger",
        "restore",
        "south",
        "south.backup",
        "--id",
        brain_id,
        "--data-directory",
        cluster.get_data_directory(brain_id),
        "--timeout",
        3,
    )
cluster.start_brains()
picks = cluster.call_api("GET", "/v1/sites/south/picks?after=0")["picks"]
task = cluster.call_api("GET", "/v1/sites/south/tasks/order-1")
status = cluster.call_api("GET", "/v1/sites/south/status")
finish_case(
    status["tasks"]["picked"] == 0 and task["state"] == "queued",
    f"south (id {south_id}; the pilot had {pilot_id}) never had a robot, and counts"
    f" {status['tasks']['picked']} picks, {len(picks)} in the feed; its task is {task['state']}"
    f" with alarm={task['alarm']}; it waits for {status['hold']['robots']}",
)
