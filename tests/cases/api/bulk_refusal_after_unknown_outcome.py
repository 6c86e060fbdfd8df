"""A task that `submit_tasks` reports as refused must not be queued by that call (API-12).

The first brain is paused with the request in its socket. The next one answers 429 for the entry,
and the first applies it once the queue has capacity. The call may raise UnavailableError, as the
command line reports an unknown outcome. CASE_CONTROL=1 pauses no brain.
"""

import random
import signal

from api_support import PICKING_ARM
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from fleetbrain.client import Client, NewTask, UnavailableError

cluster = Cluster(3, settings={"max_queued_tasks": 1})
cluster.start_brains()
[earlier_id] = cluster.submit_tasks("earlier", 1)
follower_id = cluster.get_follower_id()
urls = [
    f"http://127.0.0.1:{cluster.get_api_port(brain_id)}"
    for brain_id in (follower_id, cluster.get_leader()[0])
]
random.seed(1)  # The client starts at a random URL, which is the first with this seed.
client = Client(urls, cluster.token, SITE)
if not IS_CONTROL:
    cluster.brains[follower_id].send_signal(signal.SIGSTOP)
try:
    [result] = client.submit_tasks([NewTask("refused")])
except UnavailableError as error:
    finish_case(True, f"submit_tasks raised {error!r}")
require_condition(result.status == 429, f"expected status=429, got {result}")
client.cancel_task(earlier_id)
cluster.brains[follower_id].send_signal(signal.SIGCONT)
if not wait_until(
    lambda: cluster.send_request("GET", f"{SITE_PATH}/tasks/refused").status == 200, 5
):
    finish_case(True, "the refused task does not exist")
cluster.start_arm(0, PICKING_ARM)
wait_until(lambda: cluster.get_task("refused")["state"] == "picked", 15)
finish_case(
    False, f"submit_tasks gave status=429, and the task is {cluster.get_task('refused')['state']}"
)
