"""The Python client must submit every payload that json.dumps encodes.

TASK-2, API-13: a payload is any JSON value. Here it contains a collections.Counter or a
collections.defaultdict. Control input: plain dictionaries with the same content.
"""

from collections import Counter, defaultdict

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from fleetbrain.client import Client

cluster = Cluster(1)
cluster.start_brains()
client = Client(f"http://127.0.0.1:{cluster.get_api_port(0)}", cluster.token, SITE)
faults = []
for index, quantities in enumerate([Counter(["sku-1", "sku-1"]), defaultdict(int, {"sku-1": 2})]):
    try:
        client.submit_task(
            f"order-{index}", payload={"quantities": dict(quantities) if IS_CONTROL else quantities}
        )
        if (payload := client.get_task(f"order-{index}").payload) != {"quantities": {"sku-1": 2}}:
            faults.append(f"{type(quantities).__name__} is stored as {payload}")
    except TypeError as error:
        faults.append(f"{type(quantities).__name__}: TypeError: {error}")
finish_case(not faults, "; ".join([f"{len(faults)} of 2 payloads failed", *faults]))
