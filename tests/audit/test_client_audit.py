"""The client's record passes in a real run, and each of its checks rejects a wrong record."""

from pathlib import Path
from typing import Any

import pytest

from api_client import Call
from client_checks import check_calls, check_final_read
from recording_client import load_calls
from run_audit import AUDIT_DIRECTORY, audit_test_run, run_real

# kind, subject, request, status, response
Step = tuple[str, Any, Any, int, Any]

PICK = {"sequence": 1, "task_id": "a"}


def make_submit(status: int, state: str = "queued", payload: int = 0) -> Step:
    return "submit", "a", {"payload": payload}, status, {"state": state}


def make_read(state: str, attempt: int = 1, **fields: Any) -> Step:
    return "read", "a", None, 200, {"state": state, "attempt": attempt, "payload": 0, **fields}


def make_page(after: int, *picks: dict[str, Any]) -> Step:
    return "feed", after, None, 200, {"picks": list(picks)}


def find_failed_checks(steps: list[Step], latency_ns: int = 1) -> set[str]:
    """The calls start 10 ns apart. The item of task "a" was moved."""
    calls = [Call(kind, subject, request, 10 * index, 10 * index + latency_ns, status, response)
             for index, (kind, subject, request, status, response) in enumerate(steps)]
    return {finding.check for finding in check_calls(calls, {}, {"a"})}


@pytest.mark.parametrize("check, steps", [
    ("P5.api_task_lost", [make_submit(201), ("read", "a", None, 404, {})]),
    ("P5.api_created_twice", [make_submit(201), make_submit(201)]),
    ("api.two_contents", [make_submit(201), make_submit(200, payload=1)]),
    ("api.two_contents", [make_submit(201), make_submit(409)]),
    ("api.stale_task", [make_read("started"), make_read("assigned")]),
    ("api.stale_task", [make_read("assigned", 2), make_read("queued", 1)]),
    ("api.stale_task", [make_page(0, PICK), make_read("started")]),
    ("api.two_outcomes", [make_read("failed"), make_page(0, PICK)]),
    ("api.cancelled_but_executed", [make_read("cancelled")]),
    ("api.refused_but_applied", [make_submit(429), make_read("queued")]),
    ("api.unexpected_status", [make_submit(500)]),
    ("api.stale_feed", [make_page(0, PICK), make_page(0)]),
    ("api.stale_feed", [make_page(0, PICK), ("counts", None, None, 200, {"days": []})]),
    ("P3.api_feed_gap", [make_page(0, PICK | {"sequence": 2})]),
    ("P3.api_feed_changed", [make_page(0, PICK), make_page(0, PICK | {"task_id": "b"})]),
    ("P3.api_counted_twice", [make_page(0, PICK, PICK | {"sequence": 2})]),
    ("P3.api_pick_lost", [make_read("picked", pick_sequence=1)]),
])
def test_check_rejects_record(check: str, steps: list[Step]) -> None:
    assert find_failed_checks(steps) == {check}


def test_concurrent_reads_may_return_in_any_order() -> None:
    assert find_failed_checks([make_read("started"), make_read("assigned")], latency_ns=20) == set()


@pytest.mark.parametrize("latency_ns, detail, expected_checks", [
    (1_800_000_000, "this server read the request too late", set()),
    (900_000_000, "this server read the request too late", {"api.unexpected_status"}),
    (1_800_000_000, "the queue is full", {"api.unexpected_status"}),
])
def test_only_late_cancellation_may_get_429(latency_ns: int, detail: str,
                                            expected_checks: set[str]) -> None:
    steps: list[Step] = [("cancel", "a", None, 429, {"detail": detail})]
    assert find_failed_checks(steps, latency_ns) == expected_checks


@pytest.mark.parametrize("other_status, expected_checks", [
    (404, {"api.refused_but_applied"}), (503, set()), (0, set())])
def test_late_cancellation_must_change_nothing(other_status: int,
                                               expected_checks: set[str]) -> None:
    steps: list[Step] = [
        ("cancel", "b", None, 429, {"detail": "this server read the request too late"}),
        ("cancel", "b", None, other_status, {}),
        ("read", "b", None, 200, {"state": "cancelled", "payload": 0})]
    assert find_failed_checks(steps, latency_ns=1_800_000_000) == expected_checks


def test_record_must_end_with_final_read() -> None:
    assert not list(check_final_read([Call("feed", 0, None, 0, 1, 200, {"picks": []})]))
    assert list(check_final_read([Call("feed", 0, None, 0, 1, 503, {})]))
    assert list(check_final_read([Call("feed", 0, None, 0, 1, 200, {"picks": [PICK]})]))


def test_real_run_has_no_finding(tmp_path: Path) -> None:
    output = tmp_path / "real"
    run_real(AUDIT_DIRECTORY / "scenarios/short.toml", output, 31337, has_stalls=False)
    assert any(call.status == 201 for call in load_calls([output])["dock"])
    assert audit_test_run(output) == []
