"""The Python client must accept a payload that contains a dataclass, as release 0.3.0 does.

CASE_CONTROL=1 passes the equivalent dict.
"""

from dataclasses import dataclass

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from fleetbrain.client import Client


@dataclass
class Item:
    bin: str


cluster = Cluster(1)
cluster.start_brains()
client = Client(f"http://127.0.0.1:{cluster.get_api_port(0)}", cluster.token, SITE)
try:
    client.submit_task("task-0", payload={"bin": "A-12"} if IS_CONTROL else Item("A-12"))
except TypeError as error:
    finish_case(False, f"submit_task raised {error!r}")
payload = cluster.get_task("task-0")["payload"]
finish_case(payload == {"bin": "A-12"}, f"the task has payload={payload}")
