"""A crash while the fingers open must not close them at the restart (SDK-17, SDK-25).

The gripper declares NONE. Its driver cannot read the drive's command, so it passes 0 in a boot's
first tick, as docs/guides/picks.md instructs, and its last command afterwards. The controller gets
SIGKILL while the fingers open after a placement, during one of the journal's periodic writes. No
write fails. Needs root, for a private /dev/shm in which the case observes the writes.

Control input: SIGKILL arrives between two writes.
"""

import ctypes
import os
import subprocess
import sys

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from sdk_support import GRIPPER_POLICY

CLONE_NEWNS = 0x20000
ITEM_WIDTH = 0.04

# Arguments: CREDENTIALS JOURNAL MODE. Prints the last command of its boot.
CONTROLLER_SOURCE = f"""
import os, signal, sys, time
import numpy as np
from fleetbrain.robot import *

runtime = RobotRuntime([
    Joint("shoulder", JointType.REVOLUTE, *{SHOULDER[2:]}),
    Joint("gripper", JointType.GRIPPER, *{GRIPPER[2:]},
          grip_sensor=GripSensor(GripSensorType.NONE)),
], sys.argv[1], sys.argv[2])
mode = sys.argv[3]
output = runtime.compute_command([0.5 if mode == "restart" else 0, 0], [0, 0])
if mode == "restart":
    print(output.positions[1], output.pick_state.name)
    runtime.close()
    sys.exit()
timer = TickTimer(0.005)

def run_until(goal, condition):
    global output
    runtime.set_observation({{"goal": np.array(goal, float)}})
    while not condition():
        timer.wait_for_next_tick()
        output = runtime.compute_command(output.positions, output.velocities)
        if output.pick_state == PickState.ASSIGNED:
            runtime.request_permit()

def wait_for_write_state():
    deadline = time.monotonic() + 0.004
    while time.monotonic() < deadline:
        if bool(os.listdir("/dev/shm")) == (mode == "during_write"):
            print(output.positions[1], flush=True)
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0)
    return output.positions[1] > 0.0795

run_until([0, 0.08], lambda: output.pick_state == PickState.PERMITTED)
run_until([0, 0], lambda: output.positions[1] < 0.001)
run_until([0.5, 0], lambda: output.positions[0] > 0.49)
run_until([0.5, 0.08], lambda: output.positions[1] > 0.055 and wait_for_write_state())
"""


def run_controller(number, mode):
    directory = cluster.directory
    arguments = [directory / f"main-{number}.toml", directory / f"journal-{number}", mode]
    return subprocess.run(
        [sys.executable, "-c", CONTROLLER_SOURCE, *arguments],
        stdout=subprocess.PIPE,
        text=True,
        timeout=20,
        check=False,
    ).stdout.split()


assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace"
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    for robot_id in range(8):
        cluster.run_command(
            "robot", "enroll", "main", robot_id, "--output-directory", cluster.directory
        )
        cluster.client.submit_task(f"task-{robot_id}", robot=robot_id)
        last_command = run_controller(robot_id, "between_writes" if IS_CONTROL else "during_write")
        has_intended_timing = last_command and bool(os.listdir("/dev/shm")) != IS_CONTROL
        first_width, state = run_controller(robot_id, "restart")
        if has_intended_timing:
            break
    assert has_intended_timing, "no SIGKILL arrived at the intended time"
finish_case(
    float(first_width) > ITEM_WIDTH,
    f"the fingers had opened to {float(last_command[0]) * 1e3:.0f} mm around a placed 40 mm item;"
    f" the restart's first command is {float(first_width) * 1e3:.0f} mm, with pick_state {state}",
)
