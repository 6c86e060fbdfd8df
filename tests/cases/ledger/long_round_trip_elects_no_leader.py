"""Brains whose round trip exceeds peer_timeout_ms must elect a leader and accept a task (LED-2).

A TUN device in the case's network namespace returns each packet for 192.0.2.2 after 400 ms, with
its addresses exchanged. The round trip is thus 800 ms. CASE_CONTROL=1 uses 100 ms.
"""

import fcntl
import os
import queue
import re
import socket
import struct
import subprocess
import threading
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

DELAY_S = 0.05 if IS_CONTROL else 0.4
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def receive_packets():
    while True:
        packet = os.read(device, 1 << 16)
        if packet[0] >> 4 == 4:
            packets.put((time.monotonic() + DELAY_S, packet))


def return_packets():
    while True:
        due_time, packet = packets.get()
        time.sleep(max(0, due_time - time.monotonic()))
        os.write(device, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])


def submit_task(brain_id):
    response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "a"}, brain_id=brain_id)
    return response.status in (200, 201)


require_condition(socket.if_nameindex()[0][1] == "lo", "the case needs its own network namespace")
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN | IFF_NO_PI))
subprocess.run("ip address add 192.0.2.1/24 dev delay0 && ip link set delay0 up", shell=True,
               check=True)
packets = queue.Queue()
for function in (receive_packets, return_packets):
    threading.Thread(target=function, daemon=True).start()

cluster = Cluster(3)
text = cluster.config_path.read_text()
ports = re.findall(r'peer_address = "127.0.0.1:(\d+)"', text)
cluster.config_path.write_text(text.replace('peer_address = "127.0.0.1', 'peer_address = "192.0.2.2'))
for brain_id, port in enumerate(ports):
    launcher = ("sh", "-c", f'exec "$@" --listen-peer 192.0.2.1:{port}', "sh")
    cluster.start_brain(brain_id, launcher=launcher)
start_time = time.monotonic()
is_accepted = wait_until(lambda: all(map(submit_task, cluster.brain_ids)), 60)
finish_case(
    is_accepted,
    f"every brain accepted the task: {is_accepted}, after {time.monotonic() - start_time:.0f} s",
)
