"""Presents one item after another, and judges the arm's measured motion."""

import numpy as np

from arm_model import ARM_JOINT_COUNT, ARM_JOINT_NAMES, ITEM_WIDTH, Array
from controller import WIDTH_TOLERANCE
from pick_monitor import PickMonitor
from run_picks import get_item
from simulation import Simulation

AXIS_NAMES = (*ARM_JOINT_NAMES, "x", "y", "z")
# An axis has reversed once it is this far from its extreme: radians for joints, then metres.
REVERSAL_DISTANCES = np.array([0.01] * ARM_JOINT_COUNT + [0.002] * 3)


class ReversalCounter:
    def __init__(self, positions: Array, distances: Array) -> None:
        self.extremes = positions
        self.distances = distances
        self.directions = np.zeros(len(AXIS_NAMES))
        self.counts = np.zeros(len(AXIS_NAMES), int)

    def add_sample(self, positions: Array) -> None:
        offsets = positions - self.extremes
        is_advancing = offsets * self.directions > 0
        has_turned = ~is_advancing & (np.abs(offsets) > self.distances)
        self.counts += has_turned & (self.directions != 0)
        self.directions = np.where(has_turned, np.sign(offsets), self.directions)
        self.extremes = np.where(is_advancing | has_turned, positions, self.extremes)


def get_axis_positions(simulation: Simulation) -> Array:
    measurement = simulation.get_measurement()
    return np.append(measurement.positions[:-1], measurement.tool_position)


class PickSeries(PickMonitor):
    """The rate counts from the end of one extra pick, which includes the start of the cluster."""

    def __init__(self, simulation: Simulation, pick_count: int,
                 reversal_distances: Array = REVERSAL_DISTANCES) -> None:
        super().__init__()
        self.item_count = pick_count + 1
        self.release_times_s: list[float] = []
        self.reversals = ReversalCounter(get_axis_positions(simulation), reversal_distances)
        simulation.present_item(*get_item(0))

    def add_sample(self, simulation: Simulation) -> None:
        super().add_sample(simulation)
        self.reversals.add_sample(get_axis_positions(simulation))
        if (simulation.is_item_in_bin() and
                simulation.get_measurement().positions[-1] > ITEM_WIDTH + WIDTH_TOLERANCE):
            self.release_times_s.append(simulation.get_time())
            simulation.present_item(*get_item(self.get_item_index()))

    def get_item_index(self) -> int:
        return len(self.release_times_s)

    def has_ended(self) -> bool:
        return self.has_dropped_item or self.get_item_index() == self.item_count

    def compute_picks_per_hour(self) -> float:
        if self.get_item_index() < self.item_count:
            return 0
        return 3600 / float(np.diff(self.release_times_s).mean())
