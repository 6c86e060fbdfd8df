"""Shared by the ledger cases: a cluster whose peer links and disks can be slowed or failed."""

import queue
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from cluster_harness import SITE_PATH, Cluster

SYNC, WRITE, READ, OPEN, RENAME, STAT, UNLINK, LIST = (1 << index for index in range(8))

sys.setswitchinterval(0.001)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class PeerLink:
    """A TCP proxy for the messages of one brain to another. It keeps their order, and drops none.

    `delay_s` is the one-way delay, `rate_bit_s` the bandwidth, and `is_blocked` holds all data.
    """

    def __init__(self, target_port):
        self.delay_s = 0
        self.rate_bit_s = None
        self.is_blocked = False
        self.forwarded_byte_count = 0
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        start_thread(self._accept_connections)

    def _accept_connections(self):
        while True:
            start_thread(self._serve_connection, self.listener.accept()[0])

    def _serve_connection(self, sender):
        segments = queue.SimpleQueue()
        try:
            if self.is_blocked:
                sender.recv(1)  # Returns when the sender's handshake times out.
                return
            receiver = socket.create_connection(("127.0.0.1", self.target_port))
            receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(self._forward_challenge, receiver, sender)
            forwarder = start_thread(self._forward_segments, segments, receiver)
            while data := sender.recv(16384 if self.rate_bit_s else 262144):
                segments.put((time.monotonic() + self.delay_s, data))
                while self.rate_bit_s and segments.qsize() > 4 and forwarder.is_alive():
                    time.sleep(0.001)
        except OSError:
            pass
        finally:
            segments.put(None)
            sender.close()

    @staticmethod
    def _forward_challenge(receiver, sender):
        try:
            try:
                while data := receiver.recv(4096):
                    sender.sendall(data)
            finally:
                sender.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def _forward_segments(self, segments, receiver):
        end_time = 0
        try:
            while segment := segments.get():
                due_time, data = segment
                end_time = max(end_time, due_time) + 8 * len(data) / (
                    self.rate_bit_s or float("inf")
                )
                if (wait_s := end_time - time.monotonic()) > 0:
                    time.sleep(wait_s)
                while self.is_blocked:
                    time.sleep(0.005)
                receiver.sendall(data)
                self.forwarded_byte_count += len(data)
            receiver.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        finally:
            receiver.close()


class FaultCluster(Cluster):
    """Call add_link and enable_disk_faults before the brains start."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.links = {}
        self.library_path = None

    def add_link(self, sender_id, receiver_id):
        self.links[sender_id, receiver_id] = PeerLink(self.base_port + 3 * receiver_id + 1)
        return self.links[sender_id, receiver_id]

    def enable_disk_faults(self):
        self.library_path = self.directory / "disk_faults.so"
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                self.library_path,
                Path(__file__).with_name("ledger_disk_faults.c"),
                "-ldl",
            ],
            check=True,
        )
        for brain_id in self.brain_ids:
            (self.directory / f"disk-{brain_id}").touch()
            self.set_disk_fault(brain_id)

    def set_disk_fault(
        self,
        brain_id,
        sync_delay_ms=0,
        operation_mask=0,
        error_number=5,
        failure_permille=1000,
        path_part="",
    ):
        """The default values end the fault."""
        with (self.directory / f"disk-{brain_id}").open("r+b") as settings_file:
            settings_file.write(
                struct.pack(
                    "4i64s",
                    sync_delay_ms,
                    operation_mask,
                    error_number,
                    failure_permille,
                    path_part.encode(),
                )
            )

    def start_brain(self, brain_id, config_path=None, launcher=()):
        if self.links:
            text = self.config_path.read_text()
            for (sender_id, _), link in self.links.items():
                if sender_id == brain_id:
                    text = text.replace(
                        f'"127.0.0.1:{link.target_port}"', f'"127.0.0.1:{link.port}"'
                    )
            config_path = self.directory / f"fleetbrain-{brain_id}.toml"
            config_path.write_text(text)
        if self.library_path:
            launcher = (
                *launcher,
                "env",
                f"LD_PRELOAD={self.library_path}",
                f"DISK_FAULT_DIRECTORY={self.get_data_directory(brain_id)}",
                f"DISK_FAULT_SETTINGS={self.directory / f'disk-{brain_id}'}",
            )
        super().start_brain(brain_id, config_path, launcher)

    def get_ledger_status(self, **options):
        return self.call_api("GET", f"{SITE_PATH}/ledger", **options)

    def read_brain_log(self, brain_id):
        return (self.directory / f"brain-{brain_id}.log").read_text(errors="replace")
