"""Backup size, and the speed of `ledger archive` and its effect on other requests."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import read_peak_memory_mib
from measure_history import TimedClient, get_directory_bytes, measure_backup, preload_replicas
from write_load import TASKS, create_cluster, describe_host, describe_latencies, read_clock


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--picks", type=int, default=1_000_000)
    pick_count = parser.parse_args().picks
    print(f"{pick_count} expired picks, {describe_host()}")
    with create_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        cluster.edit_config("# retention_days", "retention_days")
        preload_replicas(cluster, pick_count)
        cluster.start_brains()
        time.sleep(2)  # Until the site has the newest ledger version.
        measure_backup(cluster, pick_count)

        path = cluster.directory / "north.jsonl.zst"
        client = TimedClient(cluster, pick_count)
        start_s = read_clock()
        archive = executor.submit(cluster.run_json_command, "ledger", "archive", "north", path)
        while not archive.done():
            # These ids follow all purged ones, which is the worst case for the lists below.
            client.send_request(TASKS, 201, {"id": f"new-{len(client.latencies_s)}"})
            time.sleep(0.01)
        assert archive.result()["purged"] == pick_count
        print(f"  archive: {read_clock() - start_s:.0f} s, "
              f"{path.stat().st_size / pick_count:.1f} bytes a task")
        print("  submissions meanwhile: " + describe_latencies(client.latencies_s))

        client.latencies_s = []
        for _ in range(20):
            assert client.send_request(f"{TASKS}?limit=1", 200)["tasks"][0]["id"] == "new-0"
            time.sleep(0.25)
        print("  first page of tasks afterwards: " + describe_latencies(client.latencies_s))
        table_bytes = get_directory_bytes(cluster.get_data_directory(0), "*.sst")
        memory_mib = max(read_peak_memory_mib(brain.pid) for brain in cluster.processes.values())
        print(f"  tables afterwards: {table_bytes / pick_count:.1f} bytes a pick; "
              f"peak resident memory: {memory_mib} MiB")


if __name__ == "__main__":
    main()
