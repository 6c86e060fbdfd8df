"""Presents one item after another, and judges the arm's commanded and measured motion."""

import mujoco
import numpy as np

from arm_model import ITEM_HALF_HEIGHT, ITEM_WIDTH, SEVEN_AXIS_ARM, Array
from controller import MIN_GRIPPING_FORCE, WIDTH_TOLERANCE
from pick_monitor import PickMonitor
from run_picks import get_item
from simulation import Simulation

AXIS_NAMES = (*SEVEN_AXIS_ARM.joint_names, "x", "y", "z")
COUNT_NAMES = [f"{kind} {name}" for kind in ("measured", "commanded") for name in AXIS_NAMES]
# An axis has reversed once it is this far from its extreme: radians for joints, then metres.
REVERSAL_DISTANCES = np.array([0.01] * len(SEVEN_AXIS_ARM.joint_names) + [0.002] * 3)
# The policy runs without a task for this long first, and moves the arm to its idle pose.
IDLE_TIME_S = 2
LIFT_HEIGHT = 0.001  # Metres. A lower item can touch the table.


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


def is_item_gripped_on_table(simulation: Simulation) -> bool:
    return bool(simulation.get_measurement().gripping_force > MIN_GRIPPING_FORCE and
                simulation.get_item_position()[2] < ITEM_HALF_HEIGHT + LIFT_HEIGHT)


class PickSeries(PickMonitor):
    """The rate counts from the end of one extra pick, which includes the start of the cluster."""

    def __init__(self, simulation: Simulation, pick_count: int,
                 reversal_distances: Array = REVERSAL_DISTANCES) -> None:
        super().__init__()
        self.item_count = pick_count + 1
        self.release_times_s: list[float] = []
        self.commanded_state = mujoco.MjData(simulation.model)
        self.measured = ReversalCounter(get_axis_positions(simulation), reversal_distances)
        self.commanded = ReversalCounter(self.compute_commands(simulation), reversal_distances)
        simulation.present_item(*get_item(0))

    def compute_commands(self, simulation: Simulation) -> Array:
        """Returns the commanded position of each axis."""
        joint_positions = simulation.data.ctrl[:-1]
        self.commanded_state.qpos[:len(joint_positions)] = joint_positions
        mujoco.mj_kinematics(simulation.model, self.commanded_state)
        return np.append(joint_positions, self.commanded_state.site("tool").xpos)

    def count_reversals(self) -> Array:
        """Returns one count for each of COUNT_NAMES."""
        return np.append(self.measured.counts, self.commanded.counts)

    def add_sample(self, simulation: Simulation) -> None:
        super().add_sample(simulation)
        self.commanded.add_sample(self.compute_commands(simulation))
        # The table's contact force deflects the servos by millimetres under a constant command.
        if not is_item_gripped_on_table(simulation):
            self.measured.add_sample(get_axis_positions(simulation))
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
