"""The warehouse system and the operator of one site in the fleet mode."""

import itertools
import random
import time
from collections.abc import Callable
from functools import partial
from threading import Event
from typing import Any

from api_client import REQUEST_TIMEOUT_S, Api, wait_until
from fleet_plan import VERSION_COUNT, Plan, get_version_name
from recording_client import RecordingClient

QUEUED_TASKS_PER_ROBOT = 0.5
BAD_TASK_COUNT = 2
# The operator leaves a restored site on hold for this long, so that an assignment would show.
HOLD_DURATION_S = 3
ROLLOUT = {"stages": [30, 60, 100], "stage_duration_s": 2, "min_attempts": 1,
           "max_slowdown_percent": 1000}


class FleetClient(RecordingClient):
    def __init__(self, api: Api, site: str, plan: Plan) -> None:
        super().__init__(api, site)
        self._plan = plan
        self._groups = [group for group in plan.arms if group.site == site and not group.effects]
        self._accepted_tasks: list[dict[str, Any]] = []

    def list_workers(self, seed: int, write_duration_s: float,
                     stop: Event) -> list[Callable[[], None]]:
        """Cancellations and competing contents have no defined result across a restore."""
        generator = random.Random(f"{seed} {self.site}")
        self._write_deadline = time.monotonic() + write_duration_s
        workers = [partial(self._fill_queue, generator, stop)]
        if self.site != self._plan.restored_site:
            workers += self._list_workloads(seed, write_duration_s, stop)
        if not self._plan.is_mixed:
            workers += [partial(self._follow_events, stop), partial(self._watch_site, stop),
                        *(partial(self._roll_out_versions, pool, generator, stop)
                          for pool in {group.pool for group in self._groups})]
        return workers

    def wait_for_drain(self) -> None:
        def is_drained() -> bool:
            status = self._read_status()
            return bool(status) and not status["hold"] and not any(
                status["tasks"][state] for state in ("queued", "assigned", "started"))

        # The writers end within a request's timeout of their deadline.
        time.sleep(max(0, self._write_deadline + REQUEST_TIMEOUT_S - time.monotonic()))
        wait_until(is_drained, f"the open tasks of site={self.site}")

    def _read_status(self) -> Any:
        call = self._send_request("status", None, "GET", "status")
        if call.status != 200:
            return None
        call.response = {key: call.response.get(key) for key in ("generation", "hold", "tasks")}
        return call.response

    def _fill_queue(self, generator: random.Random, stop: Event) -> None:
        limit = QUEUED_TASKS_PER_ROBOT * self._groups[-1].robots.stop
        indices = itertools.count()
        while not stop.wait(0.5) and time.monotonic() < self._write_deadline:
            status = self._read_status()
            for _ in range(int(limit - status["tasks"]["queued"]) + 2 if status else 0):
                task = self._draw_task(next(indices), generator)
                if self._send_request("submit", task["id"], "POST", "tasks", task).status in (
                        200, 201):
                    self._accepted_tasks.append(task)

    def _draw_task(self, index: int, generator: random.Random) -> dict[str, Any]:
        task: dict[str, Any] = {"id": f"fleet-{index}", "payload": {"index": index}}
        group = generator.choice([group for group in self._groups if not group.has_broken_gripper])
        if index < BAD_TASK_COUNT and not self._plan.is_mixed:
            task = {"id": f"bad-{index}", "payload": {"effect": "refuse"}}
        elif generator.random() < 0.1:
            task["robot"] = generator.choice(group.robots)
        elif labels := generator.sample(group.labels, generator.randint(0, len(group.labels))):
            task["labels"] = labels
        return task

    def _watch_site(self, stop: Event) -> None:
        """Records the quarantined robots, and follows the recovery checklist after a restore."""
        while not stop.wait(0.2):
            self._send_request("quarantined", None, "GET", "robots?mode=quarantined")
            status = self._read_status()
            if not status or not status["hold"] or status["hold"]["robots"]:
                continue
            stop.wait(HOLD_DURATION_S)
            tasks = self._accepted_tasks.copy()
            for start in range(0, len(tasks), 1000):
                wait_until(lambda: self._send_request(
                    "resubmit", None, "POST", "tasks", {"tasks": tasks[start:start + 1000]}
                ).status == 200, "the repeated submissions")
            self._send_request("resume", None, "POST", "ledger/resume",
                               {"generation": status["generation"]})

    def _roll_out_versions(self, pool: str, generator: random.Random, stop: Event) -> None:
        """Starts each rollout after the previous one, and rolls a quarter of them back."""
        path = f"pools/{pool}/model"
        stop.wait(self._plan.isolation_s)
        while not stop.wait(0.3):
            call = self._send_request("model", None, "GET", path)
            if call.status != 200:
                continue
            del call.response["versions"]
            rollout = call.response["rollout"]
            number = int(rollout["new"]["version"].removeprefix("v")) if rollout else 0
            if not rollout or rollout["state"] in ("complete", "rolled_back"):
                if number + 1 < VERSION_COUNT:
                    self._send_request("rollout", None, "POST", f"{path}/rollout",
                                       ROLLOUT | {"version": get_version_name(number + 1)})
            elif rollout["state"] == "canary" and number % 4 == 3 and generator.random() < 0.2:
                self._send_request("rollback", None, "POST", f"{path}/rollback",
                                   {"version": rollout["new"]["version"]})
