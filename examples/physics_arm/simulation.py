"""The physical work cell: servos, contacts and gravity."""

import math
from dataclasses import dataclass

import mujoco
import numpy as np

from arm_model import (
    ARM_JOINT_COUNT, HOME_POSITIONS, ITEM_HALF_HEIGHT, JOINTS, Array, load_model)

BLOCKING_TORQUE = 120  # Newton metres of friction, above the limit of the servos.


@dataclass
class Measurement:
    positions: Array
    velocities: Array
    gripping_force: float
    tool_position: Array


@dataclass
class Scene:
    """What a camera needs in order to render the cell."""

    positions: Array
    item_color: str


class Simulation:
    """The servos hold their last command, with or without a controller."""

    def __init__(self) -> None:
        self.model = load_model()
        self.data = mujoco.MjData(self.model)
        self.item_color = "red"
        self.free_friction = self.model.dof_frictionloss[:ARM_JOINT_COUNT].copy()
        width = JOINTS[-1].max_position
        self.data.qpos[:ARM_JOINT_COUNT + 2] = [*HOME_POSITIONS, width / 2, width / 2]
        self.set_command(np.append(HOME_POSITIONS, width))
        mujoco.mj_forward(self.model, self.data)

    def set_command(self, positions: Array) -> None:
        self.data.ctrl[:] = positions

    def advance_to(self, time_s: float) -> None:
        while self.data.time < time_s:
            mujoco.mj_step(self.model, self.data)

    def set_blocked(self, is_blocked: bool) -> None:
        """Holds the arm against the full torque of its servos, or lets go of it."""
        self.model.dof_frictionloss[:ARM_JOINT_COUNT] = (
            BLOCKING_TORQUE if is_blocked else self.free_friction)

    def present_item(self, position: tuple[float, float], color: str) -> None:
        self.item_color = color
        self.data.joint("item").qpos = [*position, ITEM_HALF_HEIGHT, 1, 0, 0, 0]
        self.data.joint("item").qvel = 0
        mujoco.mj_forward(self.model, self.data)

    def get_time(self) -> float:
        return float(self.data.time)

    def get_measurement(self) -> Measurement:
        return Measurement(self.data.actuator_length.copy(), self.data.actuator_velocity.copy(),
                           float(self.data.sensor("gripping_force").data[0]),
                           self.data.site("tool").xpos.copy())

    def get_scene(self) -> Scene:
        return Scene(self.data.qpos.copy(), self.item_color)

    def get_item_position(self) -> Array:
        return np.array(self.data.body("item").xpos)

    def is_item_in_bin(self) -> bool:
        site = self.model.site(f"{self.item_color}_bin")
        return bool(math.dist(self.get_item_position(), site.pos) < site.size[0])
