"""The longest pause between acknowledged writes after the leader fails, with default settings.

SIGKILL closes the leader's connections. SIGSTOP leaves them silent, as a power loss does.
"""

import argparse
import signal
import statistics
import time

from local_cluster import LocalCluster
from write_load import (Write, check_records, create_cluster, describe_host, read_clock,
                        read_queued_ids, run_load)

STEADY_S = 0.5
TIMEOUT_S = 1.5


def measure_pause(cluster: LocalCluster, signal_number: int, all_writes: list[Write]) -> float:
    leader_id = cluster.find_leader()
    addresses = [cluster.get_api_address(brain_id) for brain_id in cluster.processes
                 if brain_id != leader_id]
    with run_load("--clients", 8, "--pause-ms", 1, *addresses, token=cluster.token) as writes:
        time.sleep(STEADY_S)
        failure_s = read_clock()
        cluster.processes[leader_id].send_signal(signal_number)
        time.sleep(TIMEOUT_S)
        end_s = read_clock()
    cluster.stop_brain(leader_id)
    cluster.start_brains()
    all_writes += writes
    times_s = sorted([failure_s, end_s] + [write.end_s for write in writes
                                           if write.end_s > failure_s])
    return max(later - earlier for earlier, later in zip(times_s, times_s[1:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=15)
    options = parser.parse_args()
    print(f"{options.replicas} replicas, {describe_host()}")
    with create_cluster(options.replicas) as cluster:
        cluster.bootstrap_brains()
        cluster.start_brains()
        writes: list[Write] = []
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            pauses_ms = [measure_pause(cluster, signal_number, writes) * 1000
                         for _ in range(options.rounds)]
            print(f"  {signal_number.name}: median {statistics.median(pauses_ms):.0f} ms, "
                  f"min {min(pauses_ms):.0f} ms, max {max(pauses_ms):.0f} ms", flush=True)
        check_records(writes, read_queued_ids(cluster))


if __name__ == "__main__":
    main()
