"""An `enroll` that loses against a `disable` must get 409 (SEC-7), and must leave no audit entry
(SEC-10).

docs/operations/access.md: the entry is in the same commit as its action, so neither exists
without the other. For each of 150 enrolled robots, one client sends `disable` and another
`enroll`, both with key_generation=0. The robot always ends disabled, so its last audit entry must
be robot.disable. Control: the `enroll` is sent after the response to the `disable`.
"""

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster, run_concurrent_calls

ROBOT_COUNT = 150
ACTIONS = ("disable", "enroll")

cluster = Cluster(3)
cluster.start_brains()
false_success_count = 0
for robot_id in range(ROBOT_COUNT):
    path = f"{SITE_PATH}/robots/{robot_id}"
    cluster.call_api("POST", f"{path}/enroll?reason=setup")

    def send_action(index):
        return ACTIONS[index], cluster.send_request(
            "POST", f"{path}/{ACTIONS[index]}", {"key_generation": 0}, brain_id=index
        )

    responses = dict(
        map(send_action, range(2)) if IS_CONTROL else run_concurrent_calls(send_action, 2)
    )
    require_condition(
        responses["disable"].status == 200 and cluster.call_api("GET", path)["mode"] == "disabled",
        f"robot {robot_id} is not disabled: {responses}",
    )
    false_success_count += (
        responses["enroll"].status == 200 and responses["enroll"].body["mode"] == "disabled"
    )

last_actions = {
    entry["target"]: entry["action"]
    for entry in cluster.call_api("GET", f"{SITE_PATH}/audit?limit=1000")["entries"]
}
false_entry_count = sum(action == "robot.enroll" for action in last_actions.values())
finish_case(
    false_entry_count == 0,
    f"for {false_entry_count} of {ROBOT_COUNT} disabled robots the audit log ends with"
    f" robot.disable and then robot.enroll; {false_success_count} enroll requests got 200 with"
    " mode=disabled",
)
