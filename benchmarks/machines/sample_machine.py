#!/usr/bin/env python3
"""Prints one machine's counters as a JSON line each second, beside a run of fleetsim.

summarize_machines.py turns the files of all machines into a table.
"""

import argparse
import ipaddress
import json
import os
import ssl
import sys
import threading
import time
import tomllib
import urllib.request
from collections import defaultdict
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
BRAIN_COUNTERS = ("batches_total", "chunks_total", "held_chunks_total", "ledger_sync_seconds_total")
STALL_PROBE_PERIOD_S = 0.005


def read_cpu_times() -> dict[str, float]:
    fields = Path("/proc/stat").read_text().split()[1:]
    return {f"cpu_{state}_s": int(ticks) / CLOCK_TICKS_PER_S
            for state, ticks in zip(CPU_STATES, fields)}


def read_process_times() -> dict[str, float]:
    """Returns the user and system time of each fleetbrain and fleetsim process."""
    times = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            head, _, tail = path.read_text().rpartition(")")
        except OSError:
            continue  # The process has exited.
        process_id, _, name = head.partition(" (")
        if name in ("fleetbrain", "fleetsim"):
            user_ticks, system_ticks = tail.split()[11:13]
            times[f"{name}_user_s/{process_id}"] = int(user_ticks) / CLOCK_TICKS_PER_S
            times[f"{name}_system_s/{process_id}"] = int(system_ticks) / CLOCK_TICKS_PER_S
    return times


def read_network_counters() -> dict[str, float]:
    """Returns the bytes of the busiest interface, and the datagrams that full sockets dropped."""
    rows = [line.partition(":")[2].split()
            for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    return {"network_bytes": max(int(row[0]) + int(row[8]) for row in rows),
            "dropped_datagrams": int(values[names.index("RcvbufErrors")])}


def read_brain_counters(config_path: Path, secrets_directory: Path, host: str) -> dict[str, float]:
    """Returns the counters of those brains at the address `host` that answer within 0.2 s."""
    token = (secrets_directory / "admin.token").read_text().strip()
    scheme = "http" if ipaddress.ip_address(host).is_loopback else "https"
    context = ssl.create_default_context(cafile=secrets_directory / "tls.crt")
    context.check_hostname = False  # Only the cluster's own certificate is trusted.
    counters: dict[str, float] = defaultdict(float)
    for brain in tomllib.loads(config_path.read_text())["brains"]:
        if brain["api_address"].rpartition(":")[0] != host:
            continue
        request = urllib.request.Request(f"{scheme}://{brain['api_address']}/metrics",
                                         headers={"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.urlopen(request, timeout=0.2, context=context) as response:
                lines = response.read().decode().splitlines()
        except OSError as error:  # The brain can be starting, or a fault can have stopped it.
            print(f"warning: url={request.full_url}: {error}", file=sys.stderr)
            continue
        for line in lines:
            name = line.partition(" ")[0].removeprefix("fleetbrain_")
            if name in BRAIN_COUNTERS:
                counters[f"{name}/{brain['id']}"] += float(line.split()[-1])
    return counters


def record_stalls(stall_times_s: list[float]) -> None:
    """Appends how late each 5 ms sleep has ended, which includes stalls of a virtual machine."""
    while True:
        start_time_s = time.monotonic()
        time.sleep(STALL_PROBE_PERIOD_S)
        stall_times_s.append(time.monotonic() - start_time_s - STALL_PROBE_PERIOD_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=int, required=True)
    parser.add_argument("--config", type=Path, help="the run's fleetsim-cluster/fleetbrain.toml")
    parser.add_argument("--secrets", type=Path, help="the run's secrets directory")
    parser.add_argument("--address", help="this machine's IPv4 address in that configuration")
    options = parser.parse_args()
    if len({options.config is None, options.secrets is None, options.address is None}) > 1:
        parser.error("--config, --secrets and --address must be given together")

    stall_times_s: list[float] = []
    threading.Thread(target=record_stalls, args=(stall_times_s,), daemon=True).start()
    for _ in range(options.duration_s):
        time.sleep(1 - time.time() % 1)
        sample = {"time_s": time.time(), "max_stall_s": max(stall_times_s, default=0),
                  **read_cpu_times(), **read_process_times(), **read_network_counters()}
        stall_times_s.clear()
        if options.config and options.config.exists():
            sample.update(read_brain_counters(options.config, options.secrets, options.address))
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
