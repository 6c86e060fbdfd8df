"""The reason and result of a task that is given back must survive a restart (SDK-23, SDK-24).

While its brain is down, an arm reports FAILED for an assigned task, with details, and closes its
runtime. Both restart. CASE_CONTROL=1 keeps the arm's runtime running.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster

PROGRAM = f"""
    runtime = open_runtime()
    while run_stationary_tick(runtime).pick_state != PickState.ASSIGNED:
        pass
    runtime.set_accepting_tasks(False)
    print("assigned")
    while not os.path.exists("brain_is_down"):
        run_stationary_tick(runtime)
    assert runtime.report_outcome(PickOutcome.FAILED, reason="bin_empty", result=[0])
    if not {IS_CONTROL}:
        runtime.close()
        runtime = open_runtime()
        runtime.set_accepting_tasks(False)
    print("reported")
    while runtime.get_status().counters.saved_outcome_count == 0:
        run_stationary_tick(runtime)
    print("saved")
"""


def wait_for_output(text):
    require_condition(
        wait_until(lambda: text in cluster.read_arm_output(0), 20), f"the arm did not print {text}"
    )


cluster = Cluster(1)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("task", 1)
cluster.start_arm(0, PROGRAM)
wait_for_output("assigned")
cluster.kill_brains()
(cluster.directory / "brain_is_down").touch()
wait_for_output("reported")
cluster.start_brains()
wait_for_output("saved")
attempt = cluster.get_task(task_id)["attempts"][0]
finish_case(
    (attempt["reason"], attempt["result"]) == ("bin_empty", [0]),
    "the arm counts the outcome as saved, and the attempt has "
    + ", ".join(f"{name}={attempt[name]}" for name in ("reason", "result", "failure_reason")),
)
