"""`ledger bootstrap` must work while a brain without a replica runs an older release (OPS-21).

docs/upgrades.md: such a write gets 429 through the old brain, and the command line then uses the
next brain. The replicas run this release, and a fourth brain runs 0.3.0. The case adds 16 sites as
docs/operations.md says. Each command selects its first brain at random.
Control input: the fourth brain runs this release.
"""

import re

from case_harness import IS_CONTROL, PROJECT, Project, finish_case, get_released_project
from cluster_harness import Cluster, format_counts, summarize_command

OLD_PROJECT = Project(get_released_project().directory.with_name("0.3.0"))
SITE_NAMES = [f"site{index}" for index in range(16)]

cluster = Cluster(4, project=PROJECT if IS_CONTROL else OLD_PROJECT)
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
for site_name in SITE_NAMES:
    cluster.run_command("site", "add", site_name)
cluster.config_path.write_text(
    re.sub(r"(?m)^replicas = .*$", "replicas = [0, 1, 2]", cluster.config_path.read_text())
)
cluster.run_command("config", "reload")
results = [
    cluster.run_command("ledger", "bootstrap", site_name, "--timeout", 3, check=False)
    for site_name in SITE_NAMES
]
finish_case(
    all(result.returncode == 0 for result in results),
    f"ledger bootstrap had {format_counts(map(summarize_command, results))}",
)
