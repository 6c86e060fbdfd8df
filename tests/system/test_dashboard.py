"""The dashboard in Chromium. It is skipped without the packages of scripts/ci_packages.txt."""

import os
import re
import signal
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from browser import CSS, open_site, read_json, read_text, wait_for_pattern, wait_for_text
from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until

MARKUP = "<img src=x>"
CONGESTION = """robots_per_access_point = 3

[[faults]]
at_s = 0
kind = "wifi_degrade"
site = "north"
access_point = 10
duration_s = 110
access_point_mbit_s = 0.5
"""
FAULTY_ARMS = """
[[faults]]
at_s = 0
kind = "gripper_failure"
site = "north"
count = 2
duration_s = 110

[[faults]]
at_s = 1
kind = "bad_input"
site = "north"
count = 1
duration_s = 110
effect = "crash"
"""
ACTIVATE_LINK = """
const link = [...document.querySelectorAll(`${arguments[0]} a`)]
  .find((candidate) => candidate.checkVisibility() && candidate.text.includes(arguments[1]));
link?.click();
return link !== undefined;
"""
GET_MIN_LINK_SIZE = """
return Math.min(...[...document.links].filter((link) => link.checkVisibility())
  .flatMap((link) => [link.offsetWidth, link.offsetHeight]));
"""
IS_IN_VIEWPORT = """
const box = document.querySelector(arguments[0]).getBoundingClientRect();
return box.top >= 0 && box.bottom <= innerHeight && box.right <= innerWidth;
"""


def activate_link(browser: Any, selector: str, text: str) -> None:
    """Uses no pointer, because a refresh can move the link between locating and clicking it."""
    wait_until(lambda: browser.execute_script(ACTIVATE_LINK, selector, text))


def submit_tasks(cluster: LocalCluster, task_ids: Iterable[str], site: str = "north") -> None:
    body = {"tasks": [{"id": task_id, "payload": {"bin": MARKUP}} for task_id in task_ids]}
    wait_until(lambda: cluster.send_request("POST", f"/v1/sites/{site}/tasks", body).status == 200)


def signal_process_tree(process_id: int, signal_number: int) -> None:
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in path.read_text().split():
            signal_process_tree(int(child_id), signal_number)
    os.kill(process_id, signal_number)


def create_doubts(cluster: LocalCluster, run: FleetRun) -> Any:
    """Pauses the arms during a grasp. Returns the tasks in doubt, which can be none."""
    signal_process_tree(run.process.pid, signal.SIGCONT)
    submit_tasks(cluster, (f"fleetsim-{MARKUP}{uuid.uuid4().hex[:8]}" for _ in range(20)))
    wait_until(lambda: read_json(cluster, "status")["tasks"]["started"])
    signal_process_tree(run.process.pid, signal.SIGSTOP)
    wait_until(lambda: read_json(cluster, "status")["tasks"]["started"] == 0)
    return read_json(cluster, "tasks?state=in_doubt")["tasks"]


def create_alarms(cluster: LocalCluster, run: FleetRun) -> Any:
    """Resolves doubts both ways, so that late reports contradict some. Returns the alarm count."""
    for task in create_doubts(cluster, run):
        cluster.send_request("POST", "/v1/sites/north/resolutions", {"resolutions": [
            {"id": task["id"], "attempt": task["attempt"],
             "resolution": "picked" if task["assigned_robot"] % 2 else "failed"}]})
    signal_process_tree(run.process.pid, signal.SIGCONT)
    wait_until(lambda: read_json(cluster, "status")["robots"]["offline"] == 0)
    return read_json(cluster, "status")["alarms"]


def create_read_token(cluster: LocalCluster) -> str:
    token = cluster.run_command("token", "create", "viewer", "--role", "read").stdout.strip()
    cluster.run_command("config", "reload")
    return token


def test_needs_a_valid_token(browser: Any, cluster: LocalCluster) -> None:
    browser.get(cluster.get_api_url())
    browser.find_element(CSS, "#token").send_keys("wröng\n")
    wait_for_text(browser, "#error", "unknown or revoked")
    assert not browser.find_element(CSS, "main").is_displayed()

    browser.find_element(CSS, "#token").send_keys(f" {cluster.token}\n")
    wait_for_text(browser, "#fleet", "north ok")
    activate_link(browser, "#fleet", "north")
    wait_for_text(browser, "#access-points", "No arm is enrolled")
    wait_until(lambda: not browser.find_element(CSS, "#error").is_displayed())
    browser.find_element(CSS, "#robot-number").send_keys("7\n")
    wait_for_text(browser, "#details", "robot=7 is not enrolled")

    browser.get(cluster.get_api_url())
    browser.find_element(CSS, "#sign-out").click()
    browser.refresh()
    assert browser.find_element(CSS, "#sign-in").is_displayed()


def test_follows_a_fleet_through_failures(browser: Any, cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=12, duration_s=600, tasks_per_robot_hour=500):
        owner = wait_until(lambda: read_json(cluster, "robots/11")["owner"])["brain"]
        viewed_brain, other_brain = sorted({0, 1, 2} - {owner})
        open_site(browser, cluster, viewed_brain)
        wait_for_text(browser, "#summary", "12 / 12")
        wait_for_text(browser, "#ledger", "3 of 3 replicas ready")
        wait_for_text(browser, "#latency", "p99")
        wait_for_text(browser, "#brains", "3 serving")
        wait_for_text(browser, "#brains", "Working arms get")
        wait_until(lambda: re.search(r"Picks today [1-9]", read_text(browser, "#summary")))
        wait_until(lambda: re.search(r"now [1-9][\d,]* an hour", read_text(browser, "#picks")))
        wait_until(lambda: re.search(r"queued \d", read_text(browser, "#queue")))
        assert cluster.token not in browser.current_url
        activate_link(browser, "#access-points", "ap0")
        wait_for_text(browser, "#robot-filters", "ap0")
        activate_link(browser, "#robots", "Next page")
        activate_link(browser, "#robots td:first-child", "11")
        wait_for_text(browser, "#details", f"booted brain {owner}, epoch 1")
        assert browser.get_log("browser") == []

        cluster.stop_brain(owner)
        wait_for_text(browser, "#details", "moved to its standby")
        wait_for_text(browser, "#ledger", "unreachable")

    wait_for_text(browser, "#details", "powered off or has lost its link")
    urls = browser.execute_script("return performance.getEntries().map((entry) => entry.name)")
    assert all(url.startswith(cluster.get_api_url(viewed_brain)) for url in urls if "://" in url)
    cluster.stop_brain(other_brain)
    wait_for_text(browser, "#notices", "No leader")
    wait_for_text(browser, "#ledger", "no leader")
    cluster.stop_brain(viewed_brain)
    wait_for_text(browser, "#error", "This brain does not answer")


def test_keeps_a_dead_brain_and_an_outage_after_a_leader_change(
        browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=5)
    cluster.bootstrap_brains()
    cluster.start_brains()
    replica_ids = {replica["brain"] for replica in read_json(cluster, "ledger")["replicas"]}
    viewed_brain, dead_brain = set(range(5)) - replica_ids
    browser.get(f"{cluster.get_api_url(viewed_brain)}/#token={cluster.token}")
    with FleetRun(cluster, "north", robot_count=4, duration_s=600, tasks_per_robot_hour=1):
        wait_for_text(browser, "#fleet", "north ok 4 of 4 arms")
        cluster.stop_brain(dead_brain)
        wait_for_text(browser, "#fleet", f"Brain {dead_brain}: lost (1 of 5)")
        wait_for_text(browser, "#sites .bad", "problem")
    wait_for_text(browser, "#fleet", "4 arms offline. No arm reports through access point ap0")
    activate_link(browser, "#fleet", "4 arms offline")
    activate_link(browser, "#robots td:first-child", "2")
    wait_for_text(browser, "#details table", "powered off")
    expected_texts = [read_text(browser, f"#details {tag}") for tag in ("dl", "table")]
    assert re.search(r"Offline since [\d:]{8}.* Access point ap0", expected_texts[0])

    submit_tasks(cluster, ["barrier"])  # It commits every earlier entry of the log.
    leader = cluster.find_leader()
    cluster.stop_brain(leader)
    lost_ids = ", ".join(map(str, sorted([leader, dead_brain])))
    wait_for_text(browser, "#notices", f"Brains {lost_ids}: lost (2 of 5)")
    wait_for_text(browser, "#notices", "The ledger has 2 of 3 replicas ready")
    wait_for_text(browser, "#brains", f"{dead_brain} lost -")
    wait_for_text(browser, "#access-points", "ap0")
    wait_for_text(browser, "#fallback", "arms local or offline 100% ticks of online arms unknown")
    browser.refresh()
    for text in expected_texts:
        wait_for_text(browser, "#details", text)


def test_admin_settles_a_doubt_and_opens_its_alarm(browser: Any, cluster: LocalCluster) -> None:
    open_site(browser, cluster, token=create_read_token(cluster))
    with FleetRun(cluster, "north", robot_count=8, duration_s=600, tasks_per_robot_hour=0) as run:
        run.wait_for_phase("measuring")
        task = wait_until(lambda: create_doubts(cluster, run), timeout_s=200)[0]
        wait_for_text(browser, "#tasks", f'{task["id"]} {{"bin":"{MARKUP}"}}')
        browser.find_element(CSS, "#robot-number").send_keys(f"{task['assigned_robot']}\n")
        wait_for_text(browser, "#details", f"in doubt: {task['id']}")
        activate_link(browser, "#details", task["id"])
        wait_for_text(browser, "dialog", "Sign in with an admin token")
        assert not browser.find_element(CSS, "#task-form").is_displayed()

        browser.get(f"{browser.current_url}&token={cluster.token}")
        wait_for_text(browser, "dialog", "What did you find?")
        browser.find_element(CSS, "[value=failed]").send_keys(" ")
        browser.find_element(CSS, "#task-reason").send_keys("not in the tote\n")
        wait_for_text(browser, "#details", "settled as failed")
        assert browser.find_elements(CSS, "img") == []
        entry = read_json(cluster, "audit")["entries"][-1]
        assert (entry["target"], entry["reason"]) == (task["id"], "not in the tote")
        browser.find_element(CSS, "#close-details").click()
        activate_link(browser, "#notices", "failed today")
        wait_for_text(browser, "#task-filters [aria-current]", "failed")
        wait_for_text(browser, "#tasks", task["id"])

        wait_until(lambda: create_alarms(cluster, run), timeout_s=200)
    activate_link(browser, "#notices", "with an alarm")
    wait_for_text(browser, "#tasks", "alarm: ")
    activate_link(browser, "#tasks", MARKUP)
    wait_for_text(browser, "#details", "alarm: ")


def test_retries_a_failed_task(browser: Any, cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=4, duration_s=600, tasks_per_robot_hour=0,
                  failure_fraction=1) as run:
        run.wait_for_phase("measuring")
        submit_tasks(cluster, ["fleetsim-a"])
        wait_until(lambda: read_json(cluster, "tasks/fleetsim-a")["retryable"], timeout_s=200)
    open_site(browser, cluster)
    activate_link(browser, "#summary", "Failed")
    activate_link(browser, "#tasks", "fleetsim-a")
    wait_for_text(browser, "#task-form", "Reason")
    browser.find_element(CSS, "#task-reason").send_keys("bin refilled\n")
    wait_until(lambda: read_json(cluster, "tasks/fleetsim-a")["retries"] == 1)


def test_offers_another_brain_when_its_own_hangs(browser: Any, cluster: LocalCluster) -> None:
    open_site(browser, cluster, token=create_read_token(cluster))
    wait_for_text(browser, "#brains", "3 serving")
    cluster.processes[0].send_signal(signal.SIGSTOP)
    wait_for_text(browser, "#error", "This brain does not answer")
    assert "Not updated since" in read_text(browser, "#summary")
    assert "north unknown" in read_text(browser, "#sites")
    assert "brain 0" not in read_text(browser, "#error")
    activate_link(browser, "#error", "brain 2")
    wait_until(lambda: browser.current_url == f"{cluster.get_api_url(2)}/#site=north")
    wait_for_text(browser, "#notices", "Brain 0: lost")


def test_works_over_https(browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    browser.get(f"https://{cluster.host}:{cluster.start_tls_brain()}/#token={cluster.token}")
    wait_for_text(browser, "#fleet", "north ok")
    activate_link(browser, "#fleet", "north")
    wait_for_text(browser, "#brains", "1 serving")


def test_keeps_the_focus_on_its_row(browser: Any, cluster: LocalCluster) -> None:
    submit_tasks(cluster, ["b"])
    open_site(browser, cluster)
    activate_link(browser, "#summary", "Tasks queued")
    link = wait_until(lambda: browser.find_elements(CSS, "#tasks td a"))[0]
    browser.execute_script("arguments[0].focus()", link)
    submit_tasks(cluster, "acdefghijkl")
    wait_for_text(browser, "#tasks", "Showing 10; the list continues")
    assert browser.switch_to.active_element.text == "b"


def test_fits_a_phone(browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    site, task_id = "w" * 60, "t" * 128
    cluster = create_cluster(brain_count=1, sites=[site])
    cluster.bootstrap_brains()
    cluster.start_brains()
    submit_tasks(cluster, [task_id, "1"], site)
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True})
    browser.get(f"{cluster.get_api_url()}/#token={cluster.token}")
    for selector, text in [("#fleet", site), ("#summary", "Tasks queued"), ("#tasks", task_id)]:
        wait_for_text(browser, selector, text)
        assert browser.execute_script("return document.documentElement.scrollWidth") == 360
        assert browser.execute_script(GET_MIN_LINK_SIZE) >= 44
        activate_link(browser, selector, text)
    wait_for_text(browser, "#details", "State queued")
    assert browser.execute_script(IS_IN_VIEWPORT, "dialog")
    browser.find_element(CSS, "#close-details").click()
    wait_until(lambda: not read_text(browser, "dialog"))
    browser.find_element(CSS, "#task-id").send_keys("1\n")
    wait_for_text(browser, "dialog", "Task 1 Close State queued")


def test_names_a_congested_access_point_without_scrolling(browser: Any,
                                                          cluster: LocalCluster) -> None:
    browser.set_window_size(1280, 720)
    with FleetRun(cluster, "north", robot_count=36, duration_s=120, tasks_per_robot_hour=2000,
                  observation_bytes=8000, min_observation_bytes=2000, scenario_suffix=CONGESTION):
        open_site(browser, cluster)
        wait_until(lambda: re.search(r"ap10 congested.* [\d.]+ of 10.0 Hz.* [\d,]+ of 8,000 bytes",
                                     browser.find_element(CSS, "#notices").text))
        assert browser.execute_script(IS_IN_VIEWPORT, "#notices")
        panel = browser.find_element(CSS, "#access-points .table")
        assert panel.get_property("scrollWidth") == panel.get_property("clientWidth")


def test_finds_quarantined_and_suspended_arms(browser: Any, cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=8, duration_s=120, tasks_per_robot_hour=2000,
                  scenario_suffix=FAULTY_ARMS) as run:
        run.wait_for_phase("measuring")
        open_site(browser, cluster)
        for name, pattern in [
                ("Quarantined", r"Quarantined until [\d:]{8} .* makes the policy fail: \w"),
                ("Suspended", r"failed grasps in a row. It may try a task at [\d:]{8}")]:
            activate_link(browser, "#summary", name)
            wait_for_pattern(browser, "#robots", pattern)
            assert browser.find_elements(CSS, "#robots .cloud") == []


def test_says_what_a_restored_site_waits_for(browser: Any,
                                             create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.run_command("ledger", "restore", "north",
                        SOURCE_DIRECTORY / "tests/system/fixtures/format_2/north.backup",
                        "--id", 0, "--data-directory", cluster.get_data_directory(0))
    cluster.start_brains()
    open_site(browser, cluster)
    wait_for_text(browser, "#notices", "ledger resume")


def test_names_a_policy_that_is_too_slow(browser: Any,
                                         create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.edit_config('# idle = "hold"', 'idle = "hold"')
    cluster.edit_config("batch_base_ms = 8", "batch_base_ms = 450")
    cluster.bootstrap_brains()
    cluster.start_brains()
    open_site(browser, cluster)
    wait_for_text(browser, "#brains", "1 policy too slow")
    wait_for_text(browser, "#brains", "The policy needs horizon_ms = ")
    wait_until(lambda: "too slow, and needs horizon_ms = " in cluster.run_command("status").stdout)


def test_shows_a_rollout_and_why_it_has_stopped(browser: Any, cluster: LocalCluster) -> None:
    cluster.edit_config('kind = "simulated"',
                        'kind = "simulated"\nversion = "v1"\nversions.v2 = {}')
    cluster.run_command("config", "reload")
    open_site(browser, cluster)
    wait_for_text(browser, "#brains", "0 v1")
    cluster.run_command("model", "rollout", "v2", "--stages", "30,100")
    wait_for_text(browser, "#brains", "Pool default: the rollout from v1 to v2 is running")
    cluster.run_command("model", "rollback")
    wait_for_text(browser, "#brains", "is rolled back. Reason: an operator has rolled it back")
