"""An outcome's reason and result are saved with it, also if its task is in doubt (SDK-24).

An arm crashes after `use_permit`, and restarts as INTERRUPTED. 2 s later it settles the attempt as
UNKNOWN, with a reason and a result for the operator. Once the ledger has acknowledged that
outcome, the task must show both.

Control: the arm reports the same outcome without the crash.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster

EXPECTED_DETAILS = {"reason": "left_in_reject_bin", "result": {"bin": "R-7"}}
ARM = f"""
    with open_runtime() as runtime:
        is_interrupted = run_stationary_tick(runtime).pick_state == PickState.INTERRUPTED
        if not is_interrupted:
            wait_for_permit(runtime)
            assert runtime.use_permit()
            if not {IS_CONTROL}:
                os.kill(os.getpid(), signal.SIGKILL)
        for _ in range(400):
            run_stationary_tick(runtime)
        end_attempt = runtime.settle_attempt if is_interrupted else runtime.report_outcome
        assert end_attempt(PickOutcome.UNKNOWN, **{EXPECTED_DETAILS})
        for _ in range(100):
            run_stationary_tick(runtime)
        while runtime.get_status().unsaved_outcome_count:
            run_stationary_tick(runtime)
        print("outcome saved")
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, ARM)
[task_id] = cluster.submit_tasks("task", 1)
if not IS_CONTROL:
    cluster.arms[0].wait(20)
    cluster.start_arm(0, ARM)
require_condition(
    wait_until(lambda: "outcome saved" in cluster.read_arm_output(0), 20),
    "the outcome was not acknowledged within 20 s",
)
[attempt] = cluster.get_task(task_id)["attempts"]
details = {name: attempt[name] for name in EXPECTED_DETAILS}
finish_case(details == EXPECTED_DETAILS, f"the acknowledged outcome has {details}")
