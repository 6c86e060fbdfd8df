"""Walks one idle site through the documented cases that need an operator or a chosen outcome.

It records what the API and the SDK returned. contract_checks.py holds the expected values.
"""

import itertools
import random
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from api_client import Api, wait_until
from cluster import Cluster
from contract_checks import MAX_QUEUED_TASKS, MAX_RETURNS, PROBE_SITE
from probe_robot import ProbeRobot

PATH = f"/v1/sites/{PROBE_SITE}/"
# Longer than a horizon, a load report's period and the leader's timeout without a majority.
SETTLE_DURATION_S = 3
HORIZON_S = 0.8


def swap_directories(first: Path, second: Path) -> None:
    temporary_path = first.rename(second.with_suffix(".swap"))
    second.rename(first)
    temporary_path.rename(second)


class ContractProbe:
    def __init__(self, cluster: Cluster) -> None:
        self.record: dict[str, Any] = {}
        self._cluster = cluster
        self._backup_path = cluster.directory / "probe.backup"

    def run_steps(self) -> None:
        self._probe_roles()
        self._probe_batches()
        self._submit_tasks(*({"id": name, "priority": priority} for name, priority in
                             (("c", 0), ("b", 5), ("a", 5), ("d", -1), ("e", 0))))
        self._robot = ProbeRobot(self._cluster.enroll_robot(PROBE_SITE, 0))
        try:
            self._probe_attempts()
            self._probe_doubt()
            self._probe_counts()
            self._probe_second_copy()
            self._probe_scene_change()
            self._probe_corrupt_disks()
            self._probe_quorum_loss()
            self._probe_restore()
            self._probe_paused_majority()
            self._probe_recovering_replica()
            self._probe_late_reports()
            self._probe_returned_task()
            self._probe_restored_replica()
            self._probe_rolled_back_majority()
            self._probe_revocation()
            self._probe_lost_member()
        finally:
            self._robot.runtime.close()
        self._probe_full_queue()
        self.record["P1.blocked_ticks"] = self._robot.blocked_tick_count
        self.record["P2.backward_ticks"] = [
            (earlier, later) for earlier, later in itertools.pairwise(self._robot.chunk_ticks)
            if later[0] < earlier[0] or later[1] < earlier[1]]

    def _send(self, method: str, path: str, body: Any = None, api: Api | None = None) -> Any:
        """Returns (status, content), after retrying while the outcome is unknown."""
        sender, brain = api or self._cluster.api, min(self._cluster.processes)
        return wait_until(lambda: reply if (reply := sender.send_request(
            brain, method, PATH + path, body))[0] not in (0, 503) else None, f"{method} {path}")

    def _submit_tasks(self, *tasks: dict[str, Any]) -> list[bool]:
        """Returns for each task whether it got 429."""
        results = self._send("POST", "tasks", {"tasks": tasks})[1]["results"]
        return [result["status"] == 429 for result in results]

    def _read_task(self, task_id: str, *keys: str) -> list[Any]:
        return list(map(self._send("GET", f"tasks/{task_id}")[1].get, keys))

    def _read_feed(self, key: str, after: str = "0") -> list[Any]:
        return [pick[key] for pick in self._send("GET", f"picks?after={after}")[1]["picks"]]

    def _count_chunk_ticks(self) -> int:
        """Runs the robot for SETTLE_DURATION_S."""
        return sum(output.sequence > 0
                   for output in self._robot.run_for_duration(SETTLE_DURATION_S))

    def _probe_roles(self) -> None:
        cluster = self._cluster
        apis = [replace(cluster.api, token=token) for token in (
            "fbt_wrong", *(cluster.run_command("token", "create", role, "--role", role)
                           for role in ("read", "submit")), cluster.api.token)]
        cluster.run_command("config", "reload")
        requests = (("GET", "counts", None), ("POST", "tasks/none/cancel", None),
                    ("POST", "tasks/none/resolve", {"resolution": "failed", "attempt": 1}))
        self.record["api.roles"] = [[self._send(*request, api)[0] for request in requests]
                                    for api in apis]
        cluster.run_command("token", "revoke", "read")
        cluster.run_command("config", "reload")
        self.record["api.revoked_token"] = self._send(*requests[0], apis[1])[0]

    def _probe_batches(self) -> None:
        malformed = {"tasks": [{"id": "valid"}, {"id": "invalid", "priority": 1001}]}
        self.record["api.malformed_batch"] = [self._send("POST", "tasks", malformed)[0],
                                              self._send("GET", "tasks/valid")[0]]
        # Robot 1 never boots. Its queue has the highest priority, and must delay no other task.
        task_ids = [f"pinned-{index}" for index in range(MAX_QUEUED_TASKS // 10 + 1)]
        refusals = self._submit_tasks(*({"id": task_id, "robot": 1, "priority": 1000}
                                        for task_id in task_ids))
        self.record["P5.pinned_queue_limit"] = [refusals.count(False),
                                                self._send("GET", f"tasks/{task_ids[-1]}")[0]]
        page = self._send("GET", "tasks?limit=7")[1]
        listed = page["tasks"]
        while page["next"] is not None:
            page = self._send("GET", f"tasks?limit=7&after={page['next']}")[1]
            listed += page["tasks"]
        self.record["api.task_list"] = [task["id"] for task in listed]

    def _probe_attempts(self) -> None:
        for _ in range(5):
            self._robot.run_attempt(is_picked=True)
        self.record["api.priority_order"] = self._read_feed("task_id")
        self._submit_tasks({"id": "failing"})
        for _ in range(3):
            self._robot.run_attempt(is_picked=False)
        self.record["api.max_attempts"] = self._read_task("failing", "state", "failed_attempts")

    def _probe_doubt(self) -> None:
        self._submit_tasks({"id": "doubt"})
        self._robot.use_permit()
        self.record["api.cancel_started"] = self._send("POST", "tasks/doubt/cancel")[0]
        self._robot.runtime.close()
        self._robot.boot_with_blank_disk()
        self._submit_tasks({"id": "next"})
        self.record["P3.doubt_not_resumed"] = [self._robot.run_attempt(is_picked=True),
                                               *self._read_task("doubt", "state", "doubt_reason")]
        self.record["P3.resolve"] = [
            self._send("POST", "tasks/doubt/resolve",
                       {"resolution": resolution, "attempt": attempt})[0]
            for resolution, attempt in (("queued", 1), ("picked", 2), ("picked", 1), ("picked", 1))]
        self.record["P3.resolved_once"] = self._read_feed("resolved_by_operator")

    def _probe_counts(self) -> None:
        self._submit_tasks({"id": "cancelled", "robot": 2}, {"id": "a", "priority": 5})
        for _ in range(2):
            self._send("POST", "tasks/cancelled/cancel")
        days = self._send("GET", "counts")[1]["days"]
        states = self._send("GET", "status")[1]["tasks"]
        self.record["api.counts"] = [sum(day[key] for day in days)
                                     for key in ("submitted", "picked", "failed", "cancelled")]
        self.record["api.state_counts"] = sorted([state, count] for state, count in states.items()
                                                 if count)
        self.record["ledger.second_bootstrap"] = self._send("POST", "ledger/bootstrap")[0]

    def _probe_scene_change(self) -> None:
        old_sequence = self._robot.run_until(lambda output: output.sequence, "a chunk").sequence
        self._robot.runtime.notify_scene_change()
        self.record["P7.old_scene_ticks"] = sum(
            0 < output.sequence <= old_sequence
            for output in self._robot.run_for_duration(HORIZON_S))

    def _probe_second_copy(self) -> None:
        with self._robot.runtime as first_copy:
            self._robot.boot_with_blank_disk()
            self._robot.run_until(lambda _: first_copy.get_status().state.name == "FENCED",
                                  "the first copy to be fenced")
        self._robot.run_new_chunk()

    def _probe_corrupt_disks(self) -> None:
        """Damages every file of one replica after another, each in a different way."""
        cluster = self._cluster
        damages: list[Callable[[int], bytes]] = [bytes, random.Random(0).randbytes, lambda _: b""]
        for brain, make_content in zip(cluster.get_site(PROBE_SITE)["replicas"], damages):
            cluster.stop_brain(brain)
            for path in filter(Path.is_file, cluster.get_data_directory(brain).rglob("*")):
                path.write_bytes(make_content(path.stat().st_size))
            cluster.start_brains(brain)
        self.record["P3.feed_after_corruption"] = self._read_feed("task_id")

    def _probe_quorum_loss(self) -> None:
        cluster = self._cluster
        self._robot.runtime.set_accepting_tasks(False)
        cluster.run_command("ledger", "backup", PROBE_SITE, self._backup_path)
        cluster.run_command("ledger", "backup", "verify", self._backup_path)
        self._highest_attempt: int = max(self._read_feed("attempt"))
        # A forced recovery keeps only what the survivor holds, and the leader holds everything.
        survivor = cluster.find_leader(PROBE_SITE)
        self._move_robot(survivor)
        for brain in set(cluster.get_site(PROBE_SITE)["replicas"]) - {survivor}:
            cluster.stop_brain(brain)
        self.record["P3.statuses_without_majority"] = [
            cluster.api.send_request(survivor, "POST", PATH + "tasks", {"id": "x", "robot": 2})[0],
            *(cluster.api.send_request(survivor, "GET", path)[0] for path in (
                PATH + "tasks/a", PATH + "picks", "/healthz", "/metrics", PATH + "ledger"))]
        self._robot.run_new_chunk()
        cluster.run_command("ledger", "force-recover", PROBE_SITE, "--accept-data-loss")
        self.record["ledger.forced_recovery"] = self._observe_generation("forced")

    def _move_robot(self, owner: int) -> None:
        """Drains every other brain until `owner` has the robot."""
        def send_action(action: str) -> None:
            for brain in self._cluster.processes.keys() - {owner}:
                self._cluster.api.send_request(brain, "POST", f"/v1/brain/{action}")

        send_action("drain")
        self._robot.run_until(lambda _: self._robot.runtime.get_status().owner_id == owner,
                              f"a handover to brain={owner}")
        send_action("resume")

    def _get_store_directory(self, brain: int) -> Path:
        site_id = self._cluster.get_site(PROBE_SITE)["id"]
        return self._cluster.get_data_directory(brain) / f"site-{site_id}"

    def _restore_backup(self, stopped_brains: list[int]) -> None:
        """Replaces the stores of `stopped_brains`, and starts every brain."""
        cluster = self._cluster
        for brain in stopped_brains:
            shutil.rmtree(self._get_store_directory(brain))
            cluster.run_command("ledger", "restore", PROBE_SITE, self._backup_path,
                                *cluster.get_brain_options(brain))
        cluster.start_brains(*range(len(cluster.api.addresses)))

    def _probe_restore(self) -> None:
        lost_cursor = self._read_feed("cursor")[-1]
        self._cluster.kill_brains()
        self._robot.run_for_duration(HORIZON_S)
        self.record["P1.expired_ticks"] = self._count_chunk_ticks()
        self._restore_backup(self._cluster.get_site(PROBE_SITE)["replicas"])
        self.record["ledger.restore"] = self._observe_generation("restored")
        self.record["ledger.cursor_after_restore"] = [
            lost_cursor in self._read_feed("cursor"), self._read_feed("task_id", lost_cursor)]

    def _observe_generation(self, task_id: str) -> list[Any]:
        """Resumes the site and picks a new task. Returns whether its attempt is the highest so far,
        the feed, an old task, and the new task's state before the resume."""
        self._submit_tasks({"id": task_id})
        self._robot.runtime.set_accepting_tasks(True)
        self._robot.run_until(
            lambda _: self._send("GET", "status")[1].get("unreported_robots") == 0,
            "the robot's report")
        self._robot.run_for_duration(2)
        [held_state] = self._read_task(task_id, "state")
        self._cluster.run_command("ledger", "resume", PROBE_SITE)
        self._robot.run_attempt(is_picked=True)
        previous_attempt = self._highest_attempt
        self._highest_attempt = self._read_task(task_id, "attempt")[0]
        return [self._highest_attempt > previous_attempt, self._read_feed("task_id"),
                self._read_task("pinned-0", "state", "doubt_reason"), held_state]

    @contextmanager
    def _pause_followers(self) -> Iterator[None]:
        """At the start of the block, the robot's owner leads and has noticed no loss."""
        cluster = self._cluster
        leader = cluster.find_leader(PROBE_SITE)
        self._move_robot(leader)
        with cluster.pause_brains(set(cluster.get_site(PROBE_SITE)["replicas"]) - {leader}):
            yield

    def _probe_paused_majority(self) -> None:
        """Each request begins without a majority, and must succeed once that is back."""
        robot = self._robot
        self._submit_tasks({"id": "paused-1"})
        robot.run_until(lambda output: output.pick_state.name == "ASSIGNED", "an assignment")
        with self._pause_followers():
            robot.runtime.request_permit()
            self.record["P3.permitted_ticks_without_majority"] = sum(
                output.pick_state.name in ("PERMITTED", "GRASPING")
                for output in robot.run_for_duration(SETTLE_DURATION_S))
        robot.use_permit()
        saved_count = robot.get_saved_count()
        with self._pause_followers():
            robot.runtime.set_accepting_tasks(False)
            robot.report_outcome(is_picked=True)
            robot.run_for_duration(SETTLE_DURATION_S)
            self.record["P3.outcomes_without_majority"] = robot.get_saved_count() - saved_count
        robot.run_until(lambda _: robot.get_saved_count() > saved_count, "the saved outcome")
        self._submit_tasks({"id": "paused-2"})
        with self._pause_followers():
            robot.runtime.set_accepting_tasks(True)
            self.record["P3.assigned_ticks_without_majority"] = sum(
                output.task is not None for output in robot.run_for_duration(SETTLE_DURATION_S))
        robot.run_attempt(is_picked=True)

    def _probe_recovering_replica(self) -> None:
        """Two of three replicas run, but one has restarted and cannot recover."""
        cluster = self._cluster
        leader = cluster.find_leader(PROBE_SITE)
        restarted, stopped = set(cluster.get_site(PROBE_SITE)["replicas"]) - {leader}
        cluster.stop_brain(stopped)
        cluster.stop_brain(restarted)
        cluster.spawn_brain(restarted)
        wait_until(lambda: cluster.api.send_request(restarted, "GET", "/healthz")[0] == 200,
                   f"/healthz of brain={restarted}")
        self.record["P3.statuses_during_recovery"] = [
            cluster.api.send_request(leader, "POST", PATH + "tasks", {"id": "y", "robot": 2})[0],
            cluster.api.send_request(restarted, "GET", "/readyz")[0]]
        cluster.start_brains(stopped, restarted)

    def _probe_late_reports(self) -> None:
        """A robot returns with the record of a pick that is in doubt, or was resolved as failed."""
        robot, cluster = self._robot, self._cluster
        for task_id in ("late", "contradicted"):
            self._submit_tasks({"id": task_id})
            robot.use_permit()
            cluster.kill_brains()
            robot.report_outcome(is_picked=True)
            robot.runtime.close()
            journal_path = robot.journal_path
            cluster.start_brains(*range(len(cluster.api.addresses)))
            robot.boot_with_blank_disk()
            robot.run_new_chunk()
            state, attempt = self._read_task(task_id, "state", "attempt")
            if task_id == "contradicted":
                self._send("POST", f"tasks/{task_id}/resolve",
                           {"resolution": "failed", "attempt": attempt})
            robot.runtime.close()
            robot.boot_with_journal(journal_path)
            robot.run_until(lambda _: robot.get_saved_count(), "the journal's saved outcome")
            self.record[f"P3.{task_id}_report"] = [state, self._read_feed("task_id").count(task_id),
                                                   *self._read_task(task_id, "state", "alarm")]

    def _probe_returned_task(self) -> None:
        """The arm gives one task back whenever it gets it, and picks a task of lower priority."""
        robot = self._robot
        self._submit_tasks({"id": "returned", "priority": 9}, {"id": "passing"})
        task_ids = []
        for _ in range(MAX_RETURNS + 1):
            task = robot.run_until(lambda output: output.pick_state.name == "ASSIGNED",
                                   "an assignment").task
            assert task is not None
            task_ids.append(task.id)
            if task.id == "passing":
                robot.run_attempt(is_picked=True)
            else:
                robot.save_outcome(is_picked=False)
        self.record["P8.returned_task"] = [task_ids.index("passing"),
                                           *self._read_task("returned", "state", "failure_reason")]

    def _probe_restored_replica(self) -> None:
        """One replica of the working site restores an old backup."""
        cursors = self._read_feed("cursor")
        brain = self._cluster.find_leader(PROBE_SITE)
        self._cluster.stop_brain(brain)
        self._restore_backup([brain])
        self.record["ledger.picks_lost_to_restored_replica"] = sorted(
            set(cursors) ^ set(self._read_feed("cursor")))

    def _probe_rolled_back_majority(self) -> None:
        """Every replica restarts from a disk on which a picked task is still queued."""
        robot, cluster = self._robot, self._cluster
        stores = list(map(self._get_store_directory, cluster.get_site(PROBE_SITE)["replicas"]))

        def restart_brains(change_store: Callable[[Path, Path], object]) -> None:
            cluster.kill_brains()
            for index, store in enumerate(stores):
                change_store(store, cluster.directory / f"store-copy-{index}")
            cluster.start_brains(*range(len(cluster.api.addresses)))

        robot.runtime.set_accepting_tasks(False)
        robot.run_for_duration(SETTLE_DURATION_S)
        self._submit_tasks({"id": "rolled-back"})
        restart_brains(shutil.copytree)
        robot.runtime.set_accepting_tasks(True)
        robot.run_attempt(is_picked=True)
        restart_brains(swap_directories)
        self.record["P3.assigned_ticks_after_rollback"] = sum(
            output.task is not None for output in robot.run_for_duration(2 * SETTLE_DURATION_S))
        restart_brains(swap_directories)

    def _probe_lost_member(self) -> None:
        """All brains are killed, and the leader never returns."""
        cluster = self._cluster
        self._submit_tasks({"id": "kept", "robot": 2})
        generation = self._send("GET", "ledger")[1]["generation"]
        lost_brain = cluster.find_leader(PROBE_SITE)
        brains = cluster.processes.keys() - {lost_brain}
        cluster.kill_brains()
        for brain in brains:
            cluster.spawn_brain(brain)
        for brain in brains:
            wait_until(lambda: self._list_roles(brain).count("recovering") == 2,
                       f"brain={brain} to reach both replicas")
        status = cluster.api.send_request(min(brains), "GET", PATH + "tasks/kept")[0]
        cluster.run_command("ledger", "declare-lost", PROBE_SITE, lost_brain,
                            "--disks-not-rolled-back")
        ledger = self._send("GET", "ledger")[1]
        self.record["ledger.declare_lost"] = [status, *self._read_task("kept", "state"),
                                              ledger["generation"] - generation,
                                              lost_brain in ledger["members"]]

    def _list_roles(self, brain: int) -> list[str]:
        status, ledger = self._cluster.api.send_request(brain, "GET", PATH + "ledger")
        return [replica["role"] for replica in ledger["replicas"]] if status == 200 else []

    def _probe_revocation(self) -> None:
        self._send("POST", "robots/0/disable")
        self._robot.run_until(lambda output: not output.sequence, "the fallback")
        self._robot.run_for_duration(SETTLE_DURATION_S)
        self._robot.runtime.close()
        self._robot.boot_with_blank_disk()
        self.record["api.revoked_robot"] = self._count_chunk_ticks()
        self._cluster.enroll_robot(PROBE_SITE, 0)
        self.record["api.revoked_key_after_enrollment"] = self._count_chunk_ticks()
        self._robot.runtime.close()
        self._robot.boot_with_blank_disk()
        self._robot.run_new_chunk()

    def _probe_full_queue(self) -> None:
        queued_count = self._send("GET", "status")[1]["tasks"]["queued"]
        refusals = self._submit_tasks(*({"id": f"full-{index}"}
                                        for index in range(MAX_QUEUED_TASKS + 1)))
        self.record["P5.queue_limit"] = [queued_count + refusals.count(False),
                                         self._send("POST", "tasks", {"id": "refused"})[0],
                                         self._send("GET", "tasks/refused")[0]]
