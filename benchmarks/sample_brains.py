#!/usr/bin/env python3
"""Prints the CPU, memory and peer traffic of each brain in a configuration file, as JSON Lines.

Reads /metrics twice, --duration-s apart, while a run is in progress.
"""

import argparse
import json
import ssl
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RATE_METRICS = {
    "cpu_cores": "process_cpu_seconds_total",
    "chunks_per_s": "fleetbrain_chunks_total",
    "peer_sent_bytes_per_s": "fleetbrain_peer_sent_bytes_total",
    "ledger_requests_per_s": "fleetbrain_ledger_requests_total",
}


class MetricsClient:
    def __init__(self, secrets_directory: Path) -> None:
        self.token = (secrets_directory / "admin.token").read_text().strip()
        # The cluster's own certificate is the only trusted one, whichever hosts it names.
        self.tls = ssl.create_default_context(cafile=secrets_directory / "tls.crt")
        self.tls.check_hostname = False

    def read_metrics(self, address: str) -> dict[str, float]:
        """Returns the sum of each metric over its labels."""
        scheme = "http" if address.startswith("127.") else "https"
        request = urllib.request.Request(f"{scheme}://{address}/metrics",
                                         headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, timeout=10, context=self.tls) as response:
            lines = response.read().decode().splitlines()
        metrics = {"time_s": time.monotonic()}
        for line in lines:
            if line and not line.startswith("#"):
                name = line.split("{")[0].split()[0]
                metrics[name] = metrics.get(name, 0) + float(line.split()[-1])
        return metrics


def summarize_brain(first: dict[str, float], last: dict[str, float]) -> dict[str, object]:
    role = {None: "none", 0.0: "follower"}.get(last.get("fleetbrain_replica_leader"), "leader")
    elapsed_s = last["time_s"] - first["time_s"]
    return {"role": role, "rss_mib": last["process_resident_memory_bytes"] / 2**20,
            **{key: (last[name] - first[name]) / elapsed_s for key, name in RATE_METRICS.items()}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--duration-s", type=float, default=10)
    arguments = parser.parse_args()
    config = tomllib.loads(arguments.config.read_text())
    client = MetricsClient(arguments.config.parent / config["server"]["secrets_directory"])
    addresses = [brain["api_address"] for brain in config["brains"]]
    with ThreadPoolExecutor(16) as pool:
        first_samples = list(pool.map(client.read_metrics, addresses))
        time.sleep(arguments.duration_s)
        last_samples = list(pool.map(client.read_metrics, addresses))
    for brain, first, last in zip(config["brains"], first_samples, last_samples):
        print(json.dumps({"brain": brain["id"], **summarize_brain(first, last)}))


if __name__ == "__main__":
    main()
