"""A typed client of the warehouse API (docs/reference/api.md). It needs only the standard
library."""

from __future__ import annotations

import http.client
import json
import random
import ssl
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import fields, is_dataclass
from datetime import date, datetime
from typing import Any, Literal, TypeVar
from urllib.parse import quote, urlencode

from fleetbrain._connection import create_connection, open_connection
from fleetbrain._recent_picks import RecentPicks
from fleetbrain._records import (
    Attempt, AttemptTrace, Comparison, DayCounts, Estimate, Event, EventPage, Group, Hold,
    ModelStatus, NewTask, Pick, PickPage, Quantiles, Resolution, ResolveResult, Rollout, Stage,
    SubmitResult, Task, TaskState, TaskTrace, Timings, UnreportedRobot, VersionCounts,
    VersionStatus, parse_record)
from fleetbrain._responses import is_unsupported_request, read_detail
from fleetbrain._takeover import Observation, Takeover, Tensor

__all__ = [
    "ApiError", "Attempt", "AttemptTrace", "Client", "Comparison", "DayCounts", "Estimate", "Event",
    "EventPage", "Group", "Hold", "ModelStatus", "NewTask", "Observation", "Pick", "PickPage",
    "Quantiles", "Resolution", "ResolveResult", "Rollout", "Stage", "SubmitResult", "Takeover",
    "Task", "TaskState", "TaskTrace", "Tensor", "Timings", "UnavailableError", "UnreportedRobot",
    "VersionCounts", "VersionStatus"]

_BULK_SIZE = 1000
# A brain may take 3 s for each slice of 256 KiB, in which it counts 256 more bytes for each task.
# A page of three slices ends within _RESPONSE_TIMEOUT_S, so that a slow site still makes progress.
_MAX_PAGE_BYTES = 512 << 10
_RESPONSE_TIMEOUT_S = 10.0
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 1.0

_Record = TypeVar("_Record")


class ApiError(Exception):
    """The request was refused and changed nothing. `status` is its HTTP status."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail

    def __str__(self) -> str:
        return f"HTTP {self.status}: {self.detail}"


class UnavailableError(Exception):
    """No attempt had a definite answer in time. The request may have taken effect: repeat it."""


def _make_task_path(task_id: str) -> str:
    if not task_id:
        raise ValueError("task_id must not be empty")
    return f"/tasks/{quote(task_id, safe='')}"


def _make_model_path(pool: str) -> str:
    return f"/pools/{quote(pool, safe='')}/model"


def _convert_dataclass(value: Any) -> dict[str, Any]:
    if not is_dataclass(value):
        raise TypeError(f"a value of type {type(value).__name__} has no JSON form")
    return {field.name: getattr(value, field.name) for field in fields(value)}


def _encode_json(value: Any) -> bytes:
    """Compact UTF-8, in which the server measures a payload. Escapes could triple its size."""
    return json.dumps(value, allow_nan=False, ensure_ascii=False, separators=(",", ":"),
                      default=_convert_dataclass).encode()


def _encode_task(task: NewTask) -> dict[str, Any]:
    if isinstance(task.labels, str):
        raise TypeError(f"labels must be a sequence of strings, got the string {task.labels!r}")
    values = vars(task) | {"labels": list(task.labels) or None,
                           "due_at": task.due_at and task.due_at.isoformat()}
    return {name: value for name, value in values.items() if value is not None}


def _split_pages(values: Sequence[Any]) -> list[list[Any]]:
    pages: list[list[Any]] = []
    page_bytes = 0
    for value in values:
        value_bytes = len(_encode_json(value))
        if not pages or len(pages[-1]) == _BULK_SIZE or page_bytes + value_bytes > _MAX_PAGE_BYTES:
            pages.append([])
            page_bytes = 0
        pages[-1].append(value)
        page_bytes += value_bytes
    return pages


def _require_definite_status(path: str, status: int, detail: str | None) -> None:
    """Checks the status of a write, or of one of its entries, that has had an unknown outcome."""
    # An id with other content refuses every copy of a submission.
    if status >= 300 and (path, status) != ("/tasks", 409):
        raise UnavailableError(f"POST {path}: an attempt with an unknown outcome was followed by "
                               f"HTTP {status}: {detail}")


class Client:
    """Calls one site through any of `urls`. Not thread-safe.

    After a timeout, a broken connection, 429 or 5xx, a call repeats the same request on the next
    brain, for up to `retry_timeout_s`. However many attempts arrive, a call takes effect once.
    """

    def __init__(self, urls: str | Sequence[str], token: str, site: str, *,
                 ca_file: str | None = None, retry_timeout_s: float = 60.0) -> None:
        url_list = [urls] if isinstance(urls, str) else urls
        if not url_list:
            raise ValueError("urls must name at least one brain")
        self._connections = [create_connection(url, ca_file) for url in url_list]
        self._connection_index = random.randrange(len(url_list))
        self._headers = {"Authorization": f"Bearer {token.strip()}",
                         "Content-Type": "application/json"}
        self._site = site
        self._site_path = f"/v1/sites/{quote(site, safe='')}"
        self._retry_timeout_s = retry_timeout_s

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def submit_task(self, task_id: str, *, robot: int | None = None, priority: int = 0,
                    payload: Any = None, labels: Sequence[str] = (), group: str | None = None,
                    due_at: datetime | None = None) -> SubmitResult:
        """Returns once the task is accepted. Raises ApiError if the id has other content."""
        task = NewTask(task_id, robot, priority, payload, labels, group, due_at)
        return parse_record(SubmitResult, self._call("POST", "/tasks", body=_encode_task(task)))

    def submit_tasks(self, tasks: Iterable[NewTask]) -> list[SubmitResult]:
        """Returns a result for each task, in order. The caller resubmits those with status 429.

        Tasks are sent in pages of at most 1,000 and 512 KiB, so some may have been accepted if
        this raises.
        """
        return self._post_in_pages(SubmitResult, "tasks", [_encode_task(task) for task in tasks])

    def get_task(self, task_id: str) -> Task:
        return self._call_task("GET", task_id)

    def get_task_trace(self, task_id: str) -> TaskTrace:
        """Returns where the time of each attempt went."""
        return parse_record(TaskTrace, self._call("GET", _make_task_path(task_id) + "/trace"))

    def list_tasks(self, state: TaskState | Literal["alarm"] | None = None, *,
                   group: str | None = None) -> Iterator[Task]:
        """Yields the tasks in order of id, reading a page at a time."""
        after = ""
        while after is not None:
            page = self._call("GET", "/tasks",
                              {"state": state, "group": group, "after": after, "limit": 1000})
            yield from (parse_record(Task, task) for task in page["tasks"])
            after = page["next"]

    def cancel_task(self, task_id: str, *, reason: str | None = None) -> Task:
        """`reason` goes to the audit log, here and in the other methods that have it."""
        return self._call_task("POST", task_id, "/cancel", reason=reason)

    def resolve_task(self, task: Task, resolution: Resolution, *,
                     reason: str | None = None) -> Task:
        """Resolves the doubt that `task` shows, and no later one."""
        return self._call_task("POST", task.id, "/resolve",
                               {"resolution": resolution, "attempt": task.attempt}, reason)

    def resolve_tasks(self, resolutions: Iterable[tuple[Task, Resolution]], *,
                      reason: str | None = None) -> list[ResolveResult]:
        """Returns a result for each task, in order. Some may have been resolved if this raises."""
        values = [{"id": task.id, "attempt": task.attempt, "resolution": resolution}
                  for task, resolution in resolutions]
        return self._post_in_pages(ResolveResult, "resolutions", values, reason)

    def retry_task(self, task: Task, *, reason: str | None = None) -> Task:
        """Queues the task again after the failure that `task` shows, and no later one."""
        return self._call_task("POST", task.id, "/retry", {"attempt": task.attempt}, reason)

    def set_priority(self, task_id: str, priority: int, *, reason: str | None = None) -> Task:
        return self._call_task("POST", task_id, "/priority", {"priority": priority}, reason)

    def get_group(self, group: str) -> Group:
        return parse_record(Group, self._call("GET", f"/groups/{quote(group, safe='')}"))

    def cancel_group(self, group: str, *, reason: str | None = None) -> Group:
        """Cancels the group's tasks that have not started."""
        path = f"/groups/{quote(group, safe='')}/cancel"
        return parse_record(Group, self._call("POST", path, {"reason": reason}))

    def read_picks(self, after: str = "0", *, limit: int = 1000, wait_s: float = 0) -> PickPage:
        """If there is no pick after the cursor `after`, waits up to `wait_s` for one."""
        page = self._read_feed("/picks", after, limit, wait_s)
        return PickPage([parse_record(Pick, pick) for pick in page["picks"]], page["next"])

    def follow_picks(self, after: str = "0") -> Iterator[Pick]:
        """Yields every pick after `after`, without end, but no repeat of its last million."""
        recent_picks = RecentPicks()
        while True:
            page = self.read_picks(after, wait_s=30)
            yield from (pick for pick in page.picks
                        if recent_picks.try_add_pick(pick.task_id, pick.possible_repeat))
            after = page.next

    def read_events(self, after: str = "0", *, limit: int = 1000, wait_s: float = 0) -> EventPage:
        """Like read_picks, with failures, cancellations, doubts and resolutions too."""
        page = self._read_feed("/events", after, limit, wait_s)
        return EventPage([parse_record(Event, event) for event in page["events"]], page["next"])

    def follow_events(self, after: str = "0") -> Iterator[Event]:
        """Like follow_picks, for every event."""
        recent_picks = RecentPicks()
        while True:
            page = self.read_events(after, wait_s=30)
            yield from (event for event in page.events if event.type != "picked" or
                        recent_picks.try_add_pick(event.task_id, event.possible_repeat))
            after = page.next

    def get_counts(self, first_day: date | None = None, last_day: date | None = None, *,
                   time_zone: str | None = None) -> list[DayCounts]:
        """`time_zone` is a name such as "Europe/Berlin". The default is UTC."""
        reply = self._call("GET", "/counts",
                           {"from": first_day, "to": last_day, "time_zone": time_zone})
        return [parse_record(DayCounts, day) for day in reply["days"]]

    def get_hold(self) -> Hold | None:
        status = self._call("GET", "/status")
        if not status.get("hold"):
            return None
        return Hold(status["generation"],
                    [parse_record(UnreportedRobot, robot) for robot in status["hold"]["robots"]])

    def resume_ledger(self, hold: Hold, *, accept_unreported: Iterable[int] = (),
                      reason: str | None = None) -> None:
        """Ends `hold`, and no later one. The picks of the accepted robots can run a second time.

        Needs the role admin. Raises ApiError with status 409 if another robot is unreported.
        """
        body = {"generation": hold.generation, "accept_unreported": list(accept_unreported)}
        self._call("POST", "/ledger/resume", {"reason": reason}, body=body)

    def take_over_robot(self, robot: int, *, force: bool = False,
                        reason: str | None = None) -> Takeover:
        """Takes the arm from its policy or, with `force`, from another operator."""
        def post(action: str, reason: str | None, body: Mapping[str, Any]) -> Any:
            return self._call("POST", f"/robots/{robot}/takeover{action}", {"reason": reason},
                              body=body)

        return Takeover(post, force, reason)

    def get_model(self, pool: str = "default") -> ModelStatus:
        """Returns the pool's model versions and its newest rollout (docs/guides/rollouts.md)."""
        return parse_record(ModelStatus, self._call("GET", _make_model_path(pool)))

    def compare_versions(self, baseline: str | None = None, candidate: str | None = None, *,
                         pool: str = "default") -> Comparison:
        """The default versions are those of the newest rollout."""
        return parse_record(Comparison, self._call("GET", _make_model_path(pool) + "/compare",
                                                   {"baseline": baseline, "candidate": candidate}))

    def start_rollout(self, version: str, *, pool: str = "default", stages: Sequence[Stage] = (),
                      robots: Iterable[int] = (), stage_duration_s: int | None = None,
                      min_attempts: int | None = None, max_slowdown_percent: int | None = None,
                      reason: str | None = None) -> ModelStatus:
        """Returns before any brain has loaded `version`. This site's `robots` get it first.

        Like the next two methods, it needs the role admin for all sites, and also acts on each
        site that shares brains with this one.
        """
        # With an id, a late copy of the request cannot restart a rollout that has stopped.
        newest = self.get_model(pool).rollout
        is_repeated = newest and (newest.state, newest.new_version) == ("running", version)
        return self._change_model(pool, "/rollout", reason, {
            "version": version, "id": (newest.id if newest else 0) + (0 if is_repeated else 1),
            "stages": list(stages),
            "robots": [{"site": self._site, "robot": robot} for robot in robots],
            "stage_duration_s": stage_duration_s, "min_attempts": min_attempts,
            "max_slowdown_percent": max_slowdown_percent})

    def approve_rollout(self, rollout: Rollout, *, pool: str = "default",
                        reason: str | None = None) -> ModelStatus:
        """Ends the stage that `rollout` shows, and no later one."""
        return self._change_model(pool, "/approve", reason,
                                  {"id": rollout.id, "stage": rollout.stage})

    def roll_back_version(self, version: str, *, pool: str = "default",
                          reason: str | None = None) -> ModelStatus:
        """Returns the pool from `version`, which must be that of its newest rollout."""
        return self._change_model(pool, "/rollback", reason, {"version": version})

    def _change_model(self, pool: str, action: str, reason: str | None, body: Any) -> ModelStatus:
        return parse_record(ModelStatus, self._call("POST", _make_model_path(pool) + action,
                                                    {"reason": reason}, body=body))

    def _post_in_pages(self, result_type: type[_Record], collection: str, values: Sequence[Any],
                       reason: str | None = None) -> list[_Record]:
        results: list[_Record] = []
        for page in _split_pages(values):
            try:
                reply = self._call("POST", f"/{collection}", {"reason": reason},
                                   body={collection: page})
            except ApiError as error:
                if not results:
                    raise
                raise ApiError(error.status, f"{error.detail} (in the page after the first "
                               f"{len(results)} of {len(values)} {collection}, which keep their "
                               "effect)") from None
            results.extend(parse_record(result_type, result) for result in reply["results"])
        return results

    def _read_feed(self, path: str, after: str, limit: int, wait_s: float) -> Any:
        if after == "end":  # A retry with "end" would skip the entries saved in between.
            after = self._call("GET", path, {"after": after})["next"]
        return self._call("GET", path, {"after": after, "limit": limit, "wait": wait_s},
                          wait_s=wait_s)

    def _call_task(self, method: str, task_id: str, action: str = "", body: Any = None,
                   reason: str | None = None) -> Task:
        path = _make_task_path(task_id) + action
        return parse_record(Task, self._call(method, path, {"reason": reason}, body=body))

    def _call(self, method: str, path: str, query: Mapping[str, object] | None = None, *,
              body: Any = None, wait_s: float = 0) -> Any:
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        target = self._site_path + path + ("?" + urlencode(parameters) if parameters else "")
        content = None if body is None else _encode_json(body)
        headers = self._headers | ({} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex})
        deadline = time.monotonic() + self._retry_timeout_s + wait_s
        backoff_s = _FIRST_BACKOFF_S
        is_outcome_unknown = has_connection_failed = False
        unverified_indexes = set()
        unsupported_errors: dict[int, ApiError] = {}
        while True:
            failure: Exception
            retry_after = ""
            connection = self._connections[self._connection_index]
            connection.timeout = _RESPONSE_TIMEOUT_S
            is_sent = False
            try:
                open_connection(connection)
                is_sent = True
                response, reply = self._send_request(method, target, content, headers, wait_s)
                status = response.status
                detail = read_detail(reply) if status >= 300 else ""
                if status < 300:
                    value = json.loads(reply)
                    for result in value.get("results", ()) if is_outcome_unknown else ():
                        _require_definite_status(path, result["status"], result.get("detail"))
                    return value
                failure = ApiError(status, detail)
                is_final = status < 500 and status != 429
                if is_unsupported_request(status, detail):
                    unsupported_errors[self._connection_index] = failure
                    is_final = len(unsupported_errors) == len(self._connections)
                if is_final:
                    if method != "GET" and is_outcome_unknown:
                        _require_definite_status(path, status, detail)
                    raise failure
                retry_after = response.getheader("Retry-After", "")
                is_outcome_unknown |= status >= 500
            except ssl.SSLCertVerificationError as error:
                failure = error
                unverified_indexes.add(self._connection_index)
                if len(unverified_indexes) == len(self._connections) and not is_outcome_unknown:
                    raise
            except (OSError, http.client.HTTPException) as error:
                failure = error
                is_outcome_unknown |= is_sent
                has_connection_failed = True
            connection.close()
            self._connection_index = (self._connection_index + 1) % len(self._connections)
            delay_s = (int(retry_after) if retry_after.isdecimal() else 0) + \
                random.uniform(0, backoff_s)
            if time.monotonic() + delay_s > deadline:
                if unsupported_errors and has_connection_failed and not is_outcome_unknown:
                    raise unsupported_errors.popitem()[1]
                if is_outcome_unknown or has_connection_failed:
                    raise UnavailableError(f"{method} {target}: {failure}") from failure
                raise failure
            time.sleep(delay_s)
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def _send_request(self, method: str, target: str, content: bytes | None,
                      headers: Mapping[str, str],
                      wait_s: float) -> tuple[http.client.HTTPResponse, bytes]:
        connection = self._connections[self._connection_index]
        try:
            connection.request(method, target, content, headers)
            if connection.sock is not None:
                connection.sock.settimeout(_RESPONSE_TIMEOUT_S + wait_s)
            response = connection.getresponse()
            return response, response.read()
        except BaseException:  # After an interrupt, the next call must not read this response.
            connection.close()
            raise
