"""Chunk latency on a site's replicas while their ledger threads and disks are busy.

Four brains serve 100 arms of one site, and replicate another site that gets the ledger work.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from fleet_run import FleetRun
from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from write_load import TASKS, describe_host

BURST_TASK_COUNT = 50_000
REQUEST_TASK_COUNT = 10_000


def do_nothing(cluster: LocalCluster) -> None:
    time.sleep(1)


def submit_burst(cluster: LocalCluster) -> None:
    """The bursts also fill memtables, which starts flushes and compactions."""
    for _ in range(BURST_TASK_COUNT // REQUEST_TASK_COUNT):
        prefix = time.monotonic_ns()
        tasks = [{"id": f"{prefix}-{index}"} for index in range(REQUEST_TASK_COUNT)]
        results = cluster.send_request("POST", TASKS, {"tasks": tasks}).parse_json()["results"]
        assert all(result["status"] == 201 for result in results)
    time.sleep(1)


def transfer_snapshot(cluster: LocalCluster) -> None:
    """Adds an empty fourth replica, and removes it again."""
    members = cluster.run_json_command("ledger", "status", "north")["members"]
    [new_id] = set(range(cluster.brain_count)) - set(members)
    for member_ids in ([*members, new_id], members):
        cluster.run_command("ledger", "set-members", "north", *member_ids)
    time.sleep(1)
    shutil.rmtree(cluster.get_data_directory(new_id) / "site-0")


def install_history(cluster: LocalCluster) -> list[Path]:
    """Replaces each closed store of the site with the preloaded one. Returns the table files."""
    for store in cluster.directory.glob("data/*/site-0"):
        shutil.rmtree(store)
        store.mkdir()
        for path in cluster.directory.glob("history/site-0/*"):
            if path.suffix == ".sst":  # It never changes, so a link spares the disk a copy.
                os.link(path, store / path.name)
            else:
                shutil.copy(path, store)
    return list(cluster.directory.glob("data/*/site-0/*.sst"))


def compact_history(cluster: LocalCluster) -> None:
    """Reopens the three replicas with uncompacted stores, and waits until all are rewritten."""
    config_text = cluster.config_path.read_text()
    cluster.edit_config(re.findall(r"\[\[sites\]\]\nid = 0\n(?:.+\n)+", config_text)[0], "")
    cluster.run_command("config", "reload")
    table_paths = install_history(cluster)
    cluster.config_path.write_text(config_text)
    cluster.run_command("config", "reload")
    wait_until(lambda: not any(path.exists() for path in table_paths))


def measure_latency(do_work: Callable[[LocalCluster], None], options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="fleetbrain-benchmark-") as directory:
        cluster = LocalCluster(Path(directory), brain_count=4, sites=("north", "south"))
        cluster.edit_config("max_queued_tasks = 200000", "max_queued_tasks = 20000000")
        preload_options = ["--compaction-backlog"] if do_work is compact_history else []
        subprocess.run([BINARY_DIRECTORY / "ledger_preload", cluster.config_path,
                        cluster.directory / "history", str(options.picks), *preload_options],
                       check=True)
        cluster.bootstrap_brains()
        install_history(cluster)
        try:
            cluster.start_brains()
            with FleetRun(cluster, "south", robot_count=100, duration_s=options.seconds) as run:
                run.wait_for_phase("measuring")
                repeat_count = 0
                while not run.has_reached_phase("draining"):
                    do_work(cluster)
                    repeat_count += 1
                report = run.wait_for_report()
        finally:
            cluster.stop_brains()
    print(f"  {do_work.__name__:17} x{repeat_count:<3}"
          + "".join(f" {name} {report[f'latency_{name}_ms']:.1f} ms,"
                    for name in ("p50", "p99", "p999"))
          + f" avoidable fallback {report['avoidable_fallback_ppm']:.0f} ppm", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--picks", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print(describe_host())
    for _ in range(options.rounds):
        for do_work in (do_nothing, submit_burst, transfer_snapshot, compact_history):
            measure_latency(do_work, options)


if __name__ == "__main__":
    main()
