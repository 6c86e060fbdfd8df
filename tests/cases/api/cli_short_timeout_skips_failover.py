"""With --timeout 5, a read must succeed while one follower of three is paused (OPS-29, API-1).

docs/reference/cli.md says that a request is retried "on one brain after another". 24 commands each
choose their first brain at random. CASE_CONTROL=1 kills the follower instead.
"""

import signal

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, format_counts, run_concurrent_calls

cluster = Cluster(3)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("task", 1)
follower = cluster.brains[cluster.get_follower_id()]
follower.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
arguments = ("task", "show", SITE, task_id, "--timeout", 5)
statuses = run_concurrent_calls(
    lambda index: cluster.run_command(*arguments, check=False).returncode, 24
)
finish_case(not any(statuses), f"exit statuses: {format_counts(statuses)}")
