"""What python/fleetbrain/client.py sends again, and what it says about the outcome."""

import http.server
import json
import queue
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import make_dataclass
from typing import Any

import pytest

from local_cluster import SOURCE_DIRECTORY, LocalCluster

sys.path.insert(0, str(SOURCE_DIRECTORY / "python"))
from fleetbrain.client import ApiError, Client, NewTask, UnavailableError  # noqa: E402

# A status and a body, or None to lose the response.
Reply = tuple[int, Any] | None


@contextmanager
def start_server(handle_request: Callable[[bytes], Reply],
                 closed_connections: "queue.Queue[None] | None" = None,
                 keys: list[str] | None = None) -> Iterator[str]:
    """Closes each connection after one request without notice, as after an idle timeout."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            self.close_connection = True
            if keys is not None:
                keys.append(self.headers["Idempotency-Key"])
            if reply := handle_request(self.rfile.read(int(self.headers["Content-Length"]))):
                body = json.dumps(reply[1]).encode()
                self.send_response(reply[0])
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

    class Server(http.server.HTTPServer):
        def close_request(self, request: Any) -> None:
            super().close_request(request)
            if closed_connections:
                closed_connections.put(None)

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("first_reply", [None, (503, {}), (504, {})])
@pytest.mark.parametrize("status", [400, 401, 403, 404, 409])
def test_refusal_after_unknown_outcome_is_not_definite(first_reply: Reply, status: int) -> None:
    replies = iter([first_reply, (status, {"detail": "refused"})])
    with start_server(lambda _: next(replies)) as url, Client(url, "token", "north") as client:
        with pytest.raises(UnavailableError, match=f"HTTP {status}: refused"):
            client.cancel_task("a")


def test_all_attempts_of_a_call_share_one_idempotency_key() -> None:
    replies = iter([None, (503, {}), (200, {}), (200, {})])
    keys: list[str] = []
    with start_server(lambda _: next(replies), keys=keys) as url:
        with Client(url, "token", "north") as client:
            client.cancel_group("wave")
            client.cancel_group("wave")
    assert keys[0] == keys[1] == keys[2] != keys[3]


@pytest.mark.parametrize("refusal", [
    (404, {"detail": 'path "/v1/sites/north/groups/wave/cancel" does not exist'}),
    (400, {"detail": 'unknown parameter "reason"; expected none'})])
def test_request_that_an_earlier_release_lacks_goes_to_another_brain(refusal: Reply) -> None:
    with (start_server(lambda _: refusal) as old_url,
          start_server(lambda _: (200, {"group": "wave"})) as new_url):
        for _ in range(20):
            with Client([old_url, new_url], "token", "north") as client:
                assert client.cancel_group("wave").group == "wave"
        with Client([old_url, old_url], "token", "north") as client, pytest.raises(ApiError):
            client.cancel_group("wave")


def test_other_content_is_definite_after_unknown_outcome() -> None:
    replies = iter([None, (409, {"detail": "different content"})])
    with start_server(lambda _: next(replies)) as url, Client(url, "token", "north") as client:
        with pytest.raises(ApiError, match="different content"):
            client.submit_task("a")


def test_refusal_is_definite_after_an_idle_connection_was_closed() -> None:
    closed_connections: queue.Queue[None] = queue.Queue()
    with (start_server(lambda _: (404, {}), closed_connections) as url,
          Client(url, "token", "north") as client):
        for _ in range(3):
            with pytest.raises(ApiError, match="HTTP 404"):
                client.cancel_task("a")
            closed_connections.get(timeout=60)


def test_refusal_is_definite_beside_a_stopped_brain(
        create_cluster: Callable[..., LocalCluster]) -> None:
    with start_server(lambda _: (404, {})) as url:
        urls = [create_cluster(brain_count=1).get_api_url(), url]
        for _ in range(20):
            with Client(urls, "token", "north") as client, pytest.raises(ApiError, match="404"):
                client.cancel_task("a")


def test_unsupported_request_is_definite_beside_a_stopped_brain(
        create_cluster: Callable[..., LocalCluster]) -> None:
    with start_server(lambda _: (400, {"detail": 'unknown parameter "reason"'})) as url:
        urls = [create_cluster(brain_count=1).get_api_url(), url]
        with (Client(urls, "token", "north", retry_timeout_s=3) as client,
              pytest.raises(ApiError, match="HTTP 400")):
            client.cancel_task("a", reason="recall")


def test_refused_entry_after_unknown_outcome_is_not_definite() -> None:
    refusal = (200, {"results": [{"id": "a", "status": 429}]})
    replies = iter([None, refusal, refusal])
    with start_server(lambda _: next(replies)) as url:
        with Client(url, "token", "north") as client, pytest.raises(UnavailableError, match="429"):
            client.submit_tasks([NewTask("a")])
        with Client(url, "token", "north") as client:
            assert client.submit_tasks([NewTask("a")])[0].status == 429


def accept_tasks(body: bytes) -> Reply:
    return 200, {"results": [{"id": task["id"], "status": 201}
                             for task in json.loads(body)["tasks"]]}


def test_large_submission_finishes_if_only_three_slices_fit_in_the_timeout() -> None:
    tasks = [NewTask(str(index), payload="x" * 4094) for index in range(1000)]
    with (start_server(lambda body: accept_tasks(body) if len(body) <= 3 << 18 else None) as url,
          Client(url, "token", "north", retry_timeout_s=5) as client):
        assert [result.id for result in client.submit_tasks(tasks)] == [task.id for task in tasks]


@pytest.mark.parametrize("quantities", [
    Counter("aa"), defaultdict(int, a=2), make_dataclass("Quantities", ["a"])(2)])
def test_payload_may_hold_a_dataclass_or_a_subclass_of_dict(quantities: object) -> None:
    with (start_server(lambda body: (201, {"detail": body.decode()})) as url,
          Client(url, "token", "north") as client):
        assert '"payload":[{"a":2}]' in str(client.submit_task("a", payload=[quantities]).detail)
