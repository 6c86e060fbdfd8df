"""The largest site that one ledger carries: a cold start, steady picking, and a leader's crash."""

import argparse
import os
import tempfile
import time
from pathlib import Path

from arm_load import ArmRecord, create_client, run_arms, run_feed
from local_cluster import LocalCluster, read_peak_memory_mib, wait_until
from write_load import describe_host, describe_latencies, read_clock

WARMUP_S = 8
CRASH_DURATION_S = 5


def read_thread_cpu_s(process_id: int) -> dict[str, float]:
    times = {}
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        fields = path.read_text().rsplit(")", 1)[1].split()
        times[path.parent.name] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return times


def measure_leader(cluster: LocalCluster, duration_s: float) -> str:
    process_id = cluster.processes[cluster.find_leader()].pid
    before = read_thread_cpu_s(process_id)
    time.sleep(duration_s)
    shares = [(cpu_s - before.get(thread, 0)) / duration_s
              for thread, cpu_s in read_thread_cpu_s(process_id).items()]
    return (f"{sum(shares):.2f} cores, busiest thread {max(shares):.0%}, "
            f"peak memory {read_peak_memory_mib(process_id)} MiB")


def has_picked_every_task(cluster: LocalCluster) -> bool:
    counts = cluster.send_request("GET", "/v1/sites/north/status").parse_json().get("tasks")
    return counts is not None and bool(sum(counts.values()) == counts["picked"])


def check_feed(cluster: LocalCluster, picks: list[ArmRecord]) -> None:
    saved_ids: list[str] = []
    with create_client(cluster) as client:
        page = client.read_picks(limit=10_000)
        while page.picks:
            saved_ids.extend(pick.task_id for pick in page.picks)
            page = client.read_picks(page.next, limit=10_000)
        submitted_count = sum(day.submitted for day in client.get_counts())
    if sorted(saved_ids) != sorted(pick.task_id for pick in picks) or \
            not submitted_count == len(set(saved_ids)) == len(saved_ids):
        raise SystemExit(f"error: {submitted_count} tasks, {len(picks)} picks by arms and "
                         f"{len(saved_ids)} in the feed do not match")
    print(f"  checked: each of {submitted_count} tasks was picked once and is in the feed once")


def measure_site(cluster: LocalCluster, arm_count: int, arguments: argparse.Namespace) -> None:
    with run_arms(cluster, arm_count) as records:
        with run_feed(cluster, arm_count, arguments.tasks_per_arm_hour):
            time.sleep(WARMUP_S)
            start_s = read_clock()
            print(f"  leader: {measure_leader(cluster, arguments.duration_s)}", flush=True)
            end_s = read_clock()
            time.sleep(1)
            cluster.stop_brain(cluster.find_leader())
            time.sleep(CRASH_DURATION_S)
        wait_until(lambda: has_picked_every_task(cluster), timeout_s=120)
        time.sleep(1)
    assert len(records["boot"]) == arm_count
    print(f"  cold start: all booted in "
          f"{max(record.end_s - record.start_s for record in records['boot']):.2f} s")
    for kind in ("sync", "permit", "pick"):
        latencies_s = [record.end_s - record.start_s for record in records[kind]
                       if start_s <= record.start_s < end_s]
        print(f"  {kind}: {len(latencies_s) / (end_s - start_s):.0f} a second, "
              f"{describe_latencies(latencies_s)}")
    longest_s = max(record.end_s - record.start_s for record in records["pick"]
                    if record.start_s >= end_s)
    print(f"  slowest save of a pick around a SIGKILL of the leader: {longest_s:.2f} s")
    check_feed(cluster, records["pick"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arms", type=int, nargs="+", default=[20_000, 40_000, 80_000])
    parser.add_argument("--brains", type=int, default=40)
    parser.add_argument("--tasks-per-arm-hour", type=float, default=600)
    parser.add_argument("--duration-s", type=float, default=10)
    arguments = parser.parse_args()
    for arm_count in arguments.arms:
        print(f"{arm_count} arms, {arguments.brains} brains, {describe_host()}", flush=True)
        with tempfile.TemporaryDirectory(prefix="fleetbrain-benchmark-") as directory:
            cluster = LocalCluster(Path(directory), arguments.brains, [f"north:{arm_count}"], 5)
            try:
                cluster.bootstrap_brains()
                cluster.start_brains()
                measure_site(cluster, arm_count, arguments)
            finally:
                cluster.stop_brains()


if __name__ == "__main__":
    main()
