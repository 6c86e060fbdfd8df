#!/usr/bin/python3
"""An ideal toy arm on fleetbrain.robot. It picks until it is interrupted.

Usage: toy_arm.py CREDENTIALS JOURNAL
A task's payload may give the item's position in metres, as {"item": [x, y, z]}.
"""

import json
import math
import sys

import numpy as np
from numpy.typing import NDArray

from fleetbrain.robot import (
    Joint, JointType, PickOutcome, PickState, RobotRuntime, Task, TickOutput, TickTimer)

JOINTS = [
    Joint("base_x", JointType.PRISMATIC, -5, 5, 1.5, 8),
    Joint("base_y", JointType.PRISMATIC, -5, 5, 1.5, 8),
    Joint("waist", JointType.REVOLUTE, -3, 3, 2.5, 15),
    Joint("shoulder", JointType.REVOLUTE, -1.5, 2, 2.5, 15),
    Joint("elbow", JointType.REVOLUTE, -2.8, 0, 2.5, 15),
    Joint("gripper", JointType.GRIPPER, 0, 0.1, 0.6, 12),
]
TICK_PERIOD_S = 0.005
SPEED_FRACTION = 0.8
# Lengths in metres.
BIN_POSITION = (0.5, 0.0, 0.6)
DEFAULT_ITEM_POSITION = (1.0, 0.3, 0.5)
ITEM_WIDTH = 0.05
TOOL_TOLERANCE = 0.03
PERMIT_DISTANCE = 0.3


def compute_tool_position(positions: NDArray[np.float64]) -> tuple[float, ...]:
    base_x, base_y, waist, shoulder, elbow, _ = positions
    reach = 0.45 * (math.cos(shoulder) + math.cos(shoulder + elbow))
    height = 0.6 + 0.45 * (math.sin(shoulder) + math.sin(shoulder + elbow))
    return base_x + reach * math.cos(waist), base_y + reach * math.sin(waist), height


def get_item_position(task: Task) -> tuple[float, ...]:
    payload = json.loads(task.payload or "null")
    has_item = isinstance(payload, dict) and "item" in payload
    return tuple(payload["item"]) if has_item else DEFAULT_ITEM_POSITION


class ToyArm:
    """Follows each command exactly. An item moves only if the gripper closes at its position."""

    def __init__(self, runtime: RobotRuntime) -> None:
        self.runtime = runtime
        self.positions = np.array([0, 0, 0, 1, -2, 0.08])
        self.velocities = np.zeros(len(JOINTS))
        self.item_position: tuple[float, ...] = BIN_POSITION
        self.is_holding = False
        self.outputs: dict[str, float] = {}
        self.timer = TickTimer(TICK_PERIOD_S)
        self.publish_observation()

    def publish_observation(self) -> None:
        scene = [*self.item_position, *BIN_POSITION, self.is_holding, SPEED_FRACTION]
        self.runtime.set_observation({"scene": np.array(scene, np.float32)})

    def run_tick(self) -> TickOutput:
        self.timer.wait_for_next_tick()
        output = self.runtime.compute_command(self.positions, self.velocities)
        was_closed = self.positions[-1] < ITEM_WIDTH
        self.positions, self.velocities = output.positions, output.velocities
        self.outputs = output.outputs
        if output.task is not None:
            self.item_position = get_item_position(output.task)
            self.advance_pick(output.pick_state, was_closed)
        self.publish_observation()
        return output

    def advance_pick(self, state: PickState, was_closed: bool) -> None:
        tool_position = compute_tool_position(self.positions)
        item_distance = math.dist(tool_position, self.item_position)
        is_closed = self.positions[-1] < ITEM_WIDTH
        if self.is_holding:
            if not is_closed:
                self.is_holding = False
                is_in_bin = math.dist(tool_position, BIN_POSITION) < TOOL_TOLERANCE
                self.runtime.report_outcome(
                    PickOutcome.PICKED if is_in_bin else PickOutcome.UNKNOWN)
        elif state == PickState.INTERRUPTED:
            self.runtime.settle_attempt(PickOutcome.UNKNOWN)
        elif is_closed and not was_closed:
            self.is_holding = item_distance < TOOL_TOLERANCE
        elif state == PickState.PERMIT_SPENT:
            self.runtime.report_outcome(PickOutcome.FAILED)
        elif state == PickState.ASSIGNED and not is_closed:
            # A policy with this output decides; for any other the arm must know the item.
            if self.outputs.get("request_permit", item_distance < PERMIT_DISTANCE):
                self.runtime.request_permit()


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with RobotRuntime(JOINTS, sys.argv[1], sys.argv[2]) as runtime:
        arm = ToyArm(runtime)
        while True:
            arm.run_tick()


if __name__ == "__main__":
    main()
