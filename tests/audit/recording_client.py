#!/usr/bin/python3
"""A warehouse client, written from docs/reference/api.md, that records every request and response.

As a program it runs until SIGINT or SIGTERM, makes its final read, and writes calls-SITE.jsonl.
"""

import argparse
import json
import random
import signal
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from threading import Event
from typing import Any
from urllib.parse import quote

from api_client import RETRY_STATUSES, Api, Call, CallRecorder, wait_until
from recording_operator import PURGED_SITE, record_operations

# fleetsim's final read lists the ids that start with "fleetsim-1-" if run_id = 1.
# Without a run_id it lists those that start with "task-".
TASK_ID_PREFIX = "task-1-"
CLUSTER_TASK_ID_PREFIX = "fleetsim-1-"
THREADS_PER_SITE = 6


class RecordingClient(CallRecorder):
    """Serves one site. Any number of threads may call run_workload concurrently."""

    def __init__(self, api: Api, site: str, task_id_prefix: str) -> None:
        super().__init__(api, site)
        self._task_id_prefix = task_id_prefix
        self._task_ids: list[str] = []
        self._cursors = {0: "0"}

    def run_workload(self, seed: int, write_duration_s: float, stop: Event) -> None:
        """Writes for write_duration_s from the first answer, and reads until `stop` is set."""
        generator = random.Random(seed)
        while self._read_feed(0, 1).status != 200 and not stop.wait(0.1):
            continue
        deadline = time.monotonic() + write_duration_s
        while not stop.wait(generator.expovariate(20)):
            draw = generator.uniform(0 if time.monotonic() < deadline else 0.2, 1)
            if draw < 0.04 or not self._task_ids:
                task_id = f"{self._task_id_prefix}audit/{seed} \u00e9{generator.getrandbits(40):x}"
                self._task_ids.append(task_id)
                self._submit_task(task_id, generator, stop)
                if generator.random() < 0.3:
                    self._cancel_task(task_id)
                continue
            task_id = generator.choice(self._task_ids[-generator.choice((1, 10, 100)):])
            if draw < 0.17:
                self._submit_task(task_id, generator, stop)
            elif draw < 0.2:
                self._cancel_task(task_id)
            elif draw < 0.7:
                self._read_task(task_id)
            elif draw < 0.8:
                self.send_request("counts", None, "GET", "counts")
            else:
                sequence = max(self._cursors.copy()) - generator.choice((0, 0, 5, 500))
                self._read_feed(sequence if sequence in self._cursors else 0, 200)

    def read_final_state(self) -> None:
        """Reads every task, then the whole feed. Raises TimeoutError if a read never succeeds."""
        for task_id in self._task_ids:
            wait_until(lambda: self._read_task(task_id).status in (200, 404), f"task {task_id}")
        sequence = 0
        while picks := wait_until(lambda: self._read_feed_page(sequence), "the feed")["picks"]:
            sequence = picks[-1]["sequence"]

    def _read_feed_page(self, sequence: int) -> dict[str, Any] | None:
        call = self._read_feed(sequence, 1000)
        return call.response if call.status == 200 else None

    def _submit_task(self, task_id: str, generator: random.Random, stop: Event) -> None:
        # Two contents compete for each id.
        body = {"id": task_id, "payload": {"variant": generator.randrange(2)}}
        while self.send_request("submit", task_id, "POST", "tasks", body).status in RETRY_STATUSES:
            if generator.random() < 0.2 or stop.wait(0.05):
                return

    def _cancel_task(self, task_id: str) -> None:
        self.send_request("cancel", task_id, "POST", f"tasks/{quote(task_id, safe='')}/cancel")

    def _read_task(self, task_id: str) -> Call:
        return self.send_request("read", task_id, "GET", f"tasks/{quote(task_id, safe='')}")

    def _read_feed(self, sequence: int, limit: int) -> Call:
        call = self.send_request("feed", sequence, "GET",
                                 f"picks?after={self._cursors[sequence]}&limit={limit}")
        for pick in call.response["picks"] if call.status == 200 else ():
            self._cursors[pick["sequence"]] = pick["cursor"]
        return call


@contextmanager
def record_calls(api: Api, sites: list[str], output_directory: Path, seed: int,
                 write_duration_s: float, task_id_prefix: str = TASK_ID_PREFIX) -> Iterator[None]:
    """Runs one client per site during the block, and makes the final read after it."""
    clients = [RecordingClient(api, site, task_id_prefix) for site in sites]
    stop = Event()
    try:
        with ThreadPoolExecutor(len(sites) * THREADS_PER_SITE) as pool:
            workers = [pool.submit(client.run_workload, seed + index, write_duration_s, stop)
                       for client in clients for index in range(THREADS_PER_SITE)]
            try:
                yield
            finally:
                stop.set()
            for worker in workers:
                worker.result()
            list(pool.map(RecordingClient.read_final_state, clients))
    finally:
        for client in clients:
            client.write_calls(output_directory / f"calls-{client.site}.jsonl")


def load_calls(directories: list[Path], prefix: str = "calls-") -> dict[str, list[Call]]:
    """Returns the records in `directories`, by site name."""
    return {path.stem.removeprefix(prefix):
            [Call(**json.loads(line)) for line in path.read_text().splitlines()]
            for directory in directories for path in sorted(directory.glob(f"{prefix}*.jsonl"))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addresses", nargs="+", required=True, metavar="HOST:PORT",
                        help="the api_address of each brain, in order of id")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--certificate", type=Path, help="use HTTPS, and trust this tls.crt")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--write-duration-s", type=float, required=True)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--operate", action="store_true",
                        help="also take arms over, roll versions out and purge tasks")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    tls_context = None
    if arguments.certificate:
        tls_context = ssl.create_default_context(cafile=arguments.certificate)
        # The context trusts this one certificate, which does not name a host that was added later.
        tls_context.check_hostname = False
    api = Api(arguments.addresses, arguments.token_file.read_text().strip(), tls_context)
    sites = [site["name"] for site in api.read_resource("/v1/sites")["sites"]]
    stop_signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
    client_sites = [site for site in sites if not (arguments.operate and site == PURGED_SITE)]
    with (record_operations(api, sites, arguments.output, arguments.seed) if arguments.operate
          else nullcontext()), record_calls(api, client_sites, arguments.output, arguments.seed,
                                            arguments.write_duration_s):
        print(f"recording sites={sites} with seed={arguments.seed}", flush=True)
        signal.sigwait(stop_signals)


if __name__ == "__main__":
    main()
