#!/usr/bin/python3
"""Runs one group of a plan's arms on the Python SDK of any release, until it is killed.

Usage: fleet_arms.py PLAN GROUP_INDEX DISK_DIRECTORY OUTPUT_DIRECTORY
DISK_DIRECTORY has the credentials and the journals. The record in OUTPUT_DIRECTORY stands for the
physical world, so it must survive the arms' power cuts.
"""

import json
import random
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

from fleet_plan import POOLS, ArmGroup, load_plan
from history import Event, load_events
from probe_robot import JOINTS, PickOutcome, RobotRuntime, TickOutput, TickTimer

WAIST, GRIPPER = 2, 5
ITEM_WIDTH = 0.05
# docs/picks.md requires a grip that is over 2% of the gripper's range narrower than the item.
GRIP_WIDTH = ITEM_WIDTH - 0.003
# Twice the distance from which the runtime presumes that an item has moved; see docs/picks.md.
MOVE_DISTANCE = 0.05
# An arm may report this late, so that the policy gets to try two further grasps.
MAX_REPORT_DELAY_S = 3
APPROACH_DURATION_S = 0.8
SCENE_CHANGE_PROBABILITY = 1 / 4000
STALL_THRESHOLD_S = 0.05


def read_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Recorder:
    def __init__(self, path: Path) -> None:
        self.earlier_events = load_events(path) if path.exists() else []
        self._file = path.open("a", buffering=1)

    def record_event(self, event_type: str, **fields: Any) -> None:
        self._file.write(json.dumps({"type": event_type, "time_s": read_clock(), **fields}) + "\n")


class Arm:
    """Follows each command exactly. Each closing takes an item, which a turn of the waist moves."""

    def __init__(self, group: ArmGroup, robot: int, directory: Path, recorder: Recorder) -> None:
        self._group, self._robot, self._recorder = group, robot, recorder
        rate_hz, horizon_s = POOLS[group.pool]
        options: dict[str, Any] = {} if group.release else {"pool": group.pool,
                                                            "labels": group.labels}
        name = f"{group.site}-{robot}"
        self._runtime = RobotRuntime(JOINTS, directory / f"{name}.toml",
                                     directory / f"{name}.journal", rate_hz=rate_hz,
                                     horizon_s=horizon_s, **options)
        self._runtime.set_accepting_tasks(not group.effects)
        self._effect, self._scene = "", 0
        self._publish_observation()
        self._state = np.array([0, 0, 0, 1, -2, 0.085]), np.zeros(len(JOINTS))
        # A restart may restore a closing. The fingers are then empty until they have opened.
        self._is_closed = True
        self._closing_angle: float | None = None
        self._moved_attempts = [event["attempt"] for event in recorder.earlier_events
                                if (event["type"], event.get("robot")) == ("move", robot)]
        self._report_time_s = self._step_time_s = 0.0
        self._run: Event = {}
        self._step: tuple[Any, str] = (None, "IDLE")

    def set_effect(self, effect: str) -> None:
        if effect != self._effect:
            self._effect = effect
            self._record_event("effect", effect=effect)
            self._publish_observation()

    def _publish_observation(self) -> None:
        self._runtime.set_observation({"effect": f"{self._effect} ".encode(),
                                       "scene": str(self._scene).encode()})

    def run_tick(self) -> None:
        time_s = read_clock()
        output = self._runtime.compute_command(*self._state)
        self._state = output.positions, output.velocities
        attempt = output.task and [output.task.id, output.task.attempt]
        state = output.pick_state.name
        if (attempt, state) != self._step:
            self._step, self._step_time_s = (attempt, state), time_s
            self._record_event("step", attempt=attempt, state=state)
        self._record_run(output, attempt, time_s)
        self._move_gripper(attempt, state)
        if state == "ASSIGNED":
            # A chunk that runs after the approach was planned for this task.
            if output.sequence and time_s > self._step_time_s + APPROACH_DURATION_S:
                self._runtime.request_permit()
        elif attempt:
            self._end_attempt(attempt, state)
        if random.random() < SCENE_CHANGE_PROBABILITY:
            self._scene += 1
            self._publish_observation()
            self._runtime.notify_scene_change()

    def _record_event(self, event_type: str, **fields: Any) -> None:
        self._recorder.record_event(event_type, robot=self._robot, **fields)

    def _record_run(self, output: TickOutput, attempt: Any, time_s: float) -> None:
        """A run is the ticks with the same chunk, attempt, scene and outputs, for at most 1 s."""
        fields = {"epoch": output.epoch, "sequence": output.sequence, "attempt": attempt,
                  "scene": self._scene, "outputs": getattr(output, "outputs", {})}
        if not fields.items() <= self._run.items() or time_s > self._run["first_s"] + 1:
            if self._run:
                self._record_event("run", **self._run)
            self._run = fields | {"first_s": time_s}
        self._run["last_s"] = time_s

    def _move_gripper(self, attempt: Any, state: str) -> None:
        positions = self._state[0]
        was_closed = self._is_closed
        self._is_closed = positions[GRIPPER] < (ITEM_WIDTH if was_closed else GRIP_WIDTH)
        if not self._is_closed:
            self._closing_angle = None
        elif not was_closed:
            self._record_event("closing", attempt=attempt, state=state)
            self._closing_angle = None if self._group.has_broken_gripper else positions[WAIST]
        elif self._closing_angle is not None and (
                abs(positions[WAIST] - self._closing_angle) > MOVE_DISTANCE):
            self._record_event("move", attempt=attempt)
            self._moved_attempts.append(attempt)
            self._closing_angle = None
            # The SDKs before 0.3.0 promise less about a second closing.
            self._report_time_s = read_clock() + (
                0 if self._group.release else random.choice((0, 0, MAX_REPORT_DELAY_S)))

    def _end_attempt(self, attempt: Any, state: str) -> None:
        is_moved = attempt in self._moved_attempts[-1:]
        if state == "INTERRUPTED" or (
                not self._is_closed and read_clock() >= self._report_time_s and
                (is_moved or state == "PERMIT_SPENT")):
            report = (self._runtime.settle_attempt if state == "INTERRUPTED"
                      else self._runtime.report_outcome)
            details: dict[str, Any] = {} if self._group.release else {
                "result": {"robot": self._robot, "nonce": random.getrandbits(32)}}
            self._record_event("report", attempt=attempt, is_picked=is_moved, **details)
            report(PickOutcome.PICKED if is_moved else PickOutcome.FAILED, **details)


def main() -> None:
    plan, index = load_plan(Path(sys.argv[1])), int(sys.argv[2])
    group = plan.arms[index]
    recorder = Recorder(Path(sys.argv[4], f"arms-{index}.jsonl"))
    recorder.record_event("boot", unix_offset_s=time.time() - read_clock())
    arms = [Arm(group, robot, Path(sys.argv[3]), recorder) for robot in group.robots]
    timer, start_s = TickTimer(0.005), read_clock()
    time_s = start_s
    while True:
        timer.wait_for_next_tick()
        previous_s, time_s = time_s, read_clock()
        if time_s - previous_s > STALL_THRESHOLD_S:
            recorder.record_event("stall", first_s=previous_s)
        for order, (arm, effect) in enumerate(zip(arms, group.effects)):
            # The bad inputs start one after another, in the first boot only.
            progress = (time_s - start_s) / plan.isolation_s
            is_bad = 0.2 + 0.5 * order / len(arms) < progress < 0.9 and not recorder.earlier_events
            arm.set_effect(effect if is_bad else "")
        for arm in arms:
            arm.run_tick()


if __name__ == "__main__":
    main()
