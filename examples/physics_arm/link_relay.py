"""Forwards the robot's UDP packets to the brains and back, so that the link can be cut."""

import contextlib
import select
import socket
from multiprocessing.connection import Connection

Address = tuple[str, int]


def relay_packets(control: Connection, routes: dict[Address, Address]) -> None:
    """Serves one robot. `routes` maps each brain's advertised address to the one it listens on.

    `control` receives whether the link is up.
    """
    brain_addresses = {}
    for advertised_address, brain_address in routes.items():
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.bind(advertised_address)
        brain_addresses[relay] = brain_address
    robot_address = None
    is_link_up = True
    while True:
        for source in select.select([control, *brain_addresses], [], [])[0]:
            if source is control:
                is_link_up = control.recv()
                continue
            packet, sender = source.recvfrom(65536)
            is_downlink = sender == brain_addresses[source]
            if not is_downlink:
                robot_address = sender
            if is_link_up and robot_address:
                with contextlib.suppress(ConnectionError):
                    source.sendto(packet, robot_address if is_downlink else brain_addresses[source])
