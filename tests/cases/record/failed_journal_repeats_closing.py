"""A restart after a journal failure must not close the fingers without a permit (SDK-17, SDK-27).

The journal becomes read-only while the arm carries an item. The arm places the item, opens its
fingers to 70 mm, and reports the pick, which the ledger saves. The controller is then restarted
with a writable disk. The fingers must stay open.

Control: the journal stays writable.
"""

import ctypes
import subprocess

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal, start_gripper_runtime

CLONE_NEWNS = 0x20000
RELEASE_WIDTH = 0.07

assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster)
    journal_path = cluster.directory / "journal-0"
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 1.5)
    follow_goal(cluster, arm, 0.5, 0, 1)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", "--read-only", journal_path, journal_path], check=True)
    follow_goal(cluster, arm, 0.5, RELEASE_WIDTH, 1.5)
    assert arm.runtime.report_outcome(PickOutcome.PICKED), "report_outcome returned false"
    follow_goal(cluster, arm, 0, RELEASE_WIDTH, 3)
    assert arm.runtime.get_status().unsaved_outcome_count == 0, "the pick was not saved"
    arm.runtime.close()
    if not IS_CONTROL:
        subprocess.run(["umount", journal_path], check=True)
    last_width = arm.positions[1]
    arm.history.clear()
    arm.runtime = start_gripper_runtime(cluster, 0, None)
    follow_goal(cluster, arm, 0, RELEASE_WIDTH, 1)
    first_width, state = arm.get_commands(1)[0], arm.history[0][1].pick_state
finish_case(
    first_width > last_width - 0.002,
    "after the saved pick, the restart commanded the empty fingers from "
    f"{last_width * 1e3:.1f} to {first_width * 1e3:.1f} mm, in pick_state {state.name}",
)
