"""What the CLI sends again, what it says about the outcome, and what it prints of a response."""

import http.server
import json
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, run_fleetbrain

# A status and a body, which is sent verbatim if it is a str; or None to lose the response.
Reply = tuple[int, object] | None
CANCEL = ("task", "cancel", "north", "a")
UNKNOWN_OUTCOME = "the outcome is unknown"


class ScriptedBrain(http.server.HTTPServer):
    """Sends `replies` in order, and repeats the last."""

    def __init__(self, token_path: Path) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.options = ["--api", f"http://127.0.0.1:{self.server_port}",
                        "--token-file", str(token_path)]
        self.replies: list[Reply] = []
        self.targets: list[str] = []
        self.bodies: list[bytes] = []

    def run_command(self, *arguments: object, expected_status: int = 0,
                    input_text: str = "") -> "subprocess.CompletedProcess[str]":
        return run_fleetbrain(*self.options, *arguments, expected_status=expected_status,
                              input_text=input_text)


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    server: ScriptedBrain

    def do_POST(self) -> None:
        replies = self.server.replies
        self.server.targets.append(self.path)
        self.server.bodies.append(self.rfile.read(int(self.headers["Content-Length"] or 0)))
        if reply := replies.pop(0) if len(replies) > 1 else replies[0]:
            status, body = reply
            self.send_response(status)
            self.end_headers()
            self.wfile.write((body if isinstance(body, str) else json.dumps(body)).encode())

    do_GET = do_POST


@pytest.fixture
def brain(tmp_path: Path) -> Iterator[ScriptedBrain]:
    (tmp_path / "token").touch(0o600)
    (tmp_path / "token").write_text("token")
    with ScriptedBrain(tmp_path / "token") as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("status", [429, 500, 502, 503, 504])
def test_temporary_failure_is_retried(brain: ScriptedBrain, status: int) -> None:
    brain.replies = [(status, "<html>"), (200, {"state": "cancelled"})]
    assert "cancelled" in brain.run_command(*CANCEL).stdout


@pytest.mark.parametrize("first_reply", [None, (503, {}), (504, {})])
@pytest.mark.parametrize("status", [400, 401, 404, 409, 429])
def test_refusal_after_unknown_outcome_is_not_definite(
        brain: ScriptedBrain, first_reply: Reply, status: int) -> None:
    brain.replies = [first_reply, (status, {"detail": "refused"})]
    assert UNKNOWN_OUTCOME in brain.run_command(*CANCEL, "--timeout", 1, expected_status=1).stderr


@pytest.mark.parametrize("status, is_unknown", [(409, False), (429, True)])
def test_refusal_of_one_task_after_unknown_outcome(
        brain: ScriptedBrain, status: int, is_unknown: bool) -> None:
    brain.replies = [None, (200, {"results": [{"id": "a", "status": status, "detail": "no"}]})]
    result = brain.run_command("task", "submit", "north", "--file", "-", input_text="id\na\n",
                               expected_status=1)
    assert (UNKNOWN_OUTCOME in result.stderr) == is_unknown


def test_disable_is_repeated_if_a_recovery_has_discarded_it(brain: ScriptedBrain) -> None:
    enabled = (200, {"mode": "cloud", "key_generation": 0})
    disabled = (200, {"mode": "disabled", "key_generation": 1})
    brain.replies = [enabled, disabled, enabled, disabled]
    brain.run_command("robot", "disable", "north", 3)
    assert brain.targets == ["/v1/sites/north/robots/3", "/v1/sites/north/robots/3/disable"] * 2


def test_refusal_is_definite_beside_a_stopped_brain(cluster: LocalCluster) -> None:
    cluster.stop_brain(0)
    (cluster.directory / "secrets/admin.token").write_text("other")
    for _ in range(10):
        error = cluster.run_command(*CANCEL, expected_status=1).stderr
        assert "HTTP 401" in error and UNKNOWN_OUTCOME not in error


@pytest.mark.parametrize("status, detail", [(404, 'path "/v1" does not exist'),
                                            (400, 'unknown parameter "reason"; expected none')])
def test_another_brain_serves_what_an_earlier_release_lacks(
        cluster: LocalCluster, brain: ScriptedBrain, status: int, detail: str) -> None:
    brain.replies = [(status, {"detail": detail})]
    cluster.edit_config(cluster.get_api_address(0), f"127.0.0.1:{brain.server_port}")
    while not brain.targets:
        cluster.run_command("audit", "north")
    assert detail in brain.run_command("audit", "north", expected_status=1).stderr


@pytest.mark.parametrize("feed", ["picks", "events"])
def test_follow_waits_only_with_a_cursor(brain: ScriptedBrain, feed: str) -> None:
    brain.replies = [(200, {feed: [], "next": "7"}), None, (200, {feed: [{}], "next": "8"})]
    brain.run_command(feed, "north", "--after", "end", "--follow", "--limit", 1, "--json")
    assert [target.partition("?")[2] for target in brain.targets] == [
        "after=end&limit=1&wait=0", "after=7&limit=1&wait=30", "after=7&limit=1&wait=30"]


@pytest.mark.parametrize("result", [
    '{"tag":14918321628359259897592814213}', "-14918321628359259897592814213", '{"a":1,\n"a":2}',
    '[0.12345678901234567890123,{"result":[1e2,"]"]},{}]', "1.10", "7", '"text"', "null"])
def test_result_is_copied_exactly(brain: ScriptedBrain, tmp_path: Path, result: str) -> None:
    task = f'{{"id":"a","attempt":1,"attempts":[{{"result":{result}}},{{"result":{result}}}]}}'
    line = task.replace("\n", "") + "\n"
    brain.replies = [(200, f'{{"tasks":[{task}],"events":[{task}],"next":"1"}}')]
    assert brain.run_command("events", "north", "--limit", 1, "--json").stdout == line
    listing = brain.run_command("task", "list", "north", "--limit", 1, "--json").stdout
    brain.replies = [(200, f'{{"tasks":[{task}],"next":null}}'), (200, {"purged": 1})]
    brain.run_command("ledger", "archive", "north", tmp_path / "archive")
    assert subprocess.check_output(["zstd", "-dc", tmp_path / "archive"], text=True).endswith(line)
    brain.replies = [(200, {"results": [{"status": 200}]})]
    for text in (listing, line):
        brain.run_command("task", "resolve-file", "north", "-", "--resolution", "queued",
                          input_text=text)


@pytest.mark.parametrize("text, expected_error", [
    ("id,attempt,resolutions\na,1,picked\n", ':2: unknown field "resolutions"'),
    ("id,attempt,state\na,1,picked\n", 'state is "picked"'),
    ("id,attempt,resolution\na,1,\na,1,picked\n", ':3: id repeats "a"'),
    ('{"id": "a", "attempt": 1, "Resolution": "picked"}', 'unknown field "Resolution"'),
    ('[{"id": "a", "attempt": 1, "state": "picked"}]', 'state is "picked"'),
    ('{"id": "a", "attempt": 1, "attempts": [{"attempt": 1, "resolution": "picked"}]}',
     'the resolution in attempts is "picked"')])
def test_default_resolution_overrides_no_statement(
        brain: ScriptedBrain, text: str, expected_error: str) -> None:
    brain.replies = [(200, {"results": [{"status": 200}] * 2})]
    result = brain.run_command("task", "resolve-file", "north", "-", "--resolution", "queued",
                               input_text=text, expected_status=1)
    assert expected_error in result.stderr and not brain.targets


def test_second_retry_needs_its_attempt(brain: ScriptedBrain) -> None:
    brain.replies = [(200, {"state": "failed", "attempt": 2, "retries": 1})]
    retry = ("task", "retry", "north", "a")
    assert "pass --attempt 2" in brain.run_command(*retry, expected_status=1).stderr
    brain.run_command(*retry, "--attempt", 1)
    assert brain.bodies == [b"", b'{"attempt":1}']


def test_empty_value_consumes_no_option(brain: ScriptedBrain) -> None:
    brain.replies = [(201, {"status": 201, "state": "queued"})]
    brain.run_command("task", "submit", "north", "a", "--group=", "--robot=1")
    brain.run_command("task", "submit", "north", "--group=--b=", "--reason", "late", "--", "--a=")
    assert [[task["id"], task["robot"], task.get("group")]
            for task in map(json.loads, brain.bodies)] == [["a", 1, None], ["--a=", None, "--b="]]
    assert brain.targets == ["/v1/sites/north/tasks"] * 2


@pytest.mark.parametrize("arguments, expected_error", [
    (["task", "resolve", "north", "a", "picked", "--reason", "--attempt=2"], "--reason: the value"),
    (["task", "submit", "north", "a", "--label=,", "--robot=1"], "--label: the value is missing"),
    (["task", "submit", "north", "a", "--robot=", "--json"], "--robot: expected a decimal"),
    (["task", "list", "north", "--group", ""], "--group: the value is empty"),
    (["task", "show", "north", ""], "id: the value is empty"),
    (["picks", "north", "--after="], "--after: the value is empty"),
    ([*CANCEL, "--config", ""], "--config: the value is empty"),
    ([*CANCEL, "--timeout", "nan"], "--timeout: expected a number")])
def test_missing_value_is_a_usage_error(
        brain: ScriptedBrain, arguments: list[str], expected_error: str) -> None:
    brain.replies = [(404, {})]
    assert expected_error in brain.run_command(*arguments, expected_status=2).stderr
    assert not brain.targets


def test_fleetsim_refuses_an_empty_value(tmp_path: Path) -> None:
    result = subprocess.run([BINARY_DIRECTORY / "fleetsim", "run", "a", "--output=", "--seed=2"],
                            cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2 and "--output: the value is empty" in result.stderr


@pytest.mark.parametrize("redirection", ["2>&-", "2>/dev/full", ""])
def test_unwritable_stderr_does_not_affect_an_archive(
        brain: ScriptedBrain, tmp_path: Path, redirection: str) -> None:
    # The retries last long enough for a progress message.
    brain.replies = [(503, {})] * 8
    brain.replies += [(200, {"tasks": [{"id": "a"}], "next": None}), (200, {"purged": 1})]
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh", BINARY_DIRECTORY / "fleetbrain",
                    *brain.options, "ledger", "archive", "north", tmp_path / "archive"],
                   stderr=write_descriptor, check=True, timeout=TIMEOUT_S)
    os.close(write_descriptor)
    assert subprocess.check_output(["zstd", "-dc", tmp_path / "archive"]).endswith(b'{"id":"a"}\n')


@pytest.mark.parametrize("index_step", [0, 1])
def test_catching_up_through_the_log_is_progress(brain: ScriptedBrain, index_step: int) -> None:
    def make_status(applied_index: int, members: list[int]) -> Reply:
        return 200, {
            "leader": 0, "generation": 0, "term": 1, "members": members,
            "target_members": [0, 1, 3], "changing_members": 3 not in members,
            "replicas": [{"brain": 3, "role": "follower", "healthy": False,
                          "applied_index": applied_index, "detail": "the log is behind"}]}

    brain.replies = [make_status(index * index_step, [0, 1, 2]) for index in range(30)]
    brain.replies.append(make_status(30, [0, 1, 3]))
    result = brain.run_command("ledger", "replace", "north", 2, 3, "--timeout", 2,
                               expected_status=1 - index_step)
    assert ("no progress" in result.stderr) == (index_step == 0)
