"""A quarantine that `robot release` has ended must not start again when the repaired arm returns to
the network.

POL-9: "A quarantine ends ... on every brain by robot release"; P4. A quarantined arm is out of
Wi-Fi range for 75 s, with its program running. Meanwhile its sensor is repaired and an operator
releases it. No brain fails. Control input: an outage of 20 s.
"""

import json
import multiprocessing
import time

from arm_harness import IS_CONTROL, SHOULDER, finish_case
from link_harness import Link, RelayedCluster

OUTAGE_S = 20 if IS_CONTROL else 75
POLICY = """
def compute_chunks(batch):
    if any(entry.tensors["goal"][0] != 0 for entry in batch):
        os._exit(1)
    return [plan_motion(entry, np.zeros(1)) for entry in batch]

time.sleep(12)  # Loads the model.
serve_policy(compute_chunks, example_tensors={"goal": np.zeros(1)})
"""


class SwitchedLink(Link):
    is_down = multiprocessing.RawValue("b", False)

    def compute_delivery_time(self, now, *_):
        return None if self.is_down.value else now


def get_robot():
    return json.loads(cluster.run_command("--json", "robot", "show", "main", 0).stdout)


with RelayedCluster([SHOULDER], POLICY, link=SwitchedLink(), settings={"workers": 3}) as cluster:
    arm = cluster.add_arm([0])
    arm.set_goal(0)
    cluster.wait_for_chunks()
    cluster.run_ticks(2)
    arm.set_goal(1)
    cluster.run_ticks(3)
    assert get_robot()["quarantined"], "the arm was not quarantined"
    SwitchedLink.is_down.value = True
    arm.set_goal(0)
    cluster.run_ticks(5)
    cluster.run_command("robot", "release", "main", 0)
    cluster.run_ticks(OUTAGE_S - 5)
    assert (
        cluster.is_ready() and not get_robot()["quarantined"]
    ), "the release did not end the quarantine"
    SwitchedLink.is_down.value = False
    start_time = time.monotonic()
    has_recovered = cluster.run_ticks(20, arm.is_on_chunk)
    recovery_s, robot, refusal = (
        time.monotonic() - start_time,
        get_robot(),
        arm.runtime.get_status().refusal,
    )
finish_case(
    has_recovered,
    f"{recovery_s:.1f} s after an outage of {OUTAGE_S} s, the released arm runs a chunk: "
    f"{has_recovered}; quarantine_ends_in_ms={robot['quarantine_ends_in_ms']}, refusal={refusal!r}",
)
