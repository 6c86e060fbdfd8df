"""An action that succeeded must be in the audit log (SEC-11, SEC-12).

Each replica's sync takes 300 ms, and 2,400 connections each submit one task at a time, so some get
429. Meanwhile an operator drains and resumes a brain, and reloads its configuration. No brain
stops, and the site is never without a leader for 30 s.

Control: the syncs are as slow, and there is one client.
"""

import asyncio
import itertools
import re
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, format_counts
from ledger_support import FaultCluster, start_thread

OPERATOR_BRAIN_ID = 3


async def submit_tasks(index):
    reader, writer = await asyncio.open_connection("127.0.0.1", cluster.get_api_port(index % 3))
    body = f'{{"id": "task-{index:04}"}}'
    request = (
        f"POST {SITE_PATH}/tasks HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {cluster.token}\r\n\r\n{body}"
    ).encode()
    while time.monotonic() < deadline:
        writer.write(request)
        header = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", header)[1]))
        statuses.append(int(header.split()[1]))
    writer.close()


async def run_clients():
    await asyncio.gather(*map(submit_tasks, range(1 if IS_CONTROL else 2400)))


def list_missing_reasons():
    entries = cluster.call_api("GET", f"{SITE_PATH}/audit?limit=1000")["entries"]
    return sorted(set(reasons) - {entry["reason"] for entry in entries})


cluster = FaultCluster(4)
cluster.enable_disk_faults()
cluster.start_brains()
for replica_id in range(3):
    cluster.set_disk_fault(replica_id, sync_delay_ms=300)
statuses, reasons = [], []
deadline = time.monotonic() + 14
client_thread = start_thread(asyncio.run, run_clients())
time.sleep(1)
for index, action in enumerate(itertools.cycle(["drain", "resume", "reload"])):
    if time.monotonic() > deadline - 2:
        break
    reason = f"{action}-{index}"
    response = cluster.send_request(
        "POST", f"/v1/brain/{action}?reason={reason}", brain_id=OPERATOR_BRAIN_ID
    )
    require_condition(response.status in (200, 202), f"{action}: {response}")
    reasons.append(reason)
    time.sleep(0.23)
client_thread.join()
for replica_id in range(3):
    cluster.set_disk_fault(replica_id)

wait_until(lambda: not list_missing_reasons(), 31, 1)
missing_reasons = list_missing_reasons()
finish_case(
    not missing_reasons,
    f"{len(missing_reasons)} of {len(reasons)} successful actions have no audit entry "
    f"{missing_reasons[:4]}; submissions: {format_counts(statuses)}",
)
