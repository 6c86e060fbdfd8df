"""Starts a pick, and lets you take the arm over from the keyboard.

t: take over   r: release   1-7: select a joint   + and -: move it   o, c: open, close
q: wait for the pick, and quit
"""

import argparse
import os
import select
import sys
import tempfile
import termios
import tty
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from multiprocessing.pool import ThreadPool
from pathlib import Path

from arm_model import ARM_JOINT_NAMES, JOINTS
from cluster import Cluster
from fleetbrain.client import Client, Observation, Takeover
from run_picks import get_item
from work_cell import WorkCell

KEY_STEPS = {"+": 0.05, "-": -0.05}  # Radians.
GRIPPER_WIDTHS = {"o": JOINTS[-1].max_position, "c": JOINTS[-1].min_position}


@contextmanager
def disable_line_buffering() -> Iterator[None]:
    attributes = termios.tcgetattr(sys.stdin)
    tty.setcbreak(sys.stdin)
    try:
        yield
    finally:
        termios.tcsetattr(sys.stdin, termios.TCSADRAIN, attributes)


def read_key(timeout_s: float | None) -> str:
    """Returns "" after the timeout, and "q" at the end of the input."""
    if not select.select([sys.stdin], [], [], timeout_s)[0]:
        return ""
    return os.read(sys.stdin.fileno(), 1).decode("latin-1") or "q"


def show_observation(observation: Observation, joint: str, output_directory: Path) -> None:
    for name, tensor in observation.tensors.items():
        if tensor.type == "jpeg":
            (output_directory / f"{name}.tmp").write_bytes(tensor.data)
            (output_directory / f"{name}.tmp").replace(output_directory / f"{name}.jpg")
    print(f"\r\x1b[K{joint} at {observation.positions[joint]:.2f}, {observation.pick_state}",
          observation.refusal or "", end="", flush=True)


def steer_arm(takeover: Takeover, output_directory: Path) -> None:
    observation = takeover.read_observation()
    joint = ARM_JOINT_NAMES[0]
    targets: dict[str, float] = {}
    while (key := read_key(0)) not in ("r", "q"):
        if key.isdecimal() and 1 <= int(key) <= len(ARM_JOINT_NAMES):
            joint = ARM_JOINT_NAMES[int(key) - 1]
        elif key in KEY_STEPS:
            targets[joint] = observation.positions[joint] + KEY_STEPS[key]
        elif key in GRIPPER_WIDTHS:
            targets["gripper"] = GRIPPER_WIDTHS[key]
        observation = takeover.move_joints(targets)
        show_observation(observation, joint, output_directory)


def operate_arm(client: Client, output_directory: Path) -> None:
    client.submit_task("pick", payload={"item": get_item(0)[0]})
    while client.get_task("pick").state == "queued":
        client.read_picks(wait_s=0.2)
    print(__doc__, f"While you hold the arm, its cameras are in {output_directory}/*.jpg", sep="")
    while (key := read_key(None)) != "q":
        if key == "t":
            takeover = client.take_over_robot(0, reason="keyboard example")
            steer_arm(takeover, output_directory)
            takeover.release()
            print("\nThe policy has the arm again.")
    if not client.read_picks(wait_s=25).picks:
        raise RuntimeError(f"the task is {client.get_task('pick').state}, expected picked")
    print("The item is sorted.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, default=Path("out/physics_arm"),
                        help="for the cameras' images; default: %(default)s")
    output_directory = parser.parse_args().output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(closing(Cluster(directory)))
        cell = stack.enter_context(closing(WorkCell(cluster.start_site(), directory / "journal")))
        cell.simulation.present_item(*get_item(0))
        if sys.stdin.isatty():
            stack.enter_context(disable_line_buffering())
        # API calls block, so they run beside the simulation.
        # The pool's thread is a daemon, so Ctrl-C does not wait for a key.
        with ThreadPool(1) as pool:
            operation = pool.apply_async(operate_arm, (cluster.client, output_directory))
            while not operation.ready():
                cell.run_for(0.1)
            operation.get()


if __name__ == "__main__":
    main()
