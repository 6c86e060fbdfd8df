"""The values that fleetbrain.client takes and returns. It exports them."""

from __future__ import annotations

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, fields
from datetime import date, datetime
from typing import Any, Literal, TypeVar, cast

TaskState = Literal["queued", "assigned", "started", "in_doubt", "picked", "failed", "cancelled"]
Resolution = Literal["picked", "queued", "failed"]
Verdict = Literal["better", "worse", "inconclusive", "too_few"]

_Record = TypeVar("_Record")


@dataclass(frozen=True)
class NewTask:
    id: str
    robot: int | None = None
    priority: int = 0
    payload: Any = None
    labels: Sequence[str] = ()  # The robot must have all of them.
    group: str | None = None
    due_at: datetime | None = None  # With a time zone.


@dataclass(frozen=True)
class SubmitResult:
    id: str
    status: int  # 201: new; 200: accepted before; 409: other content; 429: the queue is full.
    state: TaskState | None
    detail: str | None
    unassignable_reason: str | None = None

    @property
    def is_accepted(self) -> bool:
        return self.status in (200, 201)


@dataclass(frozen=True)
class ResolveResult:
    id: str
    status: int  # 200: resolved; 404; 409: not in doubt; 429: repeat it later.
    state: TaskState | None
    detail: str | None


@dataclass(frozen=True)
class Attempt:
    attempt: int
    robot: int | None
    assigned_at: datetime | None
    ended_at: datetime | None
    outcome: Literal["picked", "not_picked", "unknown"] | None
    failure_reason: str | None
    doubt_reason: str | None
    resolution: Resolution | None
    reason: str | None
    result: Any
    model_versions: Sequence[str]


@dataclass(frozen=True)
class Task:
    id: str
    state: TaskState
    robot: int | None
    priority: int
    payload: Any
    attempt: int
    assigned_robot: int | None
    failed_attempts: int
    pick_sequence: int | None
    doubt_reason: str | None
    alarm: str | None
    submitted_at: datetime
    updated_at: datetime
    labels: Sequence[str] = ()
    group: str | None = None
    due_at: datetime | None = None
    failure_reason: str | None = None
    retries: int = 0
    retryable: bool = False
    unassignable_reason: str | None = None
    attempts: Sequence[Attempt] = ()


@dataclass(frozen=True)
class Group:
    group: str
    tasks: dict[TaskState, int]
    total: int
    open: int


@dataclass(frozen=True)
class Event:
    sequence: int
    cursor: str
    type: str
    time: datetime
    task_id: str | None
    group: str | None
    attempt: int
    robot: int | None
    failure_reason: str | None
    doubt_reason: str | None
    alarm: str | None
    resolution: Resolution | None
    reason: str | None
    result: Any
    possible_repeat: bool = False
    model_versions: Sequence[str] = ()


@dataclass(frozen=True)
class EventPage:
    events: list[Event]
    next: str


@dataclass(frozen=True)
class Pick:
    sequence: int
    cursor: str
    task_id: str
    robot: int | None
    attempt: int
    resolved_by_operator: bool
    saved_at: datetime
    # A recovery has saved the pick again, and this cursor can have passed it before.
    possible_repeat: bool = False
    model_versions: Sequence[str] = ()


@dataclass(frozen=True)
class PickPage:
    picks: list[Pick]
    next: str


@dataclass(frozen=True)
class DayCounts:
    day: date
    submitted: int
    picked: int
    failed: int
    cancelled: int
    approximate: bool = False


@dataclass(frozen=True)
class UnreportedRobot:
    id: int
    reason: str
    sdk_version: str | None


@dataclass(frozen=True)
class Hold:
    """After a restore, a forced recovery or a reinstatement, the site assigns no task."""
    generation: int
    robots: list[UnreportedRobot]


@dataclass(frozen=True)
class Quantiles:
    p50_ms: float
    p90_ms: float
    p99_ms: float
    max_ms: float


@dataclass(frozen=True)
class Timings:
    duration_ms: int
    chunks: int
    fallback_ms: int
    max_missed_chunks: int
    parts: Mapping[str, Quantiles | None]  # By the names of docs/guides/timings.md.


@dataclass(frozen=True)
class AttemptTrace(Attempt):
    started_at: datetime | None
    owners: Sequence[int]
    omitted_owners: int
    # Both are None unless the robot has reported them.
    steps: Mapping[str, int | None] | None
    timings: Timings | None
    taken_over: bool = False


@dataclass(frozen=True)
class TaskTrace:
    id: str
    state: TaskState
    submitted_at: datetime
    recording_pattern: str
    attempts: Sequence[AttemptTrace]


@dataclass(frozen=True)
class Stage:
    percent: int  # Of the site's robots.
    hold: bool = False  # It waits for approve_rollout.


@dataclass(frozen=True)
class Rollout:
    id: int
    state: Literal["running", "complete", "rolling_back", "rolled_back"]
    old_version: str
    new_version: str
    stage: int  # An index in `stages`.
    stages: Sequence[Stage]
    waits_for: Literal["brains", "obstacle", "duration", "attempts", "other_site",
                       "approval"] | None
    wait_detail: str | None
    stop_reason: str | None
    batch_slowdown_percent: float | None


@dataclass(frozen=True)
class Estimate:
    """A value and its 95% confidence interval."""
    value: float
    low: float
    high: float


@dataclass(frozen=True)
class VersionCounts:
    version: str | None
    picked: int
    failed: int
    success_rate: Estimate | None
    cycle_s: Estimate | None


@dataclass(frozen=True)
class VersionStatus(VersionCounts):
    declared: bool
    brains: int
    robots: int


@dataclass(frozen=True)
class ModelStatus:
    pool: str
    versions: Sequence[VersionStatus]
    rollout: Rollout | None
    changing_brains: int
    mixed_attempts: int


@dataclass(frozen=True)
class Comparison:
    baseline: VersionCounts
    candidate: VersionCounts
    success_change: Estimate | None
    cycle_ratio: Estimate | None
    success_verdict: Verdict
    cycle_verdict: Verdict


# The records that other records contain, by their names in annotations.
_NESTED_TYPES: dict[str, type] = {nested_type.__name__: nested_type for nested_type in (
    Attempt, AttemptTrace, Estimate, Rollout, Stage, Timings, VersionCounts, VersionStatus)}


def parse_record(record_type: type[_Record], values: Mapping[str, Any]) -> _Record:
    """Ignores the fields that a newer server adds."""
    arguments = {}
    for field in fields(cast(Any, record_type)):
        name, annotation = field.name, str(field.type)
        value = values.get(name, getattr(record_type, name, None))
        if annotation.startswith("datetime") and value is not None:
            value = datetime.fromisoformat(value.replace("Z", "+00:00"))
        elif sequence := re.fullmatch(r"Sequence\[(\w+)]", annotation):
            item_type = _NESTED_TYPES.get(sequence[1])
            value = tuple(parse_record(item_type, item) if item_type else item
                          for item in value or ())
        elif (nested_type := _NESTED_TYPES.get(annotation.removesuffix(" | None"))) and value:
            value = parse_record(nested_type, value)
        elif annotation == "Mapping[str, Quantiles | None]":
            value = {part: item and parse_record(Quantiles, item) for part, item in value.items()}
        elif annotation == "date":
            value = date.fromisoformat(values[name])
        arguments[name] = value
    return record_type(**arguments)
