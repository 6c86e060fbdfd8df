"""A store that was quarantined for a missing file must keep its data (LED-6, OPS-8).

The only replica loses its 16-byte file CURRENT, and quarantines its store. `ledger reinstate` must
either refuse that store and leave its table files, or bring every task back. CASE_CONTROL=1 empties
CURRENT instead.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster, summarize_command


def submit_single_tasks(prefix):
    return [cluster.submit_tasks(f"{prefix}-{index}", 1)[0] for index in range(20)]


cluster = Cluster(1)
cluster.start_brains()
task_ids = submit_single_tasks("before-restart")
cluster.kill_brains()
cluster.start_brains()
task_ids += submit_single_tasks("after-restart")
cluster.kill_brains()

data_directory = cluster.get_data_directory(0)
table_contents = {path.read_bytes() for path in data_directory.rglob("*.sst")}
if IS_CONTROL:
    (data_directory / "site-0/CURRENT").write_bytes(b"")
else:
    (data_directory / "site-0/CURRENT").unlink()
cluster.start_brain(0)
require_condition(
    wait_until((data_directory / "site-0.quarantined-1").exists, 10),
    "the store was not quarantined",
)
cluster.kill_brains()

result = cluster.run_command(
    "ledger", "reinstate", SITE, 1, "--id", 0, "--data-directory", data_directory, check=False
)
deleted_count = len(table_contents - {path.read_bytes() for path in data_directory.rglob("*.sst")})
summary = (
    f"ledger reinstate has {summarize_command(result)}, and has deleted {deleted_count} of "
    f"{len(table_contents)} table files"
)
if result.returncode != 0:
    finish_case(deleted_count == 0, summary)
cluster.start_brains()
missing_count = len(set(task_ids) - set(cluster.read_tasks()))
finish_case(
    missing_count == 0,
    f"{summary}; the ledger serves without {missing_count} of {len(task_ids)} tasks",
)
