"""A group filter must not list the tasks of other groups (TASK-18, API-3, API-11).

The caller's group name is empty, which is no valid name. CASE_CONTROL=1 names an unused group.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from fleetbrain.client import ApiError, Client

cluster = Cluster(1)
cluster.start_brains()
cluster.submit_tasks("task", 5, group="wave-7")
client = Client(f"http://127.0.0.1:{cluster.get_api_port(0)}", cluster.token, SITE)
try:
    tasks = list(client.list_tasks(group="wave-8" if IS_CONTROL else ""))
except (ApiError, ValueError) as error:
    finish_case(True, f"the filter was refused: {error}")
finish_case(not tasks, f"the filter listed {len(tasks)} tasks of group=wave-7, expected 0")
