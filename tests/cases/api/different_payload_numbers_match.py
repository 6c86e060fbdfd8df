"""An id that is submitted again with another number in its payload must get 409 (TASK-1, TASK-2).

Control: both numbers of each pair are integers of the same sign.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

PAIRS = (
    [(340123450000000018, 340123450000000000), (1, 2**64 - 1)]
    if IS_CONTROL
    else [(340123450000000018, 3.4012345e17), (3.4012345e17, 340123450000000025), (-1, 2**64 - 1)]
)

cluster = Cluster(1)
cluster.start_brains()
statuses = []
for index, numbers in enumerate(PAIRS):
    first_task, second_task = (
        {"id": f"task-{index}", "payload": {"sscc": number}} for number in numbers
    )
    cluster.call_api("POST", f"{SITE_PATH}/tasks", first_task)
    statuses.append(cluster.send_request("POST", f"{SITE_PATH}/tasks", second_task).status)
finish_case(set(statuses) == {409}, f"the second submissions of {PAIRS} got {statuses}")
