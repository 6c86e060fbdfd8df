"""Single HTTP requests to a cluster, as docs/reference/api.md describes them, without retries."""

import http.client
import json
import random
import ssl
import time
import tomllib
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, TypeVar

from history import read_time_ns

# Longer than the scenarios' pauses and partitions, so that a deposed leader gets to answer.
REQUEST_TIMEOUT_S = 5.0
WAIT_TIMEOUT_S = 120.0
# 0 is a timeout or a broken connection.
RETRY_STATUSES = (0, 429, 503)

Value = TypeVar("Value")


@dataclass(frozen=True)
class Api:
    """`addresses[i]` is HOST:PORT of brain i. Without a tls_context, requests use plain HTTP."""

    addresses: list[str]
    token: str
    tls_context: ssl.SSLContext | None = None

    def send_request(self, brain: int, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        """Returns the status, 0 after a timeout or a broken connection, and any JSON response."""
        address = self.addresses[brain]
        connection = (
            http.client.HTTPSConnection(address, timeout=REQUEST_TIMEOUT_S,
                                        context=self.tls_context)
            if self.tls_context else http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_S))
        try:
            connection.request(method, path, body and json.dumps(body),
                               {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(content) if is_json else None
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()

    def read_resource(self, path: str) -> Any:
        """Repeats a GET on one brain after another until the status is 200."""
        return wait_until(lambda: next(
            (content for brain in range(len(self.addresses))
             for status, content in [self.send_request(brain, "GET", path)] if status == 200),
            None), f"status 200 for GET {path}")

    def read_members(self, site: str) -> list[int]:
        """Waits until a replica of the site states its ledger's members."""
        return wait_until(lambda: sorted(self.read_resource(f"/v1/sites/{site}/ledger")["members"]),
                          f"the members of site={site}")


@dataclass
class Call:
    """One HTTP request. `status` is 0 after a timeout or a broken connection."""

    kind: str
    # The task id, the robot, or for `feed` the cursor or its sequence number.
    subject: Any
    request: Any
    start_ns: int
    end_ns: int
    status: int
    response: Any
    brain: int = 0

    def is_unsupported(self) -> bool:
        """Whether the brain or its leader runs a release that lacks this request."""
        return self.status in (400, 404) and self.response.get("detail", "").startswith(
            ("path ", "the site's leader does not know"))

    def is_answered(self) -> bool:
        return self.status not in RETRY_STATUSES and not self.is_unsupported()


class CallRecorder:
    """Sends each request for one site through a random brain. Threads may share it."""

    def __init__(self, api: Api, site: str) -> None:
        self.api = api
        self.site = site
        self.calls: list[Call] = []
        # Half of the requests go to replicas, which the faults target and which can be stale.
        members = api.read_members(site)
        self._brains = [*range(len(api.addresses)),
                        *members * (len(api.addresses) // len(members))]

    def send_request(self, kind: str, subject: Any, method: str, path: str,
                     body: Any = None) -> Call:
        brain = random.choice(self._brains)
        start_ns = read_time_ns()
        status, content = self.api.send_request(brain, method, f"/v1/sites/{self.site}/{path}",
                                                body)
        call = Call(kind, subject, body, start_ns, read_time_ns(), status, content, brain)
        self.calls.append(call)
        return call

    def repeat_request(self, kind: str, subject: Any, method: str, path: str,
                       body: Any = None) -> Call:
        """Returns the first call that gets a definite answer."""
        def send_once() -> Call | None:
            call = self.send_request(kind, subject, method, path, body)
            return call if call.is_answered() else None

        return wait_until(send_once, f"an answer to {method} {path}")

    def write_calls(self, path: Path) -> None:
        path.write_text("".join(json.dumps(asdict(call)) + "\n" for call in self.calls))


def load_api(cluster_directory: Path) -> Api:
    """Returns the API of a cluster on loopback addresses, with the admin token."""
    config = tomllib.loads((cluster_directory / "fleetbrain.toml").read_text())
    return Api([brain["api_address"] for brain in config["brains"]],
               (cluster_directory / "secrets/admin.token").read_text().strip())


def wait_until(get_value: Callable[[], Value | None], description: str) -> Value:
    """Returns the first true result of get_value, or raises TimeoutError."""
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_S} s for {description}")
        time.sleep(0.05)
    return value
