"""Puts the emulated link of examples/physics_arm between one robot and a LocalCluster."""

import sys
from contextlib import closing

from local_cluster import SOURCE_DIRECTORY, LocalCluster

sys.path.append(str(SOURCE_DIRECTORY / "examples/physics_arm"))
from child_process import ChildProcess  # noqa: E402
from link_relay import Link, relay_packets  # noqa: E402

IP_AND_UDP_HEADER_BYTES = 28


def start_link(cluster: LocalCluster, round_trip_s: float,
               loss_probability: float) -> "closing[ChildProcess]":
    """Call it before the brains start. They then listen on a neighboring loopback address."""
    listen_host = cluster.host.rsplit(".", 1)[0] + ".1"
    routes = {}
    for brain_id in range(cluster.brain_count):
        port = cluster.base_port + 3 * brain_id
        routes[cluster.host, port] = listen_host, port
        cluster.brain_arguments[brain_id] = ["--listen-robot", f"{listen_host}:{port}"]
    return closing(ChildProcess(relay_packets, routes, Link(round_trip_s=round_trip_s,
                                                            loss_probability=loss_probability)))


def read_uplink_bytes(link: ChildProcess) -> int:
    """Returns the size of all IP packets that the robot has sent."""
    link.connection.send(None)
    payload_bytes, packet_count = link.connection.recv()
    return int(payload_bytes + packet_count * IP_AND_UDP_HEADER_BYTES)
