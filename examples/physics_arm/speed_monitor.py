"""Compares the simulated arm's speed with the plan's."""

import math
from collections import deque

import numpy as np

from arm_model import PLANNED_JOINT_SPEED, PLANNED_TOOL_SPEED
from controller import TICK_PERIOD_S
from simulation import Measurement

# Speeds are averaged over several ticks, because the servos get their commands in steps.
WINDOWS_S = (0.02, 0.1)
# Without any fault, the servos overshoot the plan's speed by up to 2%.
SPEED_TOLERANCE = 1.04
# After the host has delayed a command, the servos make up that time's motion, but no more than that
# of MAX_LATENESS_S. They have settled after SETTLING_TIME_S.
MAX_LATENESS_S = 0.016
SETTLING_TIME_S = 0.15
# The first command after an event can result from a measurement before it.
REACTION_COMMAND_COUNT = 2


class SpeedMonitor:
    def __init__(self) -> None:
        self.samples: dict[float, deque[tuple[float, Measurement]]] = {
            window_s: deque() for window_s in WINDOWS_S}
        self.commands: deque[tuple[float, float]] = deque()  # The time and lateness of each.
        self.skipped_command_count = 0
        self.max_joint_speed = 0.0
        self.max_tool_speed = 0.0
        self.violations: dict[str, str] = {}

    def add_command(self, time_s: float) -> None:
        lateness_s = time_s - self.commands[-1][0] - TICK_PERIOD_S if self.commands else math.inf
        self.commands.append((time_s, min(max(lateness_s, 0), MAX_LATENESS_S)))
        while time_s - self.commands[0][0] > SETTLING_TIME_S + max(WINDOWS_S):
            self.commands.popleft()
        self.skipped_command_count = max(self.skipped_command_count - 1, 0)

    def skip_reaction_time(self) -> None:
        """Ignores the motion until a command can have reacted to what has just happened."""
        self.skipped_command_count = REACTION_COMMAND_COUNT

    def add_sample(self, time_s: float, current: Measurement) -> None:
        for window_s, samples in self.samples.items():
            if self.skipped_command_count:
                samples.clear()
            samples.append((time_s, current))
            while time_s - samples[0][0] >= window_s:
                start_time_s, start = samples.popleft()
                self.check_speeds(start, current, time_s - start_time_s)

    def check_speeds(self, start: Measurement, end: Measurement, duration_s: float) -> None:
        joint_speed = np.abs(end.positions - start.positions)[:-1].max() / duration_s
        tool_speed = math.dist(end.tool_position, start.tool_position) / duration_s
        self.max_joint_speed = max(self.max_joint_speed, joint_speed)
        self.max_tool_speed = max(self.max_tool_speed, tool_speed)
        lateness_s = max((lateness_s for _, lateness_s in self.commands), default=MAX_LATENESS_S)
        for name, speed, planned_speed in (("joint", joint_speed, PLANNED_JOINT_SPEED),
                                           ("tool", tool_speed, PLANNED_TOOL_SPEED)):
            if speed > (SPEED_TOLERANCE + lateness_s / duration_s) * planned_speed:
                self.violations.setdefault(
                    name, f"{name} speed={speed:.2f} over {duration_s * 1000:.0f} ms exceeds the "
                          f"plan's {planned_speed}")
