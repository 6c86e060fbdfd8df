"""Elections of three healthy replicas while other programs overload their cores and their disk."""

import argparse
import os
import time
from contextlib import ExitStack

from local_cluster import start_process
from write_load import (check_records, create_cluster, describe_host, describe_latencies,
                        read_queued_ids, read_term, run_load)

SPIN_COMMAND = ["sh", "-c", "while :; do :; done"]
DISK_SCRIPT = """
import os, sys
with open(sys.argv[1], "wb") as file:
    while True:
        os.pwrite(file.fileno(), bytes(64 << 20), 0)
        os.fsync(file.fileno())
"""


def measure_elections(options: argparse.Namespace) -> int:
    with create_cluster() as cluster, ExitStack() as stack:
        cluster.bootstrap_brains()
        cluster.start_brains()
        first_term = read_term(cluster)
        commands = [SPIN_COMMAND] * (options.spinners_per_core * len(os.sched_getaffinity(0)))
        commands.append(["/usr/bin/python3", "-c", DISK_SCRIPT, str(cluster.directory / "load")])
        for command in commands:
            process = stack.enter_context(start_process(command, cluster.directory / "load.log"))
            stack.callback(process.kill)
        with run_load("--clients", 16, "--pause-ms", 10, *map(cluster.get_api_address, range(3)),
                      token=cluster.token) as writes:
            time.sleep(options.seconds)
        stack.close()
        election_count = read_term(cluster) - first_term
        check_records(writes, read_queued_ids(cluster))
    print(f"  {election_count} elections, {len(writes)} writes, "
          + describe_latencies([write.end_s - write.start_s for write in writes]), flush=True)
    return election_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--spinners-per-core", type=int, default=8)
    options = parser.parse_args()
    print(describe_host())
    if sum(measure_elections(options) for _ in range(options.rounds)) > 0:
        raise SystemExit("error: a healthy leader was replaced")


if __name__ == "__main__":
    main()
