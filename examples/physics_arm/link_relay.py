"""Forwards UDP packets between the robot and the brains over a slow, lossy or cut link."""

import contextlib
import math
import random
import select
import socket
import time
from collections import deque
from dataclasses import dataclass
from multiprocessing.connection import Connection

Address = tuple[str, int]

MAX_QUEUE_DELAY_S = 0.2


@dataclass(frozen=True)
class Link:
    rate_mbit_s: float = math.inf  # Both directions share it, and one queue.
    round_trip_s: float = 0
    loss_probability: float = 0  # For each packet, in each direction.


def relay_packets(control: Connection, routes: dict[Address, Address], link: Link) -> None:
    """Serves one robot. `routes` maps each brain's advertised address to the one it listens on.

    `control` receives whether the link is up, or None to ask for the UDP payload bytes and the
    number of packets that the robot has sent.
    """
    brain_addresses = {}
    for advertised_address, brain_address in routes.items():
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.bind(advertised_address)
        brain_addresses[relay] = brain_address
    robot_address = None
    is_link_up = True
    uplink_bytes = uplink_packet_count = 0
    queue_end_time_s = 0.0
    queue: deque[tuple[float, socket.socket, bytes, Address]] = deque()  # By delivery time.
    while True:
        while queue and queue[0][0] <= time.monotonic():
            _, relay, packet, destination = queue.popleft()
            with contextlib.suppress(ConnectionError):
                relay.sendto(packet, destination)
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select([control, *brain_addresses], [], [], timeout_s)[0]:
            if source is control:
                if (message := control.recv()) is None:
                    control.send((uplink_bytes, uplink_packet_count))
                else:
                    is_link_up = message
                continue
            packet, sender = source.recvfrom(65536)
            is_downlink = sender == brain_addresses[source]
            if not is_downlink:
                robot_address = sender
                uplink_bytes += len(packet)
                uplink_packet_count += 1
            if random.random() < link.loss_probability:
                continue
            now_s = time.monotonic()
            start_time_s = max(now_s, queue_end_time_s)
            if is_link_up and robot_address and start_time_s - now_s <= MAX_QUEUE_DELAY_S:
                queue_end_time_s = start_time_s + 8e-6 * len(packet) / link.rate_mbit_s
                queue.append((queue_end_time_s + link.round_trip_s / 2, source, packet,
                              robot_address if is_downlink else brain_addresses[source]))
