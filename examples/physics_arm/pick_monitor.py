"""Judges one pick from the simulation alone, independently of the runtime's own reports."""

import math
from collections import deque

import numpy as np

from arm_model import ITEM_HALF_HEIGHT, PLANNED_JOINT_SPEED, PLANNED_TOOL_SPEED
from simulation import Measurement, Simulation

# Speeds are averaged over this time, because the servos get their commands in steps.
SPEED_WINDOW_S = 0.1
# The servos' overshoot, and the motion of the few skipped ticks that one command may cover.
SPEED_TOLERANCE = 1.2
# Lengths in metres.
LIFTED_HEIGHT = ITEM_HALF_HEIGHT + 0.015
MAX_SLIP = 0.02


class PickMonitor:
    def __init__(self) -> None:
        self.samples: deque[tuple[float, Measurement]] = deque()
        self.max_joint_speed = 0.0
        self.max_tool_speed = 0.0
        self.min_gripping_force = math.inf  # While the item is lifted.
        self.has_dropped_item = False

    def add_sample(self, simulation: Simulation) -> None:
        time_s, current = simulation.get_time(), simulation.get_measurement()
        self.samples.append((time_s, current))
        while time_s - self.samples[0][0] >= SPEED_WINDOW_S:
            start_time_s, start = self.samples.popleft()
            joint_distance = np.abs(current.positions - start.positions)[:-1].max()
            tool_distance = math.dist(current.tool_position, start.tool_position)
            duration_s = time_s - start_time_s
            self.max_joint_speed = max(self.max_joint_speed, joint_distance / duration_s)
            self.max_tool_speed = max(self.max_tool_speed, tool_distance / duration_s)
        item_position = simulation.get_item_position()
        if item_position[2] > LIFTED_HEIGHT:
            self.min_gripping_force = min(self.min_gripping_force, current.gripping_force)
            self.has_dropped_item |= math.dist(item_position, current.tool_position) > MAX_SLIP

    def find_violations(self) -> list[str]:
        violations = ["the item was dropped"] if self.has_dropped_item else []
        for name, speed, planned_speed in (("joint", self.max_joint_speed, PLANNED_JOINT_SPEED),
                                           ("tool", self.max_tool_speed, PLANNED_TOOL_SPEED)):
            if speed > SPEED_TOLERANCE * planned_speed:
                violations.append(f"{name} speed={speed:.2f} exceeds the plan's {planned_speed}")
        return violations
