"""The facts about the arms and their work cell that the other modules share. Units are SI."""

from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import mujoco
import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Joint

Array = NDArray[np.float64]

# Of each joint of work_cell.xml.
HOME_POSITIONS = {"base": 0, "shoulder": 0.5, "upper_arm": 0, "elbow": 1.6, "forearm": 0,
                  "wrist": np.pi - 2.1, "flange": 0}
GRIPPER = Joint("gripper", "gripper", 0.0, 0.08, 0.2, 4.0)
CAMERA_NAMES = ("wrist", "overhead")
IMAGE_SHAPE = (224, 224, 3)
ITEM_WIDTH = 0.04
ITEM_HALF_HEIGHT = 0.025
ITEM_COLORS = {"red": (0.85, 0.1, 0.1, 1), "blue": (0.1, 0.2, 0.85, 1)}
# No chunk of the policy exceeds these speeds, which are far below the joints' limits.
PLANNED_JOINT_SPEED = 0.8
PLANNED_TOOL_SPEED = 0.35


@dataclass(frozen=True)
class Arm:
    """The site's one robot of a type. It has the named joints of work_cell.xml, and the gripper."""

    robot_id: int
    pool: str
    joint_names: tuple[str, ...]
    max_velocity: float

    def list_joints(self) -> list[Joint]:
        return [*(Joint(name, "revolute", -2.9, 2.9, self.max_velocity, 8.0)
                  for name in self.joint_names), GRIPPER]

    def get_home_positions(self) -> Array:
        return np.array([HOME_POSITIONS[name] for name in self.joint_names])

    def load_model(self) -> mujoco.MjModel:
        root = ElementTree.parse(Path(__file__).with_name("work_cell.xml")).getroot()
        absent_names = HOME_POSITIONS.keys() - self.joint_names
        for parent in list(root.iter()):
            parent[:] = [child for child in parent if child.get("name") not in absent_names]
        return mujoco.MjModel.from_xml_string(ElementTree.tostring(root, "unicode"))


SEVEN_AXIS_ARM = Arm(0, "default", tuple(HOME_POSITIONS), 2.0)
SIX_AXIS_ARM = Arm(1, "six_axis", ("base", "shoulder", "elbow", "forearm", "wrist", "flange"), 1.5)
ARMS_BY_POOL = {arm.pool: arm for arm in (SEVEN_AXIS_ARM, SIX_AXIS_ARM)}
