"""The dashboard in Chromium. It is skipped without the packages of scripts/ci_packages.txt."""

import re
import shutil
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from browser import start_browser
from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until

CSS = "css selector"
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
IS_IN_VIEWPORT = """
const box = document.querySelector(arguments[0]).getBoundingClientRect();
return box.top >= 0 && box.bottom <= innerHeight && box.right <= innerWidth;
"""


@pytest.fixture
def browser() -> Iterator[Any]:
    pytest.importorskip("selenium")
    if shutil.which("chromedriver") is None:
        pytest.skip("chromedriver is not installed")
    with start_browser() as driver:
        yield driver


def wait_for_text(browser: Any, selector: str, text: str) -> None:
    wait_until(lambda: text in browser.find_element(CSS, selector).text)


def click_link(browser: Any, selector: str, text: str) -> None:
    panel = browser.find_element(CSS, selector)
    wait_until(lambda: panel.find_elements("link text", text))[0].click()


def test_needs_a_valid_token(browser: Any, cluster: LocalCluster) -> None:
    browser.get(cluster.get_api_url())
    browser.find_element(CSS, "#token").send_keys("wröng\n")
    wait_for_text(browser, "#error", "unknown or revoked")
    assert not browser.find_element(CSS, "main").is_displayed()

    browser.find_element(CSS, "#token").send_keys(f" {cluster.token}\n")
    wait_for_text(browser, "#access-points", "No arm is enrolled")
    assert not browser.find_element(CSS, "#error").is_displayed()
    browser.find_element(CSS, "#robot-number").send_keys("7\n")
    wait_for_text(browser, "#robot", "robot=7 is not enrolled")

    browser.find_element(CSS, "#sign-out").click()
    browser.refresh()
    assert browser.find_element(CSS, "#sign-in").is_displayed()


def test_follows_a_fleet_through_failures(browser: Any, cluster: LocalCluster) -> None:
    markup = "fleetsim-<img src=x>"
    with FleetRun(cluster, "north", robot_count=12, duration_s=120, tasks_per_robot_hour=1):
        owner = wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/robots/11")
                           .parse_json().get("owner"))["brain"]
        viewed_brain, other_brain = sorted({0, 1, 2} - {owner})
        browser.get(f"{cluster.get_api_url(viewed_brain)}/#token={cluster.token}")
        wait_for_text(browser, "#summary", "12 / 12")
        wait_for_text(browser, "#ledger", "3 of 3 replicas ready")
        wait_for_text(browser, "#latency", "p99")
        wait_for_text(browser, "#brains", "3 serving")
        assert cluster.token not in browser.current_url
        click_link(browser, "#access-points", "ap0")
        click_link(browser, "#robots", "Next page")
        click_link(browser, "#robots", "11")
        wait_for_text(browser, "#robot", f"booted brain {owner} 1")
        assert browser.get_log("browser") == []

        cluster.stop_brain(owner)
        wait_for_text(browser, "#robot", "moved to its standby")
        wait_for_text(browser, "#ledger", "unreachable")
        cluster.send_request("POST", "/v1/sites/north/tasks", {"id": markup})
        wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/tasks?state=started")
                   .parse_json().get("tasks"))

    wait_for_text(browser, "#doubts", markup)
    wait_for_text(browser, "#robot", "powered off or has lost its link")
    assert browser.find_elements(CSS, "img") == []
    urls = browser.execute_script("return performance.getEntries().map((entry) => entry.name)")
    assert all(url.startswith(cluster.get_api_url(viewed_brain)) for url in urls if "://" in url)

    cluster.stop_brain(other_brain)
    wait_for_text(browser, "#error", "No leader")
    wait_for_text(browser, "#ledger", "no leader")
    cluster.stop_brain(viewed_brain)
    wait_for_text(browser, "#error", "This brain does not answer")


def test_names_a_congested_access_point_without_scrolling(browser: Any,
                                                          cluster: LocalCluster) -> None:
    browser.set_window_size(1280, 720)
    with FleetRun(cluster, "north", robot_count=36, duration_s=120, tasks_per_robot_hour=2000,
                  observation_bytes=8000, min_observation_bytes=2000, scenario_suffix=CONGESTION):
        browser.get(f"{cluster.get_api_url()}/#token={cluster.token}")
        wait_until(lambda: re.search(r"ap10 congested.* [\d.]+ of 10.0 Hz.* [\d,]+ of 8,000 bytes",
                                     browser.find_element(CSS, "#notices").text))
        assert browser.execute_script(IS_IN_VIEWPORT, "#notices")
        panel = browser.find_element(CSS, "#access-points")
        assert panel.get_property("scrollWidth") == panel.get_property("clientWidth")


def test_finds_quarantined_and_suspended_arms(browser: Any, cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=8, duration_s=120, tasks_per_robot_hour=2000,
                  scenario_suffix=FAULTY_ARMS):
        browser.get(f"{cluster.get_api_url()}/#token={cluster.token}")
        for name, pattern in [
                ("Quarantined", r"Quarantined until [\d:]{8} .* makes the policy fail: \w"),
                ("Suspended", r"failed grasps in a row. It may try a task at [\d:]{8}")]:
            click_link(browser, "#summary", name)
            wait_until(lambda: re.search(pattern, browser.find_element(CSS, "#robots").text))
            assert browser.find_elements(CSS, "#robots .cloud") == []


def test_says_what_a_restored_site_waits_for(browser: Any,
                                             create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.run_command("ledger", "restore", "north",
                        SOURCE_DIRECTORY / "tests/system/fixtures/format_2/north.backup",
                        "--id", 0, "--data-directory", cluster.get_data_directory(0))
    cluster.start_brains()
    browser.get(f"{cluster.get_api_url()}/#token={cluster.token}")
    wait_for_text(browser, "#notices", "ledger resume")


def test_names_a_policy_that_is_too_slow(browser: Any,
                                         create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.edit_config('# idle = "hold"', 'idle = "hold"')
    cluster.edit_config("batch_base_ms = 8", "batch_base_ms = 450")
    cluster.bootstrap_brains()
    cluster.start_brains()
    browser.get(f"{cluster.get_api_url()}/#token={cluster.token}")
    wait_for_text(browser, "#brains", "1 policy too slow")
    wait_for_text(browser, "#brains", "The policy needs horizon_ms = ")
    wait_until(lambda: "too slow, and needs horizon_ms = " in cluster.run_command("status").stdout)
