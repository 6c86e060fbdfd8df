"""The dashboard in Chromium. It is skipped without the packages of scripts/ci_packages.txt."""

import shutil
from collections.abc import Iterator
from typing import Any

import pytest

from browser import start_browser
from fleet_run import FleetRun
from local_cluster import LocalCluster, wait_until

CSS = "css selector"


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
