"""Extends cluster_harness with gantry arms that tick on a background thread, and a policy for them.

The policy moves an arm along a circle at a constant speed while the arm has a task or its tensor
"move" is not 0, and otherwise brakes it. Each plan continues the committed motion.
"""

import ctypes
import multiprocessing
import os
import random
import select
import socket
import subprocess
import threading
import time
from collections import deque

import numpy as np
from case_harness import require_condition, reserve_ports, wait_until
from cluster_harness import Cluster
from fleetbrain.robot import CommandSource, Joint, JointType, RobotRuntime, TickTimer

PLAN_SPEED = 0.45
CIRCLE_RADIUS = 0.25
GANTRY_JOINTS = [Joint(name, JointType.PRISMATIC, -1, 1, 1.0, 8.0) for name in "xy"]

GANTRY_POLICY = """
import itertools, random
STEP_S = 0.02
CALL_NUMBERS = itertools.count()  # For get_batch_time_s.

def limit_norm(vector, max_norm):
    return vector * min(1, max_norm / max(abs(vector), 1e-9))

def should_move(entry):
    return entry.task is not None or ("move" in entry.tensors and entry.tensors["move"][0] != 0)

def plan_chunk(entry):
    positions = [complex(*entry.committed_positions[-1])]
    velocities = [complex(*entry.committed_velocities[-1])]
    is_moving = should_move(entry)
    for _ in range(STEP_COUNT or int((entry.horizon_s - entry.delay_s) / STEP_S) + 2):
        radius = max(abs(positions[-1]), 1e-6)
        radial_speed = 5 * (0.25 - radius) - 0.45 ** 2 / 0.25 / 20
        target = limit_norm(complex(radial_speed, 0.45) * positions[-1] / radius,
            0.45) if is_moving else 0
        velocities.append(velocities[-1] + limit_norm(20 * (target - velocities[-1]), 2.5) * STEP_S)
        positions.append(positions[-1] + (velocities[-2] + velocities[-1]) / 2 * STEP_S)
    return Chunk([[value.real, value.imag] for value in positions], STEP_S,
                 [[value.real, value.imag] for value in velocities])

def compute_chunks(batch):
    end_time = time.monotonic() + get_batch_time_s(batch) * random.uniform(0.97, 1.03)
    chunks = [plan_chunk(entry) for entry in batch]
    time.sleep(max(0, end_time - time.monotonic()))
    return chunks

serve_policy(compute_chunks)
"""


def create_gantry_cluster(brain_count, batch_time_s, step_count=None, **settings):
    """`batch_time_s` is a number, or a Python expression of `batch`. `settings` may name
    commented-out keys.

    A chunk has `step_count` steps of 20 ms, and by default lasts until the horizon.
    """
    constants = (
        f"STEP_COUNT = {step_count}\ndef get_batch_time_s(batch):\n    return {batch_time_s}\n"
    )
    cluster = Cluster(brain_count, policy=constants + GANTRY_POLICY)
    text = cluster.config_path.read_text()
    for key in settings:
        text = text.replace(f"\n# {key} = ", f"\n{key} = ")
    for name in "xy":
        text += (
            f'\n[[policy.joints]]\nname = "{name}"\ntype = "prismatic"\nmin_position = -1\n'
            "max_position = 1\nmax_velocity = 1.0\nmax_acceleration = 8.0\n"
        )
    cluster.config_path.write_text(text)
    cluster.change_settings(**settings)
    return cluster


class GantryArm:
    """Follows each command exactly. `ticks` holds (time, is_fallback, speed, epoch, sequence)."""

    def __init__(self, cluster, robot_id, is_moving=True, tensors=None, **options):
        self.robot_id = robot_id
        self.runtime = RobotRuntime(GANTRY_JOINTS, *cluster.enroll_robot(robot_id), **options)
        self.tensors = tensors or {}
        self.positions, self.velocities = np.array([CIRCLE_RADIUS, 0.0]), np.zeros(2)
        self.output = None
        self.ticks = []
        self.set_moving(is_moving)

    def set_moving(self, is_moving):
        self.runtime.set_observation(
            {"move": np.array([is_moving], np.float32), **self.tensors}, dict.fromkeys(self.tensors)
        )

    def run_tick(self):
        self.output = output = self.runtime.compute_command(self.positions, self.velocities)
        self.positions, self.velocities = output.positions, output.velocities
        self.ticks.append((
            time.monotonic(),
            output.source == CommandSource.FALLBACK,
            abs(complex(*self.velocities)),
            output.epoch,
            output.sequence,
        ))

    def is_on_chunk(self):
        return bool(self.ticks) and not self.ticks[-1][1]

    def get_ticks(self, start_time, end_time=float("inf")):
        return [tick for tick in list(self.ticks) if start_time <= tick[0] < end_time]

    def get_fallback_fraction(self, start_time, end_time=float("inf")):
        return float(np.mean([tick[1] for tick in self.get_ticks(start_time, end_time)]))

    def list_fallback_intervals(self, start_time, end_time=float("inf")):
        """Returns [start, duration] of each interval in fallback, in seconds from `start_time`."""
        intervals, was_fallback = [], False
        for tick_time, is_fallback, *_ in self.get_ticks(start_time, end_time):
            if is_fallback and not was_fallback:
                intervals.append([round(tick_time - start_time, 3), 0])
            if is_fallback:
                intervals[-1][1] = round(tick_time - start_time - intervals[-1][0] + 0.005, 3)
            was_fallback = is_fallback
        return intervals

    def get_longest_tick_gap_s(self, start_time):
        return float(np.diff([tick[0] for tick in self.get_ticks(start_time)]).max())

    def describe_status(self):
        status = self.runtime.get_status()
        counters = status.counters
        return (
            f"robot={self.robot_id} state={status.state.name} owner={status.owner_id}"
            f" standby={status.standby_id} period_s={status.period_s:.3f}"
            f" delay_s={status.delay_s:.3f} requests={counters.request_count}"
            f" accepted={counters.accepted_chunk_count} late={counters.late_chunk_count}"
            f" dropped={counters.dropped_chunk_count} invalid={counters.invalid_chunk_count}"
            f" go_local={counters.go_local_count} owner_changes={counters.owner_change_count}"
            f" refusal={status.refusal!r}"
        )


def start_tick_thread(arms):
    """Ticks every arm of the list `arms`, which may change later, at 200 Hz."""

    def run_ticks():
        timer = TickTimer(0.005)
        while True:
            timer.wait_for_next_tick()
            for arm in list(arms):
                arm.run_tick()

    threading.Thread(target=run_ticks, daemon=True).start()


def wait_for_chunks(arms, timeout_s=15):
    require_condition(
        wait_until(lambda: all(arm.is_on_chunk() for arm in arms), timeout_s),
        f"not every arm ran a chunk within {timeout_s} s: "
        + "; ".join(arm.describe_status() for arm in arms if not arm.is_on_chunk()),
    )


class Relay:
    """A UDP relay process between the arms and every brain. Create it before any thread, in place
    of start_brains.

    The link's fields are shared with that process, and can be changed at any time. Packets are not
    reordered. `drops_packet(brain_id, robot_address, byte_count, is_uplink)` runs in that process.
    """

    class Link(ctypes.Structure):
        _fields_ = [
            (name, ctypes.c_double)
            for name in ("one_way_delay_s", "loss_probability", "bits_per_s")
        ]

    def __init__(self, cluster, one_way_delay_s=0.003, bits_per_s=float("inf"), drops_packet=None):
        self.drops_packet = drops_packet
        context = multiprocessing.get_context("fork")
        self.link = context.RawValue(Relay.Link, one_way_delay_s, 0, bits_per_s)
        self.first_port = first_port = reserve_ports()
        self.brain_ports = {
            self.open_socket(cluster.base_port + 3 * brain_id): first_port + brain_id
            for brain_id in cluster.brain_ids
        }
        context.Process(target=self.relay_packets, daemon=True).start()
        cluster.start_brain = lambda brain_id: Cluster.start_brain(
            cluster,
            brain_id,
            launcher=(
                "sh",
                "-c",
                f'exec "$@" --listen-robot 127.0.0.1:{first_port + brain_id}',
                "sh",
            ),
        )
        cluster.start_brains()

    @staticmethod
    def open_socket(port):
        udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp_socket.bind(("127.0.0.1", port))
        return udp_socket

    def relay_packets(self):
        parent_process_id = os.getppid()
        flow_sockets, return_routes = {}, {}
        queues, departure_times = (deque(), deque()), [0, 0]
        while os.getppid() == parent_process_id:
            timeout_s = max(
                min((queue[0][0] - time.monotonic() for queue in queues if queue), default=1), 0
            )
            for source in select.select([*self.brain_ports, *return_routes], [], [], timeout_s)[0]:
                packet, address = source.recvfrom(65536)
                is_uplink = source in self.brain_ports
                if is_uplink and (source, address) not in flow_sockets:
                    flow_sockets[source, address] = self.open_socket(0)
                    return_routes[flow_sockets[source, address]] = source, address
                route = (
                    (flow_sockets[source, address], ("127.0.0.1", self.brain_ports[source]))
                    if is_uplink
                    else return_routes[source]
                )
                listener, robot_address = (source, address) if is_uplink else return_routes[source]
                brain_id = self.brain_ports[listener] - self.first_port
                if self.drops_packet and self.drops_packet(
                    brain_id, robot_address, len(packet), is_uplink
                ):
                    continue
                now = time.monotonic()
                if (
                    random.random() >= self.link.loss_probability
                    and departure_times[is_uplink] < now + 0.1
                ):
                    departure_times[is_uplink] = (
                        max(now, departure_times[is_uplink])
                        + (len(packet) + 28) * 8 / self.link.bits_per_s
                    )
                    queues[is_uplink].append(
                        (departure_times[is_uplink] + self.link.one_way_delay_s, packet, *route)
                    )
            for queue in queues:
                while queue and queue[0][0] <= time.monotonic():
                    _, packet, sender, destination = queue.popleft()
                    sender.sendto(packet, destination)


def use_private_hosts_file(directory, text):
    """Makes this process and its children resolve names from one file only, and returns its path.
    Needs root.

    Call it before any thread is started. The mounts are in a new mount namespace.
    """
    clone_newns = 0x20000
    require_condition(
        ctypes.CDLL(None).unshare(clone_newns) == 0, "cannot create a mount namespace"
    )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for name, content in (
        ("hosts", text),
        ("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n"),
    ):
        (directory / name).write_text(content)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
    return directory / "hosts"
