"""Shared by the API cases: arm programs and a TCP proxy."""

import queue
import socket
import threading
import time

PICKING_ARM = """
    with open_runtime() as runtime:
        while True:
            task = wait_for_permit(runtime)
            if runtime.use_permit():
                print("grasp", flush=True)
                runtime.report_outcome(PickOutcome.PICKED)
            run_stationary_tick(runtime)
"""
UNSURE_ARM = PICKING_ARM.replace("PickOutcome.PICKED", "PickOutcome.UNKNOWN")


class DelayProxy:
    """Forwards TCP to `target_port` on loopback, in order and without loss, `delay_s` later in each
    direction."""

    def __init__(self, target_port):
        self.delay_s = 0
        self._target_port = target_port
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self._listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self._target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = queue.SimpleQueue()
                threading.Thread(
                    target=self._read_segments, args=(source, segments), daemon=True
                ).start()
                threading.Thread(
                    target=self._write_segments, args=(destination, segments), daemon=True
                ).start()

    def _read_segments(self, source, segments):
        data = b"-"
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            segments.put((time.monotonic() + self.delay_s, data))

    @staticmethod
    def _write_segments(destination, segments):
        try:
            while True:
                due_time, data = segments.get()
                time.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    return destination.shutdown(socket.SHUT_RDWR)
                destination.sendall(data)
        except OSError:
            pass


def start_brains_with_proxies(cluster):
    """Starts the brains with a DelayProxy on each link. Returns the proxies by (source,
    destination) brain id."""
    proxies = {}
    for source_id in cluster.brain_ids:
        text = cluster.config_path.read_text()
        for destination_id in set(cluster.brain_ids) - {source_id}:
            peer_port = cluster.get_api_port(destination_id) - 1
            proxy = proxies[source_id, destination_id] = DelayProxy(peer_port)
            text = text.replace(f'"127.0.0.1:{peer_port}"', f'"127.0.0.1:{proxy.port}"')
        config_path = cluster.directory / f"fleetbrain-{source_id}.toml"
        config_path.write_text(text)
        cluster.start_brain(source_id, config_path)
    cluster.start_brains()
    return proxies
