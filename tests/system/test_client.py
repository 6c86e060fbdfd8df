"""python/fleetbrain/client.py and the SQLite example, on a real cluster."""

import http.server
import random
import sqlite3
import ssl
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import islice
from pathlib import Path

import pytest

from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_process, wait_until

sys.path.insert(0, str(SOURCE_DIRECTORY / "python"))
from fleetbrain.client import ApiError, Client, NewTask, UnavailableError  # noqa: E402


def get_urls(cluster: LocalCluster) -> list[str]:
    return [cluster.get_api_url(brain_id) for brain_id in range(cluster.brain_count)]


@contextmanager
def start_lossy_proxy(cluster: LocalCluster, bodies: list[bytes]) -> Iterator[str]:
    """Forwards each POST and appends its body to `bodies`. It drops the first two responses."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            response = cluster.send_request("POST", self.path, bodies[-1])
            if len(bodies) > 2:
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(response.text.encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_task_calls_return_typed_records(cluster: LocalCluster) -> None:
    task_id = "order 7/ä?&%"
    with Client(get_urls(cluster), cluster.token, "north") as client:
        assert client.submit_task(task_id, robot=3, payload={"bin": 1}).is_accepted
        with pytest.raises(ApiError, match="HTTP 409.*different content"):
            client.submit_task(task_id)
        task = client.get_task(task_id)
        assert (task.state, task.robot, task.payload) == ("queued", 3, {"bin": 1})

        results = client.submit_tasks(NewTask(f"{index:04} &") for index in range(2500))
        assert [result.id for result in results if result.is_accepted] == [
            listed.id for listed in client.list_tasks("queued")][:-1]
        assert len(results) == 2500
        assert client.cancel_task(task_id).state == "cancelled"
        days = client.get_counts(first_day=task.submitted_at.date())
        assert sum(day.submitted for day in days) == 2501
        assert client.read_picks("end", wait_s=0.1).picks == []


def test_bulk_submission_of_the_largest_non_ascii_payloads(cluster: LocalCluster) -> None:
    payload = "я" * 2047  # 4,096 bytes with its quotes.
    with Client(get_urls(cluster), cluster.token, "north") as client:
        results = client.submit_tasks(NewTask(str(index), payload=payload) for index in range(1000))
        assert [result.status for result in results if not result.is_accepted] == []
        assert client.get_task("999").payload == payload


def test_https_needs_the_certificate_of_the_cluster(
        create_cluster: Callable[..., LocalCluster], monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = create_cluster(brain_count=1)
    port = cluster.start_tls_brain()
    url = f"https://{cluster.host}:{port}"
    ca_file = str(cluster.directory / "secrets/tls.crt")
    with Client(url, cluster.token, "north", ca_file=ca_file) as client:
        assert all(result.is_accepted for result in client.submit_tasks(
            NewTask(str(index), payload="x" * 500) for index in range(1000)))
        assert len(list(client.list_tasks())) == 1000
        assert client.read_picks("end", wait_s=0.1).picks == []

    # The certificate lacks 127.0.0.2, as it lacks the address of a brain that was added later.
    other_cluster = create_cluster(brain_count=1)
    urls = [f"https://127.0.0.2:{port}", f"https://127.0.0.1:{other_cluster.start_tls_brain()}"]
    for _ in range(20):
        with Client(urls, cluster.token, "north", ca_file=ca_file) as client:
            assert client.get_task("0").state == "queued"

    other_ca_file = str(other_cluster.directory / "secrets/tls.crt")
    for refused_url, refused_ca_file in [(url, None), (url, other_ca_file), (urls, None)]:
        with (Client(refused_url, cluster.token, "north", ca_file=refused_ca_file) as client,
              pytest.raises(ssl.SSLCertVerificationError)):
            client.get_task("0")

    # A system authority is trusted only for the URL's own host.
    monkeypatch.setenv("SSL_CERT_FILE", ca_file)
    with (Client(urls[0], cluster.token, "north") as client,
          pytest.raises(ssl.SSLCertVerificationError, match="mismatch")):
        client.get_task("0")


def test_trusted_file_may_hold_the_old_and_the_new_certificate(
        create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    clusters = [create_cluster(brain_count=1) for _ in range(2)]
    certificate_paths = [cluster.directory / "secrets/tls.crt" for cluster in clusters]
    ca_path = tmp_path / "trusted.crt"
    ca_path.write_text("".join(path.read_text() for path in certificate_paths))
    for cluster in clusters:
        with Client(f"https://{cluster.host}:{cluster.start_tls_brain()}", cluster.token, "north",
                    ca_file=str(ca_path)) as client:
            assert client.submit_task("a").is_accepted
        # Other clients verify with OpenSSL's default flags.
        assert ssl.get_server_certificate((cluster.host, cluster.get_api_port(0)),
                                          ca_certs=str(ca_path)) in ca_path.read_text()


def test_refusal_of_a_later_page_names_the_earlier_ones(cluster: LocalCluster) -> None:
    tasks = [*(NewTask(str(index)) for index in range(1000)), NewTask("..")]
    with Client(get_urls(cluster), cluster.token, "north") as client:
        with pytest.raises(ApiError, match="HTTP 400.*the first 1000 of 1001 tasks"):
            client.submit_tasks(tasks)


def test_lost_response_is_retried_with_the_same_id(cluster: LocalCluster) -> None:
    bodies: list[bytes] = []
    with start_lossy_proxy(cluster, bodies) as url, Client(url, cluster.token, "north") as client:
        assert client.submit_task("a", payload=[1]).status == 200
    assert len(bodies) == 3 and len(set(bodies)) == 1
    assert len(cluster.run_json_command("task", "list", "north")) == 1


def test_calls_outlive_a_leader_and_report_a_lost_quorum(cluster: LocalCluster) -> None:
    with Client(get_urls(cluster), cluster.token, "north") as client:
        for index in range(20):
            if index == 10:
                cluster.stop_brain(cluster.find_leader())
            client.submit_task(str(index))
        assert len(list(client.list_tasks())) == 20
    cluster.stop_brain(cluster.find_leader())
    with Client(get_urls(cluster), cluster.token, "north", retry_timeout_s=0.5) as client:
        with pytest.raises(UnavailableError):
            client.submit_task("late")


def read_stored_ids(database_path: Path) -> list[str]:
    with closing(sqlite3.connect(database_path)) as database:
        has_table = database.execute("SELECT 1 FROM sqlite_master WHERE name = 'picks'").fetchall()
        rows = database.execute("SELECT task_id FROM picks ORDER BY rowid") if has_table else []
        return [row[0] for row in rows]


def test_feed_example_stores_each_pick_once_across_crashes(cluster: LocalCluster) -> None:
    database_path = cluster.directory / "picks.db"
    log_path = cluster.directory / "consumer.log"
    generator = random.Random(1)

    def start_consumer() -> "subprocess.Popen[bytes]":
        return start_process(
            [sys.executable, "-B", SOURCE_DIRECTORY / "examples/pick_feed/pick_feed_to_sqlite.py",
             database_path, "north", *get_urls(cluster)], log_path,
            {"FLEETBRAIN_TOKEN": cluster.token, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")})

    def consume_until(pick_count: int) -> None:
        """Two copies run at once, and are killed."""
        consumers = [start_consumer(), start_consumer()]
        try:
            wait_until(lambda: len(read_stored_ids(database_path)) >= pick_count)
        finally:
            for consumer in consumers:
                consumer.kill()
                consumer.wait()

    with FleetRun(cluster, "north", robot_count=30, duration_s=120, tasks_per_robot_hour=1500):
        for _ in range(6):
            consume_until(len(read_stored_ids(database_path)) + generator.randint(1, 4))

        # This run fails inside its transaction, after it has moved the cursor.
        with closing(sqlite3.connect(database_path)) as database:
            database.execute("CREATE TRIGGER crash AFTER INSERT ON picks "
                             "BEGIN SELECT RAISE(FAIL, 'crash'); END")
            assert start_consumer().wait(60) == 1
            database.execute("DROP TRIGGER crash")
        cluster.stop_brain(cluster.find_leader())
        consume_until(len(read_stored_ids(database_path)) + 5)

    with Client(get_urls(cluster), cluster.token, "north") as client:
        first_pick, *later_picks = client.read_picks().picks
        assert list(islice(client.follow_picks(first_pick.cursor), len(later_picks))) == later_picks
    expected_ids = [pick.task_id for pick in [first_pick, *later_picks]]
    consume_until(len(expected_ids))
    stored_ids = read_stored_ids(database_path)
    assert stored_ids[:len(expected_ids)] == expected_ids
    assert len(set(stored_ids)) == len(stored_ids)
