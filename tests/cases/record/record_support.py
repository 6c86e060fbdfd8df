"""Network faults for cases: delayed frames between brains, and late duplicates of robots'
packets."""

import queue
import re
import socket
import threading
import time

from case_harness import require_condition, reserve_ports
from cluster_harness import Cluster

GATEWAY_ID = 3  # Serves the API, and holds no replica.


class DelayRelay:
    """Forwards TCP connections to `target_port`. Bytes towards it arrive `delay_s` later, once and
    in order."""

    delay_s = 0

    def __init__(self, target_port):
        self.listener, self.target_port = socket.create_server(("127.0.0.1", 0)), target_port
        self.port = self.listener.getsockname()[1]
        self.start_thread(self.accept_connections)

    @staticmethod
    def start_thread(function, *arguments):
        threading.Thread(target=function, args=arguments, daemon=True).start()

    def accept_connections(self):
        while True:
            source, _ = self.listener.accept()
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                source.close()
                continue
            for reader, writer in ((source, target), (target, source)):
                writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = queue.Queue()
                self.start_thread(self.read_segments, reader, segments, reader is source)
                self.start_thread(self.write_segments, writer, segments)

    def read_segments(self, reader, segments, is_delayed):
        try:
            while data := reader.recv(65536):
                segments.put((time.monotonic() + is_delayed * self.delay_s, data))
        except OSError:
            pass
        segments.put((0, b""))

    @staticmethod
    def write_segments(writer, segments):
        try:
            while (segment := segments.get())[1]:
                time.sleep(max(0, segment[0] - time.monotonic()))
                writer.sendall(segment[1])
            writer.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def start_cluster_with_gateway():
    """Starts 3 replicas and the brain GATEWAY_ID, whose outgoing frames take DelayRelay.delay_s."""
    cluster = Cluster(4)
    text = cluster.config_path.read_text()
    require_condition(
        re.search(r"(?m)^replicas = \[ ?0, 1, 2 ?\]", text), "the replicas are not 0, 1 and 2"
    )
    for brain_id in range(GATEWAY_ID):
        peer_port = cluster.base_port + 3 * brain_id + 1
        text = text.replace(f'"127.0.0.1:{peer_port}"', f'"127.0.0.1:{DelayRelay(peer_port).port}"')
    gateway_config_path = cluster.directory / "gateway.toml"
    gateway_config_path.write_text(text)
    cluster.start_brain(GATEWAY_ID, gateway_config_path)
    cluster.start_brains()
    return cluster


class DuplicatingLink:
    """Relays the robots' packets to the brains of `cluster`, which start_brains makes listen behind
    it."""

    def __init__(self, cluster):
        self.cluster, self.listen_port = cluster, reserve_ports()
        self.is_duplicating, self.is_down, self.duplicates = False, False, []
        for brain_id in cluster.brain_ids:
            front = socket.socket(type=socket.SOCK_DGRAM)
            front.bind(("127.0.0.1", cluster.base_port + 3 * brain_id))
            DelayRelay.start_thread(
                self.forward_requests, front, ("127.0.0.1", self.listen_port + brain_id)
            )

    def start_brains(self):
        cluster = self.cluster
        for brain_id in cluster.brain_ids:
            cluster.brains[brain_id] = cluster.start_process(
                f"brain-{brain_id}",
                cluster.project.binary_directory / "fleetbrain",
                "brain",
                "--config",
                cluster.config_path,
                "--id",
                brain_id,
                "--data-directory",
                cluster.get_data_directory(brain_id),
                "--listen-robot",
                f"127.0.0.1:{self.listen_port + brain_id}",
            )
        cluster.start_brains()

    def forward_requests(self, front, brain_address):
        upstreams = {}
        while True:
            packet, robot_address = front.recvfrom(2048)
            if robot_address not in upstreams:
                upstreams[robot_address] = socket.socket(type=socket.SOCK_DGRAM)
                upstreams[robot_address].bind(("127.0.0.1", 0))
                DelayRelay.start_thread(
                    self.forward_replies, upstreams[robot_address], front, robot_address
                )
            if self.is_duplicating:
                self.duplicates.append((upstreams[robot_address], packet, brain_address))
            if not self.is_down:
                upstreams[robot_address].sendto(packet, brain_address)

    @staticmethod
    def forward_replies(upstream, front, robot_address):
        while True:
            front.sendto(upstream.recv(2048), robot_address)

    def deliver_duplicates(self):
        for upstream, packet, brain_address in self.duplicates:
            upstream.sendto(packet, brain_address)
            time.sleep(0.05)
