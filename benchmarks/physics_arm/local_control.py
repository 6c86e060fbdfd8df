"""The baseline: the policy on the robot's own computer, in virtual time and without fleetbrain.

It has no link, ledger, permit, expiry or camera latency. Each chunk is computed while the previous
one runs, and continues it.
"""

import json
import math

import numpy as np

from arm_model import IMAGE_SHAPE, JOINTS, Array
from cameras import SceneRenderer
from controller import MIN_GRIPPING_FORCE, TICK_PERIOD_S
from fleetbrain.policy import Chunk, Task
from pick_series import REVERSAL_DISTANCES, PickSeries
from run_picks import get_item
from simulation import Simulation
from sorting_policy import STEP_S, SortingPolicy, Tensors
from work_cell import CAMERA_PERIOD_S, TIMEOUT_S


def sample_chunk(chunk: Chunk, time_s: float) -> tuple[Array, Array]:
    """Returns positions and velocities. Each step has constant acceleration or velocity."""
    positions, velocities = np.asarray(chunk.positions), np.asarray(chunk.velocities)
    index = int(time_s / chunk.step_s)
    offset_s = time_s - index * chunk.step_s
    if chunk.velocities is None:
        slopes = (positions[index + 1] - positions[index]) / chunk.step_s
        return positions[index] + slopes * offset_s, slopes
    change = (velocities[index + 1] - velocities[index]) * offset_s / chunk.step_s
    return (positions[index] + (velocities[index] + change / 2) * offset_s,
            velocities[index] + change)


def compute_action_chunk(policy: SortingPolicy, tensors: Tensors, task: Task, positions: Array,
                         duration_s: float) -> Chunk:
    """The openpi model's rows, with only the gripper's speed limited."""
    rows = np.vstack([positions, policy.compute_actions(tensors, task, positions,
                                                        math.ceil(duration_s / STEP_S))])
    max_change = JOINTS[-1].max_velocity * STEP_S
    for previous_row, row in zip(rows, rows[1:]):
        row[-1] = np.clip(row[-1], previous_row[-1] - max_change, previous_row[-1] + max_change)
    return Chunk(rows, STEP_S)


def run_locally(kind: str, inference_time_s: float, pick_count: int) -> PickSeries:
    simulation, policy = Simulation(), SortingPolicy()
    renderer = SceneRenderer(*IMAGE_SHAPE[:2], has_shadows=False)
    # A reversal just below the threshold here can be just above it in a remote run.
    series = PickSeries(simulation, pick_count, 0.75 * REVERSAL_DISTANCES)
    period_s = max(inference_time_s, CAMERA_PERIOD_S)
    start_positions = np.tile(simulation.get_measurement().positions, (2, 1))
    chunk = Chunk(start_positions, 2 * period_s, np.zeros_like(start_positions))
    held_item_index = None

    def follow_chunk(start_offset_s: float, duration_s: float) -> None:
        nonlocal held_item_index
        for tick in range(round(duration_s / TICK_PERIOD_S)):
            offset_s = start_offset_s + (tick + 1) * TICK_PERIOD_S
            simulation.set_command(sample_chunk(chunk, offset_s)[0])
            series.speeds.add_command(simulation.get_time())
            simulation.advance_to(chunk_start_time_s + offset_s)
            series.add_sample(simulation)
            if simulation.get_measurement().gripping_force > MIN_GRIPPING_FORCE:
                held_item_index = series.get_item_index()

    chunk_start_time_s = 0.0
    while not series.has_ended() and chunk_start_time_s < TIMEOUT_S * series.item_count:
        follow_chunk(0, period_s - inference_time_s)
        index = series.get_item_index()
        tensors = {"is_holding": held_item_index == index,
                   "wrist": renderer.render_image(simulation.get_scene(), "wrist")}
        task = Task("", json.dumps({"item": get_item(index)[0]}), has_permit=True)
        follow_chunk(period_s - inference_time_s, inference_time_s)
        positions, velocities = sample_chunk(chunk, period_s)
        if kind == "openpi":
            chunk = compute_action_chunk(policy, tensors, task, positions, period_s + STEP_S)
        else:
            chunk = policy.compute_chunk(tensors, task, positions, velocities, period_s + STEP_S)
        chunk_start_time_s += period_s
    renderer.renderer.close()
    return series
