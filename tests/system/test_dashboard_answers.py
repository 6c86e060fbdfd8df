"""What the dashboard tells an operator in an outage, a race or a restore must be true."""

import re
import signal
from collections.abc import Callable
from typing import Any

import pytest

from browser import CSS, open_site, read_json, read_text, wait_for_pattern, wait_for_text
from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until

TASKS = "/v1/sites/north/tasks"
IS_ON_TOP = """
const element = document.querySelector(arguments[0]);
const box = element.getBoundingClientRect();
return [box.top + 2, box.bottom - 2].every(
  (y) => document.elementFromPoint(box.left + box.width / 2, y) === element);
"""


@pytest.fixture
def restored_cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """A site on hold, with a task in doubt and arms that are off."""
    cluster = create_cluster(brain_count=1)
    cluster.run_command("ledger", "restore", "north",
                        SOURCE_DIRECTORY / "tests/system/fixtures/format_3/north.backup",
                        "--id", 0, "--data-directory", cluster.get_data_directory(0))
    cluster.start_brains()
    return cluster


def set_polling(browser: Any, is_enabled: bool) -> None:
    """A hidden page starts no request."""
    browser.execute_script(
        "Object.defineProperty(document, 'hidden', {value: arguments[0], configurable: true})",
        not is_enabled)
    wait_until(lambda: is_enabled or "Not updated since" in read_text(browser, "#details"))


def open_task(browser: Any, task_id: str) -> None:
    browser.execute_script(
        "location.hash = new URLSearchParams({site: 'north', task: arguments[0]})", task_id)


def open_doubt(browser: Any, cluster: LocalCluster) -> Any:
    task = read_json(cluster, "tasks?state=in_doubt")["tasks"][0]
    open_site(browser, cluster)
    open_task(browser, task["id"])
    wait_for_text(browser, "dialog", "What did you find?")
    browser.find_element(CSS, "[value=picked]").send_keys(" ")
    return task


def submit_form(browser: Any) -> None:
    browser.find_element(CSS, "#task-reason").send_keys("checked\n")


def test_advises_no_restart_of_the_last_replica(browser: Any, cluster: LocalCluster) -> None:
    cluster.stop_brain(2)
    cluster.processes[1].send_signal(signal.SIGSTOP)
    open_site(browser, cluster)
    wait_for_pattern(browser, "#notices",
                     r"1 of 3 replicas running.* Start or repair brains 1, 2\. "
                     r"Do not restart brain 0\.")


def test_names_the_access_point_that_arms_bypass(browser: Any, cluster: LocalCluster) -> None:
    outage = """[cellular]
        [[faults]]
        at_s = 0
        kind = "ap_outage"
        site = "north"
        access_point = 0
        duration_s = 500"""
    with FleetRun(cluster, "north", robot_count=3, duration_s=600, scenario_suffix=outage):
        open_site(browser, cluster)
        wait_for_pattern(browser, "#notices",
                         r"3 arms on a backup interface\. Check access point ap0\.")
        wait_for_text(browser, "#access-points", "3 on backup")
        browser.execute_script("location.hash = 'site=north&robot=0'")
        wait_for_text(browser, "#details", "cellular, backup, metered, no other path")
        assert browser.get_log("browser") == []


def test_keeps_a_refused_settlement(browser: Any, restored_cluster: LocalCluster) -> None:
    task = open_doubt(browser, restored_cluster)
    set_polling(browser, False)
    restored_cluster.run_command("task", "resolve", "north", task["id"], "failed")
    submit_form(browser)
    wait_for_text(browser, "#task-result", "Nothing changed")
    set_polling(browser, True)
    wait_for_text(browser, "#details", "settled as failed")
    assert "Nothing changed" in read_text(browser, "#task-result")


def test_shows_an_outcome_only_under_its_task(browser: Any, restored_cluster: LocalCluster) -> None:
    task = open_doubt(browser, restored_cluster)
    restored_cluster.processes[0].send_signal(signal.SIGSTOP)
    submit_form(browser)
    open_task(browser, "cancelled")
    wait_for_text(browser, "#details-title", "Task cancelled")
    restored_cluster.stop_brain(0)
    wait_until(browser.find_element(CSS, "#task-submit").is_enabled)
    assert read_text(browser, "#task-result") == ""
    open_task(browser, task["id"])
    wait_for_text(browser, "#task-result", "The outcome is unknown")


def test_says_that_a_stale_retry_changed_nothing(
        browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.edit_config("max_attempts = 3", "max_attempts = 1")
    cluster.bootstrap_brains()
    cluster.start_brains()
    with FleetRun(cluster, "north", robot_count=2, duration_s=600, tasks_per_robot_hour=0,
                  failure_fraction=1) as run:
        run.wait_for_phase("measuring")
        cluster.run_command("task", "submit", "north", "fleetsim-a")
        open_site(browser, cluster)
        open_task(browser, "fleetsim-a")
        wait_for_text(browser, "#task-form", "Reason")
        set_polling(browser, False)
        cluster.run_command("task", "retry", "north", "fleetsim-a")
        wait_until(lambda: read_json(cluster, "tasks/fleetsim-a")["retryable"])
    submit_form(browser)
    wait_for_text(browser, "#task-result", "Nothing changed")


def test_shows_ids_and_integers_exactly(browser: Any, restored_cluster: LocalCluster) -> None:
    task = {"id": "a  b", "payload": {"sscc": 340123450000000018}}
    wait_until(lambda: restored_cluster.send_request("POST", TASKS, task).status < 300)
    open_site(browser, restored_cluster)
    open_task(browser, "a  b")
    wait_for_text(browser, "#details", '{"sscc":340123450000000018}')
    assert browser.find_element(CSS, "#details-title").get_property("innerText") == "Task a  b"
    for task_id, expected_text in [(".", "is not a valid"), ("x" * 20_000, "header")]:
        open_task(browser, task_id)
        wait_for_pattern(browser, "#details", f"(?i){expected_text}")


def test_flags_arms_that_never_booted(browser: Any, cluster: LocalCluster) -> None:
    cluster.run_command("robot", "enroll", "north", "0-19", "--output-directory", cluster.directory)
    open_site(browser, cluster)
    wait_for_text(browser, "#notices", "20 arms enrolled, and never online")


def test_notices_silence_after_a_clock_step(browser: Any, restored_cluster: LocalCluster) -> None:
    open_site(browser, restored_cluster)
    wait_for_text(browser, "#brains", "1 serving")
    browser.execute_script("const getTime = Date.now; Date.now = () => getTime() - 3600000")
    restored_cluster.processes[0].send_signal(signal.SIGSTOP)
    wait_for_text(browser, "#error", "This brain does not answer")


def test_names_the_unreported_arms(browser: Any, restored_cluster: LocalCluster) -> None:
    open_site(browser, restored_cluster)
    wait_for_text(browser, "#notices", "Arms 0, 1, 2: no report")


def test_is_red_while_no_arm_can_work(browser: Any, cluster: LocalCluster) -> None:
    open_site(browser, cluster)
    with FleetRun(cluster, "north", robot_count=1, duration_s=600, tasks_per_robot_hour=0):
        wait_for_text(browser, "#summary", "1 / 1")
        wait_for_text(browser, "#sites", "north ok")
    wait_for_text(browser, "#notices .bad", "No arm under cloud control. Arms: 1 offline.")
    cluster.run_command("robot", "disable", "north", 0)
    wait_for_text(browser, "#sites", "north ok")
    cluster.run_command("task", "submit", "north", "a")
    wait_for_text(browser, "#notices .bad", "and 1 task queued. Arms: 1 disabled.")
    assert read_text(browser, "#sites .bad")


@pytest.mark.parametrize("uses_link", [True, False])
def test_sign_out_leaves_no_brain_signed_in(browser: Any, cluster: LocalCluster,
                                            uses_link: bool) -> None:
    open_site(browser, cluster)
    wait_for_text(browser, "#brains", "3 serving")
    if uses_link:
        cluster.processes[0].send_signal(signal.SIGSTOP)
        wait_for_text(browser, "#error", "brain 1")
        browser.execute_script("document.querySelector('#error a').click()")
        wait_until(lambda: browser.current_url.startswith(cluster.get_api_url(1)))
        cluster.processes[0].send_signal(signal.SIGCONT)
    else:
        browser.get(cluster.get_api_url(1))
    wait_for_text(browser, "#sign-in", "API token")
    browser.find_element(CSS, "#token").send_keys(f"{cluster.token}\n")
    browser.find_element(CSS, "#sign-out").click()
    if uses_link:
        browser.get(cluster.get_api_url(0))
    else:
        browser.back()
    assert browser.current_url.startswith(cluster.get_api_url(0))
    wait_for_text(browser, "#sign-in", "API token")
    assert browser.execute_script("return sessionStorage.length") == 0


def test_shows_a_refusal_that_arrives_after_the_dialog_has_closed(
        browser: Any, restored_cluster: LocalCluster) -> None:
    task = open_doubt(browser, restored_cluster)
    set_polling(browser, False)
    restored_cluster.run_command("task", "resolve", "north", task["id"], "failed")
    restored_cluster.processes[0].send_signal(signal.SIGSTOP)
    submit_form(browser)
    browser.find_element(CSS, "#close-details").click()
    wait_until(lambda: not read_text(browser, "dialog"))
    restored_cluster.processes[0].send_signal(signal.SIGCONT)
    wait_for_pattern(browser, "#refusals", f"Task {task['id']} Nothing changed: .*failed")
    browser.find_element(CSS, "#refusals button").click()
    assert read_text(browser, "#refusals") == ""


def test_saves_a_settlement_whose_dialog_closes_first(browser: Any,
                                                      restored_cluster: LocalCluster) -> None:
    task = open_doubt(browser, restored_cluster)
    restored_cluster.processes[0].send_signal(signal.SIGSTOP)
    submit_form(browser)
    browser.find_element(CSS, "#close-details").click()
    wait_until(lambda: not read_text(browser, "dialog"))
    restored_cluster.processes[0].send_signal(signal.SIGCONT)
    wait_until(lambda: read_json(restored_cluster, f"tasks/{task['id']}")["state"] == "picked")
    assert read_json(restored_cluster, "audit")["entries"][-1]["reason"] == "checked"


@pytest.mark.parametrize("is_refused", [True, False])
def test_shows_the_answer_to_a_settlement_on_a_phone(browser: Any, restored_cluster: LocalCluster,
                                                     is_refused: bool) -> None:
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 560, "deviceScaleFactor": 1, "mobile": True})
    task = open_doubt(browser, restored_cluster)
    set_polling(browser, False)
    if is_refused:
        restored_cluster.run_command("task", "resolve", "north", task["id"], "failed")
    submit_form(browser)
    wait_for_text(browser, "#task-result", "Nothing changed" if is_refused else "Saved")
    assert browser.execute_script(IS_ON_TOP, "#task-result")
    red, green = map(int, re.findall(
        r"\d+", browser.find_element(CSS, "#task-result").value_of_css_property("color"))[:2])
    assert (red > green) == is_refused


def test_says_that_a_restarted_replica_has_no_vote(browser: Any, cluster: LocalCluster) -> None:
    cluster.run_command("task", "submit", "north", "a")
    cluster.stop_brain(2)
    cluster.stop_brain(1)
    cluster.start_brain(1)
    open_site(browser, cluster)
    wait_for_pattern(browser, "#notices .bad[data-key=replicas]",
                     r"no majority: 1 of 3 replicas can vote. Brain 1: no vote .* repair brain 2")
    assert "2 of 3" not in read_text(browser, "#notices")


@pytest.mark.parametrize("has_broken_grippers", [True, False])
def test_tells_broken_grippers_from_a_bad_bin(browser: Any, cluster: LocalCluster,
                                              has_broken_grippers: bool) -> None:
    with FleetRun(cluster, "north", robot_count=2, duration_s=600, tasks_per_robot_hour=0,
                  failure_fraction=int(has_broken_grippers)) as run:
        run.wait_for_phase("measuring")
        for robot_id in range(2):
            cluster.run_command("task", "submit", "north", f"fleetsim-a{robot_id}",
                                "--payload", "null" if has_broken_grippers else '"ungraspable"')
        wait_until(lambda: read_json(cluster, "status")["tasks"]["failed"] == 2, timeout_s=200)
        for robot_id in range(0 if has_broken_grippers else 2):
            cluster.run_command("task", "submit", "north", f"fleetsim-b{robot_id}",
                                "--robot", robot_id)
        open_site(browser, cluster)
        wait_for_text(browser, "#notices",
                      "on several tasks" if has_broken_grippers else "Correct the bin")
        assert ("gripper" in read_text(browser, "#notices")) == has_broken_grippers
        assert ("bin" in read_text(browser, "#notices")) != has_broken_grippers
