"""The facts about the arm and its work cell that the other modules share. Units are SI."""

from pathlib import Path

import mujoco
import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Joint

Array = NDArray[np.float64]

ARM_JOINT_NAMES = ("base", "shoulder", "upper_arm", "elbow", "forearm", "wrist", "flange")
ARM_JOINT_COUNT = len(ARM_JOINT_NAMES)
JOINTS = (*(Joint(name, "revolute", -2.9, 2.9, 2.0, 8.0) for name in ARM_JOINT_NAMES),
          Joint("gripper", "gripper", 0.0, 0.08, 0.2, 4.0))
HOME_POSITIONS = np.array([0, 0.5, 0, 1.6, 0, np.pi - 2.1, 0])
CAMERA_NAMES = ("wrist", "overhead")
IMAGE_SHAPE = (224, 224, 3)
ITEM_WIDTH = 0.04
ITEM_HALF_HEIGHT = 0.025
ITEM_COLORS = {"red": (0.85, 0.1, 0.1, 1), "blue": (0.1, 0.2, 0.85, 1)}
# No chunk of the policy exceeds these speeds, which are far below the joints' limits.
PLANNED_JOINT_SPEED = 0.8
PLANNED_TOOL_SPEED = 0.35


def load_model() -> mujoco.MjModel:
    return mujoco.MjModel.from_xml_path(str(Path(__file__).with_name("work_cell.xml")))
