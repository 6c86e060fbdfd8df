"""A warehouse client, written from docs/api.md, that records every request and response."""

import http.client
import json
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from threading import Event
from typing import Any
from urllib.parse import quote

# fleetsim's final read lists the ids that start with "task-".
TASK_ID_PREFIX = "task-audit/"
# Longer than the scenarios' pauses and partitions, so that a deposed leader gets to answer.
REQUEST_TIMEOUT_S = 5.0
FINAL_READ_TIMEOUT_S = 120.0


@dataclass
class Call:
    """One HTTP request. `status` is 0 after a timeout or a broken connection."""

    kind: str
    # The task id, or for `feed` the sequence number of the cursor.
    subject: Any
    request: Any
    start_ns: int
    end_ns: int
    status: int
    response: Any


class RecordingClient:
    """Serves one site. Any number of threads may call run_workload concurrently."""

    def __init__(self, addresses: list[str], token: str, site: str) -> None:
        self.site = site
        self.calls: list[Call] = []
        self._addresses = addresses
        self._headers = {"Authorization": f"Bearer {token}"}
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
                task_id = f"{TASK_ID_PREFIX}{seed} \u00e9{generator.getrandbits(40):x}"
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
                self._send_request("counts", None, "GET", "counts")
            else:
                sequence = max(self._cursors.copy()) - generator.choice((0, 0, 5, 500))
                self._read_feed(sequence if sequence in self._cursors else 0, 200)

    def read_final_state(self) -> None:
        """Reads every task, then the whole feed. Raises TimeoutError if a read never succeeds."""
        for task_id in self._task_ids:
            any(self._read_task(task_id).status in (200, 404) for _ in iterate_retries())
        sequence = 0
        while picks := next(call for _ in iterate_retries() if
                            (call := self._read_feed(sequence, 1000)).status == 200
                            ).response["picks"]:
            sequence = picks[-1]["sequence"]

    def _submit_task(self, task_id: str, generator: random.Random, stop: Event) -> None:
        # Two contents compete for each id.
        body = {"id": task_id, "payload": {"variant": generator.randrange(2)}}
        while self._send_request("submit", task_id, "POST", "tasks", body).status in (0, 429, 503):
            if generator.random() < 0.2 or stop.wait(0.05):
                return

    def _cancel_task(self, task_id: str) -> None:
        self._send_request("cancel", task_id, "POST", f"tasks/{quote(task_id, safe='')}/cancel")

    def _read_task(self, task_id: str) -> Call:
        return self._send_request("read", task_id, "GET", f"tasks/{quote(task_id, safe='')}")

    def _read_feed(self, sequence: int, limit: int) -> Call:
        call = self._send_request("feed", sequence, "GET",
                                  f"picks?after={self._cursors[sequence]}&limit={limit}")
        for pick in call.response["picks"] if call.status == 200 else ():
            self._cursors[pick["sequence"]] = pick["cursor"]
        return call

    def _send_request(self, kind: str, subject: Any, method: str, path: str,
                      body: Any = None) -> Call:
        connection = http.client.HTTPConnection(random.choice(self._addresses),
                                                timeout=REQUEST_TIMEOUT_S)
        start_ns = time.monotonic_ns()
        try:
            connection.request(method, f"/v1/sites/{self.site}/{path}",
                               body and json.dumps(body), self._headers)
            response = connection.getresponse()
            status, content = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            status, content = 0, None
        finally:
            connection.close()
        call = Call(kind, subject, body, start_ns, time.monotonic_ns(), status, content)
        self.calls.append(call)
        return call


def iterate_retries() -> Iterator[None]:
    deadline = time.monotonic() + FINAL_READ_TIMEOUT_S
    while time.monotonic() < deadline:
        yield
        time.sleep(0.05)
    raise TimeoutError(f"the final read got no answer within {FINAL_READ_TIMEOUT_S} s")
