"""Forwards the robot's UDP packets to the brains and back, over a link that is slow or cut."""

import contextlib
import select
import socket
import time
from collections import deque
from multiprocessing.connection import Connection

Address = tuple[str, int]

MAX_QUEUE_DELAY_S = 0.2


def relay_packets(control: Connection, routes: dict[Address, Address], link_mbit_s: float) -> None:
    """Serves one robot. `routes` maps each brain's advertised address to the one it listens on.

    `control` receives whether the link is up. Both directions share `link_mbit_s` and one queue.
    """
    brain_addresses = {}
    for advertised_address, brain_address in routes.items():
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.bind(advertised_address)
        brain_addresses[relay] = brain_address
    robot_address = None
    is_link_up = True
    queue: deque[tuple[float, socket.socket, bytes, Address]] = deque()  # By delivery time.
    while True:
        while queue and queue[0][0] <= time.monotonic():
            _, relay, packet, destination = queue.popleft()
            with contextlib.suppress(ConnectionError):
                relay.sendto(packet, destination)
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select([control, *brain_addresses], [], [], timeout_s)[0]:
            if source is control:
                is_link_up = control.recv()
                continue
            packet, sender = source.recvfrom(65536)
            is_downlink = sender == brain_addresses[source]
            if not is_downlink:
                robot_address = sender
            now_s = time.monotonic()
            start_time_s = max(now_s, queue[-1][0]) if queue else now_s
            if is_link_up and robot_address and start_time_s - now_s <= MAX_QUEUE_DELAY_S:
                queue.append((start_time_s + 8e-6 * len(packet) / link_mbit_s, source, packet,
                              robot_address if is_downlink else brain_addresses[source]))
