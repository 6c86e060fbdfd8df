"""What the documents say that each step of contract_probe.py returns."""

from collections.abc import Iterator
from typing import Any

from history import Finding

PROBE_SITE = "probe"
MAX_QUEUED_TASKS = 1000
MAX_RETURNS = 5

PRIORITY_ORDER = ["b", "a", "c", "e", "d"]
BACKUP_FEED = [*PRIORITY_ORDER, "next", "doubt"]
RESTORED_TASK = ["queued", None]

EXPECTED_RECORD: dict[str, Any] = {
    # docs/guarantees.md
    "P1.blocked_ticks": 0,
    "P1.expired_ticks": 0,
    "P2.backward_ticks": [],
    "P7.old_scene_ticks": 0,
    "P3.assigned_ticks_without_majority": 0,
    "P3.permitted_ticks_without_majority": 0,
    "P3.outcomes_without_majority": 0,
    "P3.assigned_ticks_after_rollback": 0,
    # The index of the other task's assignment; then the returned task's state and reason.
    "P8.returned_task": [1, "failed", "given_back"],
    # Submit, and /readyz of the restarted replica.
    "P3.statuses_during_recovery": [503, 503],
    # The state before the report; then the task's feed entries, state and alarm.
    "P3.late_report": ["in_doubt", 1, "picked", None],
    "P3.contradicted_report": ["in_doubt", 1, "picked", "picked_after_close"],
    "P3.doubt_not_resumed": ["next", "in_doubt", "robot_restarted"],
    "P3.feed_after_corruption": BACKUP_FEED,
    # Submit, read, feed, /healthz, /metrics, ledger status.
    "P3.statuses_without_majority": [503, 503, 503, 200, 200, 200],
    # docs/reference/api.md. For no role, read, submit and admin: a read, a cancel and a resolve of
    # no task.
    "api.roles": [[401, 401, 401], [200, 403, 403], [200, 404, 403], [200, 404, 404]],
    "api.revoked_token": 401,
    "api.revoked_robot": 0,
    "api.revoked_key_after_enrollment": 0,
    # Submitted, picked, failed and cancelled.
    "api.counts": [MAX_QUEUED_TASKS // 10 + len(BACKUP_FEED) + 2, len(BACKUP_FEED), 1, 1],
    "api.state_counts": [["cancelled", 1], ["failed", 1], ["picked", len(BACKUP_FEED)],
                         ["queued", MAX_QUEUED_TASKS // 10]],
    "api.malformed_batch": [400, 404],
    "api.task_list": sorted(f"pinned-{index}" for index in range(MAX_QUEUED_TASKS // 10)),
    "api.priority_order": PRIORITY_ORDER,
    "api.max_attempts": ["failed", 3],
    "api.cancel_started": 409,
    # A requeue under a valid permit, another attempt, the resolution and its repetition.
    "P3.resolve": [429, 409, 200, 200],
    "P3.resolved_once": [task_id == "doubt" for task_id in BACKUP_FEED],
    "P5.pinned_queue_limit": [MAX_QUEUED_TASKS // 10, 404],
    "P5.queue_limit": [MAX_QUEUED_TASKS, 429, 404],
    # docs/operations/ledger_operations.md and docs/operations/operations.md
    "ledger.second_bootstrap": 409,
    "ledger.forced_recovery": [True, [*BACKUP_FEED, "forced"], RESTORED_TASK, "queued"],
    "ledger.restore": [True, [*BACKUP_FEED, "forced", "restored"], RESTORED_TASK, "queued"],
    "ledger.cursor_after_restore": [False, ["restored"]],
    "ledger.picks_lost_to_restored_replica": [],
    # A read before it; then a task's state, the rise of the generation, and the membership.
    "ledger.declare_lost": [503, "queued", 0, False],
    "ledger.unexpected_members": [],
    "brain.exit_statuses": [0, 0, 0],
}


def check_contract(record: dict[str, Any]) -> Iterator[Finding]:
    for check, expected in EXPECTED_RECORD.items():
        if check not in record or record[check] != expected:
            yield Finding(check, f"expected {expected}, got {record.get(check)}")
