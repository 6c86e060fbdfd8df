"""The Python runtime's destructor must return an unused permit (SDK-23, SDK-32).

A controller object owns the runtime, and passes one of its own methods as `fallback`. It gets a
permit, and the program drops the object, collects garbage and exits normally. CASE_CONTROL=1
passes a function that has no reference to the controller.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster

PROGRAM = """
    import gc

    def hold_position(positions, velocities):
        return positions, velocities * 0

    class Controller:
        def __init__(self):
            self.runtime = RobotRuntime(toy_arm.JOINTS, *sys.argv[1:], fallback=FALLBACK)

        def hold_position(self, positions, velocities):
            return hold_position(positions, velocities)

    def run_controller():
        wait_for_permit(Controller().runtime)

    run_controller()
    gc.collect()
    print("threads:", len(os.listdir("/proc/self/task")))
"""

cluster = Cluster(1)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("task", 1)
fallback = "hold_position" if IS_CONTROL else "self.hold_position"
cluster.start_arm(0, PROGRAM.replace("FALLBACK", fallback))
require_condition(cluster.arms[0].wait(20) == 0, cluster.read_arm_output(0))
wait_until(lambda: cluster.get_task(task_id)["state"] != "started", 45)
state = cluster.get_task(task_id)["state"]
finish_case(
    state == "queued",
    f"after a normal exit the task is {state}, expected queued; after gc.collect() "
    + cluster.read_arm_output(0),
)
