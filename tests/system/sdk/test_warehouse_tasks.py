"""Labels, groups, retries, outcome details and the event feed, with a real robot runtime."""

import json
from datetime import datetime, timezone
from typing import Any

import pytest

from arm_driver import run_until, run_until_saved, start_runtime
from fleetbrain.client import Client, NewTask
from fleetbrain.robot import PickOutcome, PickState
from local_cluster import LocalCluster
from toy_arm import ToyArm


def end_next_attempt(arm: ToyArm, outcome: PickOutcome, **details: Any) -> str:
    """Returns the task's id."""
    task = run_until(arm, lambda output: output.pick_state == PickState.PERMITTED).task
    saved_count = arm.runtime.get_status().counters.saved_outcome_count
    with pytest.raises(ValueError, match="reason has 65 bytes"):
        arm.runtime.report_outcome(outcome, reason="x" * 65)
    assert task is not None and arm.runtime.report_outcome(outcome, **details)
    run_until_saved(arm, saved_count + 1)
    return task.id


def test_order_from_submission_to_events(cluster: LocalCluster) -> None:
    cluster.edit_config("max_attempts = 3", "max_attempts = 1")
    cluster.run_command("config", "reload")
    with pytest.raises(ValueError, match=r"labels\[0\]"):
        start_runtime(cluster, labels=["zone a"])
    urls = [cluster.get_api_url(brain_id) for brain_id in range(3)]
    with Client(urls, cluster.token, "north") as client:
        due_at = datetime(2027, 1, 9, tzinfo=timezone.utc)
        result = client.submit_task("cold", labels=["zone=cold"], group="o/1", due_at=due_at)
        assert result.unassignable_reason == "labels_unmatched"
        assert "zone=cold" in cluster.run_command("status").stdout
        client.submit_tasks(NewTask(task_id, labels=["zone=a"], group="o/1") for task_id in "abc")
        assert client.set_priority("c", 1).priority == 1
        cluster.run_command("task", "set-priority", "north", "a", -1)

        with start_runtime(cluster, labels=["zone=a", "tool=claw"]) as runtime:
            arm = ToyArm(runtime)
            assert end_next_attempt(arm, PickOutcome.UNKNOWN) == "c"
            assert end_next_attempt(arm, PickOutcome.UNKNOWN) == "b"
            assert end_next_attempt(arm, PickOutcome.FAILED, reason="bin_empty") == "a"
            assert client.retry_task(client.get_task("a")).retries == 1
            end_next_attempt(arm, PickOutcome.FAILED)
            cluster.run_command("task", "retry", "north", "a", "--attempt", 2)
            end_next_attempt(arm, PickOutcome.PICKED, reason="short_pick", result={"quantity": 2})

        cluster.stop_brain(cluster.find_leader())
        assert client.resolve_tasks([(client.get_task("c"), "picked")])[0].state == "picked"
        doubts = cluster.run_json_command("task", "list", "north", "--state", "in_doubt")
        cluster.run_command("task", "resolve-file", "north", "-", "--resolution", "failed",
                            input_text=json.dumps(doubts))
        assert client.get_group("o/1").open == 1
        assert cluster.run_json_command("group", "cancel", "north", "o/1")["open"] == 0
        assert client.cancel_group("o/1").tasks["picked"] == 2
        assert [task.due_at for task in client.list_tasks("cancelled", group="o/1")] == [due_at]

        # A busy host can add attempts that the arm returns.
        assert [(attempt.reason, attempt.result) for attempt in client.get_task("a").attempts
                if attempt.failure_reason in (None, "grasp_failed")] == [
            ("bin_empty", None), (None, None), ("short_pick", {"quantity": 2})]
        events = client.read_events().events
        assert [event.sequence for event in events] == list(range(1, len(events) + 1))
        assert [f"{event.type} {event.task_id}" for event in events
                if event.type != "attempt_failed"] == [
            "in_doubt c", "in_doubt b", "failed a", "retried a", "failed a", "retried a",
            "picked a", "picked c", "failed b", "cancelled cold"]
        assert sum(day.picked for day in client.get_counts(time_zone="Asia/Kolkata")) == 2
    for command in (["events", "north"], ["task", "show", "north", "a"]):
        assert 'short_pick  {"quantity":2}' in cluster.run_command(*command).stdout
    assert cluster.run_json_command("counts", "north", "--time-zone", "America/Chicago")
    assert cluster.run_json_command("robot", "show", "north", 0)["labels"] == [
        "tool=claw", "zone=a"]
