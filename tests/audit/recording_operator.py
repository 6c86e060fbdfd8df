"""Takes arms over, rolls model versions out and purges tasks over HTTP, and records every call.

Written from docs/guides/stuck_arms.md, docs/guides/rollouts.md and docs/operations/retention.md.
Each procedure repeats until it is stopped, and tolerates a site that is still being upgraded.
"""

import itertools
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event
from typing import Any

from api_client import Api, Call, CallRecorder, wait_until

# No arm has this task's label, so it stays open, and no purge may take it.
OPEN_TASK = {"id": "open", "labels": ["absent"]}
PURGED_SITE = "depot"
VERSION_COUNT = 40
MODEL_PATH = "pools/default/model"
MIN_QUEUED_TASKS = 20
PURGE_SIZE = 10


def make_task(task_id: str, variant: int = 0) -> dict[str, Any]:
    return {"id": task_id, "priority": -1, "payload": {"variant": variant}}


class SiteOperator(CallRecorder):
    def __init__(self, api: Api, site: str, seed: int, stop: Event) -> None:
        super().__init__(api, site)
        self._generator = random.Random(f"{seed}/{site}")
        self._stop = stop
        self._task_ids: list[str] = []
        self._cursor = "0"
        self._consumed_ids: set[str] = set()
        self._session_numbers = itertools.count(1)

    def run_tasks(self) -> None:
        """Keeps the queue filled, and consumes the feed before it purges."""
        self.repeat_request("submit", OPEN_TASK["id"], "POST", "tasks", OPEN_TASK)
        while not self._stop.wait(0.2):
            for _ in range(MIN_QUEUED_TASKS - self._count_tasks("queued")):
                self._task_ids.append(f"order-{len(self._task_ids)}")
                self._submit_task(self._task_ids[-1])
            self._consume_feed()
            if self.site == PURGED_SITE:
                self._purge_tasks()

    def read_final_state(self) -> None:
        """Waits until the arms have no task left. A submission also shows a purged task's state."""
        wait_until(lambda: self._count_tasks("queued", "assigned", "started") <= 1, "no open task")
        for task_id in [OPEN_TASK["id"], *self._task_ids]:
            self.repeat_request("read", task_id, "GET", f"tasks/{task_id}")
            if task_id != OPEN_TASK["id"]:
                self._submit_task(task_id)
        while self._consume_feed():
            continue
        self.repeat_request("counts", None, "GET", "counts")

    def _count_tasks(self, *states: str) -> int:
        counts = self.api.read_resource(f"/v1/sites/{self.site}/status")["tasks"]
        return sum(counts[state] for state in states)

    def _submit_task(self, task_id: str, variant: int = 0) -> None:
        self.repeat_request("submit", task_id, "POST", "tasks", make_task(task_id, variant))

    def _consume_feed(self) -> int:
        call = self.repeat_request("feed", self._cursor, "GET", f"picks?after={self._cursor}")
        if call.status != 200:
            return 0
        self._cursor = call.response["next"]
        self._consumed_ids.update(pick["task_id"] for pick in call.response["picks"])
        return len(call.response["picks"])

    def _purge_tasks(self) -> None:
        page = self.send_request("expired", None, "GET", "expired-tasks")
        if page.status != 200:
            return
        page.response["tasks"] = [
            task for task in page.response["tasks"]
            if task["state"] != "picked" or task["id"] in self._consumed_ids][:PURGE_SIZE]
        if not (task_ids := [task["id"] for task in page.response["tasks"]]):
            return
        self.repeat_request("purge", None, "POST", "expired-tasks/purge",
                            {"ids": [*task_ids, OPEN_TASK["id"]]})
        for task_id in task_ids:
            self.send_request("read", task_id, "GET", f"tasks/{task_id}")
            self._submit_task(task_id, self._generator.randrange(2))

    def run_takeovers(self) -> None:
        robots = [robot["id"] for robot in
                  self.api.read_resource(f"/v1/sites/{self.site}/robots?limit=1000")["robots"]]
        while not self._stop.wait(0.5):
            robot = self._generator.choice(robots)
            session = first_session = self._make_session()
            if self._post_session("takeover", robot, session).status != 200:
                continue
            self._steer_robot(robot, session)
            self._post_session("second_takeover", robot, self._make_session())
            if self._generator.random() < 0.5:
                session = self._make_session()
                self._post_session("forced_takeover", robot, session, force=True)
                self._post_session("displaced_step", robot, first_session, "/step")
            # The arm must not return to its policy while its operator is silent.
            self._stop.wait(self._generator.uniform(0, 2))
            self._steer_robot(robot, session)
            self._post_session("release", robot, session, "/end")
            self._post_session("ended_takeover", robot, first_session)

    def _make_session(self) -> str:
        return f"{next(self._session_numbers):016}"

    def _post_session(self, kind: str, robot: int, session: str, suffix: str = "",
                      **fields: Any) -> Call:
        return self.repeat_request(kind, robot, "POST", f"robots/{robot}/takeover{suffix}",
                                   {"session": session, **fields})

    def _steer_robot(self, robot: int, session: str) -> None:
        command: dict[str, Any] = {}
        for _ in range(8):
            call = self._post_session("step", robot, session, "/step", **command)
            if observation := call.status == 200 and call.response["observation"]:
                observation.pop("tensors")
                command = {"sequence": observation["sequence"],
                           "positions": {"waist": self._generator.uniform(-1, 1)},
                           "outputs": {"operator": int(session)}}


def run_rollouts(operators: list[SiteOperator], stop: Event) -> None:
    """Rolls out v2, v3 and so on, and rolls each third version back after its first seconds."""
    def read_rollouts() -> list[dict[str, Any]]:
        calls = [operator.repeat_request("model", None, "GET", MODEL_PATH)
                 for operator in operators]
        return [call.response["rollout"] for call in calls if call.status == 200]

    def post_to_sites(action: str, body: dict[str, Any]) -> None:
        for operator in operators:
            while operator.repeat_request(action, None, "POST", f"{MODEL_PATH}/{action}",
                                          body).status != 200 and not stop.wait(1):
                continue

    for number in range(2, VERSION_COUNT + 1):
        version = {"version": f"v{number}"}
        # The policy shares its cores with everything else, so its speed decides nothing.
        post_to_sites("rollout", version | {
            "id": number, "stages": [{"percent": 50}, {"percent": 100}], "stage_duration_s": 1,
            "min_attempts": 2, "max_slowdown_percent": 1000})
        if number % 3 == 0 and not stop.wait(5):
            post_to_sites("rollback", version)
        while not stop.wait(0.5) and any(rollout["state"] in ("running", "rolling_back")
                                         for rollout in read_rollouts()):
            continue
        if stop.is_set():
            return


@contextmanager
def record_operations(api: Api, sites: list[str], output_directory: Path,
                      seed: int) -> Iterator[list[SiteOperator]]:
    """Operates during the block. Then it makes the final read, for which the arms must run."""
    stop = Event()
    operators = [SiteOperator(api, site, seed, stop) for site in sites]
    try:
        with ThreadPoolExecutor(2 * len(sites) + 1) as pool:
            workers = [pool.submit(run_rollouts, operators, stop),
                       *(pool.submit(procedure) for operator in operators
                         for procedure in (operator.run_tasks, operator.run_takeovers))]
            try:
                yield operators
            finally:
                stop.set()
            for worker in workers:
                worker.result()
            list(pool.map(SiteOperator.read_final_state, operators))
    finally:
        for operator in operators:
            operator.write_calls(output_directory / f"operator-{operator.site}.jsonl")
