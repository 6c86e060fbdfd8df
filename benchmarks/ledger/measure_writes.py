"""Durable writes a second: three fleetbrain replicas over HTTP, and three etcd nodes over gRPC.

The systems run alternately, each on new disks. Every acknowledged record is read back.
"""

import argparse
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from local_cluster import start_process, wait_until
from write_load import (Write, check_records, create_cluster, describe_host, describe_latencies,
                        read_clock, read_queued_ids, read_term, run_load)

WARMUP_S = 1.0


def measure_load(name: str, options: argparse.Namespace, arguments: list[str],
                 token: str = "") -> tuple[float, list[Write]]:
    """Prints and returns the rate after the warm-up, with all acknowledged writes."""
    with run_load("--clients", options.clients, *arguments, token=token) as writes:
        time.sleep(WARMUP_S)
        start_s = read_clock()
        time.sleep(options.seconds)
        end_s = read_clock()
    latencies_s = [write.end_s - write.start_s for write in writes
                   if start_s <= write.end_s < end_s]
    rate = len(latencies_s) / (end_s - start_s)
    retry_count = sum(write.attempt_count - 1 for write in writes)
    print(f"  {name:10} {rate:7.0f} writes/s, {describe_latencies(latencies_s)}, "
          f"{retry_count} retries", flush=True)
    return rate, writes


def measure_fleetbrain(options: argparse.Namespace) -> float:
    with create_cluster() as cluster:
        cluster.bootstrap_brains()
        cluster.start_brains()
        first_term = read_term(cluster)
        brain_ids = [cluster.find_leader()] if options.leader_only else list(range(3))
        rate, writes = measure_load("fleetbrain", options,
                                    list(map(cluster.get_api_address, brain_ids)), cluster.token)
        if election_count := read_term(cluster) - first_term:
            print(f"  fleetbrain held {election_count} elections")
        check_records(writes, read_queued_ids(cluster))
        return rate


def run_etcdctl(addresses: list[str], *arguments: str) -> str:
    """Returns the output, or nothing if the command fails."""
    result = subprocess.run(
        ["etcdctl", "--endpoints", ",".join(addresses), "--command-timeout", "60s", *arguments],
        capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else ""


@contextmanager
def run_etcd() -> Iterator[list[str]]:
    """Yields the client addresses of three nodes with default settings, the leader's first."""
    with create_cluster() as unused_cluster, ExitStack() as stack:
        addresses = [unused_cluster.get_api_address(index) for index in range(3)]
        peer_urls = [f"http://{unused_cluster.host}:{unused_cluster.base_port + 3 * index}"
                     for index in range(3)]
        members = ",".join(f"node{index}={url}" for index, url in enumerate(peer_urls))
        for index, (address, peer_url) in enumerate(zip(addresses, peer_urls)):
            process = stack.enter_context(start_process(
                ["etcd", "--name", f"node{index}", "--initial-cluster", members,
                 "--data-dir", unused_cluster.get_data_directory(index),
                 "--listen-client-urls", f"http://{address}",
                 "--advertise-client-urls", f"http://{address}",
                 "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url],
                unused_cluster.get_log_path(index)))
            stack.callback(process.kill)
        wait_until(lambda: run_etcdctl(addresses, "put", "ready", "yes"))
        rows = [line.split(", ") for line
                in run_etcdctl(addresses, "endpoint", "status").splitlines()]
        yield [row[0] for row in sorted(rows, key=lambda row: row[4] != "true")]


def measure_etcd(options: argparse.Namespace) -> float:
    with run_etcd() as addresses:
        rate, writes = measure_load(
            "etcd", options, ["--etcd", *addresses[:1 if options.leader_only else 3]])
        keys = run_etcdctl(addresses, "get", "", "--prefix", "--keys-only")
        check_records(writes, set(keys.split()))
        return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=256)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--leader-only", action="store_true",
                        help="connect every client to the leader, not to the three nodes in turn")
    options = parser.parse_args()
    print(f"{options.clients} clients, {describe_host()}")
    ratios = [measure_fleetbrain(options) / measure_etcd(options) for _ in range(options.rounds)]
    print(f"fleetbrain / etcd: median {statistics.median(ratios):.2f}, worst {min(ratios):.2f}")


if __name__ == "__main__":
    main()
