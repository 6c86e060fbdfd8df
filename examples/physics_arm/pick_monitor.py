"""Judges one pick from the simulation alone, independently of the runtime's own reports."""

import math

from arm_model import ITEM_HALF_HEIGHT
from simulation import Simulation
from speed_monitor import SpeedMonitor

# Lengths in metres.
LIFTED_HEIGHT = ITEM_HALF_HEIGHT + 0.015
MAX_SLIP = 0.02


class PickMonitor:
    def __init__(self) -> None:
        self.speeds = SpeedMonitor()
        self.min_gripping_force = math.inf  # While the item is lifted.
        self.has_dropped_item = False

    def add_sample(self, simulation: Simulation) -> None:
        current = simulation.get_measurement()
        self.speeds.add_sample(simulation.get_time(), current)
        item_position = simulation.get_item_position()
        if item_position[2] > LIFTED_HEIGHT:
            self.min_gripping_force = min(self.min_gripping_force, current.gripping_force)
            self.has_dropped_item |= math.dist(item_position, current.tool_position) > MAX_SLIP

    def find_violations(self) -> list[str]:
        violations = ["the item was dropped"] if self.has_dropped_item else []
        return violations + list(self.speeds.violations.values())
