"""Shared by the policy cases: picking arms, a Python policy, and stand-in openpi servers as
processes.
"""

import json
import re
import sys
import textwrap
import threading
import time

import numpy as np
from case_harness import finish_case, require_condition, reserve_ports, wait_until
from cluster_harness import SITE, SITE_PATH
from fleetbrain.robot import CommandSource, PickOutcome, PickState, TickTimer
from toy_arm import JOINTS

PICK_DISTANCE = 0.05

# Moves base_x while the robot has a task. Precedes the body of a case's policy.
PLANNER_SOURCE = """
def plan_chunk(observation):
    position = observation.committed_positions[-1].astype(float)
    velocity = observation.committed_velocities[-1].astype(float)
    target_velocity = np.zeros(6)
    target_velocity[0] = 0.1 if observation.task else 0
    positions, velocities = [position], [velocity]
    for _ in range(16):
        next_velocity = velocity + np.clip(target_velocity - velocity, -0.1, 0.1)
        position, velocity = position + (velocity + next_velocity) * 0.025, next_velocity
        positions.append(position)
        velocities.append(velocity)
    return Chunk(positions, 0.05, velocities)
"""

# Arguments: PORT NAME. The case's source defines compute_actions(observation).
SERVER_SOURCE = """
import asyncio, os, sys, time, traceback
import msgpack, numpy as np, websockets
SERVER_NAME = sys.argv[2]
{model}
def decode_array(value):
    if b"__ndarray__" in value:
        return np.frombuffer(value[b"data"], value[b"dtype"]).reshape(value[b"shape"])
    return value

async def serve_connection(connection, *_):
    try:
        await connection.send(msgpack.packb({{}}))
        async for message in connection:
            try:
                actions = compute_actions(msgpack.unpackb(message, object_hook=decode_array))
            except Exception:
                await connection.send(traceback.format_exc())
                await connection.close(1011)
                return
            await connection.send(msgpack.packb({{"actions": {{
                b"__ndarray__": True, b"data": actions.tobytes(), b"dtype": actions.dtype.str,
                b"shape": actions.shape}}}}))
    except websockets.ConnectionClosed:
        pass

async def run_server():
    async with websockets.serve(serve_connection, "127.0.0.1", int(sys.argv[1]), max_size=None,
        compression=None):
        await asyncio.Future()

asyncio.run(run_server())
"""
BASE_VELOCITY_TABLES = """
actions = [{joint = "base_x", kind = "velocity"}]
inputs = [{key = "state", joints = ["base_x"]}]
"""


def start_openpi_server(cluster, name):
    cluster.servers[name] = cluster.start_process(
        f"server-{name}", sys.executable, "server.py", cluster.server_ports[name], name
    )


def configure_openpi(cluster, model, tables=BASE_VELOCITY_TABLES, worker_count=1):
    """Starts one server, named BRAIN-WORKER, for each worker. Call it before the brains start."""
    (cluster.directory / "server.py").write_text(SERVER_SOURCE.format(model=textwrap.dedent(model)))
    first_port = reserve_ports()
    names = [
        f"{brain_id}-{index}" for brain_id in cluster.brain_ids for index in range(worker_count)
    ]
    cluster.server_ports = {name: first_port + index for index, name in enumerate(names)}
    cluster.servers = {}
    for name in names:
        start_openpi_server(cluster, name)
    urls = iter(f"ws://127.0.0.1:{port}" for port in cluster.server_ports.values())
    cluster.change_settings(kind="openpi")
    text = re.sub(
        r"(?m)^workers = 1$",
        lambda _: f"workers = {worker_count}\nopenpi_servers = "
        + json.dumps([next(urls) for _ in range(worker_count)]),
        cluster.config_path.read_text(),
    )
    text += "\n[policy.openpi]\naction_rate_hz = 15\n" + tables
    for joint in JOINTS:
        text += (
            f'\n[[policy.joints]]\nname = "{joint.name}"\ntype = "{joint.type.name.lower()}"\n'
            + "".join(
                f"{key} = {getattr(joint, key)}\n"
                for key in ("min_position", "max_position", "max_velocity", "max_acceleration")
            )
        )
    cluster.config_path.write_text(text)


def set_idle_mode(cluster, mode):
    cluster.config_path.write_text(
        re.sub(r'(?m)^# idle = "hold".*$', f'idle = "{mode}"', cluster.config_path.read_text())
    )


def read_log_events(cluster, event_name):
    """Returns the brains' events of that name, each with the key brain_id."""
    return [
        {**json.loads(line), "brain_id": brain_id}
        for brain_id in cluster.brain_ids
        for line in (cluster.directory / f"brain-{brain_id}.log").read_text().splitlines()
        if f'"{event_name}"' in line and line.endswith("}")
    ]


def get_robot(cluster, robot_id):
    return cluster.call_api("GET", f"{SITE_PATH}/robots/{robot_id}")


class PickingArm:
    """Follows each command. It picks once the policy has moved base_x by `pick_distance` for the
    task."""

    def __init__(self, runtime, pick_distance=PICK_DISTANCE):
        self.runtime = runtime
        self.pick_distance = pick_distance
        self.positions, self.velocities = np.array([-4.5, 0, 0, 1, -2, 0.08]), np.zeros(6)
        self.start_position = self.positions[0]
        self.output = None
        self.history = []  # (time.monotonic(), is_fallback)

    def run_tick(self):
        output = self.runtime.compute_command(self.positions, self.velocities)
        self.output, self.positions, self.velocities = output, output.positions, output.velocities
        self.history.append((time.monotonic(), output.source == CommandSource.FALLBACK))
        if output.pick_state == PickState.ASSIGNED:
            if (
                self.positions[0] - self.start_position >= self.pick_distance
                and output.task.payload != '"bad"'
            ):
                self.runtime.request_permit()
            return
        if output.pick_state == PickState.PERMITTED and self.runtime.use_permit():
            self.runtime.report_outcome(PickOutcome.PICKED)
        self.start_position = self.positions[0]

    def is_on_chunk(self):
        return bool(self.history) and not self.history[-1][1]

    def get_longest_fallback_s(self, start_time):
        longest_s, chunk_time = 0, start_time
        for tick_time, is_fallback in list(self.history):
            if tick_time >= start_time:
                chunk_time = chunk_time if is_fallback else tick_time
                longest_s = max(longest_s, tick_time - chunk_time)
        return longest_s


def start_picking_arms(cluster, arm_count, pick_distance=PICK_DISTANCE, **options):
    """Ticks the arms on a thread, and returns them once each runs a chunk."""
    for robot_id in range(arm_count):
        cluster.enroll_robot(robot_id)
    arms = [
        PickingArm(cluster.open_runtime(robot_id, **options), pick_distance)
        for robot_id in range(arm_count)
    ]

    def run_control_loop():
        timer = TickTimer(0.005)
        while True:
            timer.wait_for_next_tick()
            for arm in arms:
                arm.run_tick()

    threading.Thread(target=run_control_loop, daemon=True).start()
    require_condition(
        wait_until(lambda: all(arm.is_on_chunk() for arm in arms), 15),
        f"not every arm runs a chunk: {[arm.runtime.get_status().refusal for arm in arms]}",
    )
    return arms


# Exits on a task with the payload "bad", and loads in 3 s.
BAD_TASK_POLICY = PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.01)
    if any(observation.task and observation.task.parse_payload() == "bad" for observation in batch):
        record_fault()
        os._exit(1)
    return [plan_chunk(observation) for observation in batch]

time.sleep(3)
serve_policy(compute_chunks)
"""


def run_bad_task(cluster, name):
    """Lets a bad task have one attempt, cancels it, and waits for the workers' restart."""
    fault_count = cluster.count_policy_faults()
    (task_id,) = cluster.submit_tasks(name, 1, payload="bad")
    require_condition(
        wait_until(lambda: cluster.count_policy_faults() > fault_count, 10),
        f"{task_id} did not reach the policy within 10 s",
    )
    wait_until(lambda: cluster.get_task(task_id)["state"] != "assigned", 10)
    cluster.run_command("task", "cancel", SITE, task_id, check=False)
    require_condition(
        cluster.get_task(task_id)["state"] in ("cancelled", "failed"),
        f"the task is still open: {cluster.get_task(task_id)}",
    )
    time.sleep(8)
    require_condition(
        wait_until(lambda: all(map(cluster.is_ready, cluster.brain_ids)), 15),
        "a brain is not ready",
    )


def check_arm_picks(cluster, arm):
    """Finishes a case by whether robot 0 picks a good task within 8 s."""
    (task_id,) = cluster.submit_tasks("last", 1)
    has_picked = wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 8)
    robot = get_robot(cluster, 0)
    finish_case(
        has_picked,
        "no bad task is open and every brain is ready; a good task is "
        f"{cluster.get_task(task_id)['state']}; the healthy arm has mode={robot['mode']}, "
        f"quarantine_ends_in_ms={robot['quarantine_ends_in_ms']}, "
        f"refusal={arm.runtime.get_status().refusal!r}",
    )
