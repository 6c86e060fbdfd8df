"""The CPU time and memory of three replicas for each write, with several builds alternately."""

import argparse
import os
import time
from pathlib import Path

from local_cluster import LocalCluster, read_peak_memory_mib
from write_load import check_records, create_cluster, describe_host, read_queued_ids, run_load


def read_usage(cluster: LocalCluster) -> tuple[float, int]:
    """Returns the brains' CPU seconds and peak MiB."""
    process_ids = [process.pid for process in cluster.processes.values()]
    tick_count = sum(int(field) for process_id in process_ids
                     for field in Path(f"/proc/{process_id}/stat").read_text().split()[13:15])
    return tick_count / os.sysconf("SC_CLK_TCK"), sum(map(read_peak_memory_mib, process_ids))


def measure_build(binary_directory: Path, options: argparse.Namespace) -> None:
    with create_cluster(binary_directory=binary_directory) as cluster:
        cluster.bootstrap_brains()
        cluster.start_brains()
        start_cpu_s, start_mib = read_usage(cluster)
        with run_load("--clients", options.clients, *map(cluster.get_api_address, range(3)),
                      token=cluster.token) as writes:
            time.sleep(options.seconds)
            cpu_s, memory_mib = read_usage(cluster)
        check_records(writes, read_queued_ids(cluster))
    print(f"{binary_directory}: {len(writes) / options.seconds:.0f} writes/s, "
          f"{(cpu_s - start_cpu_s) / len(writes) * 1e6:.1f} us of CPU and "
          f"{(memory_mib - start_mib) * 2**20 / len(writes):.0f} bytes a write", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directories", type=Path, nargs="+")
    parser.add_argument("--clients", type=int, default=256)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print(f"{options.clients} clients, {describe_host()}")
    for binary_directory in options.binary_directories * options.rounds:
        measure_build(binary_directory, options)


if __name__ == "__main__":
    main()
