"""The dashboard says which arms are slow and why, and whether the pool has the right size."""

import re
from collections.abc import Callable
from typing import Any

from browser import CSS, open_site, read_json, read_text, wait_for_pattern, wait_for_text
from fleet_run import FleetRun
from local_cluster import LocalCluster, wait_until

SLOW_ACCESS_POINT = """robots_per_access_point = 2

[[faults]]
at_s = 0
kind = "wifi_degrade"
site = "north"
access_point = 3
duration_s = 500
base_delay_ms = 90
"""


def test_explains_a_slow_arm_and_traces_a_task(browser: Any, cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=8, duration_s=600, tasks_per_robot_hour=500,
                  scenario_suffix=SLOW_ACCESS_POINT):
        open_site(browser, cluster)
        wait_for_pattern(browser, "#slowest-robots tbody",
                         r"^([67] \d+ ms the link, .*? ap3 \d ){2}")
        browser.find_element(CSS, "#robot-number").send_keys("7\n")
        wait_for_pattern(browser, "#robot-timings", r"It was slow because of the link: \d{3} ms")
        browser.find_element(CSS, "#close-details").click()

        wait_for_pattern(browser, "#busy-time", r"busy [1-9]\d?%")
        wait_for_pattern(browser, "#brains", r"Busy .* serving \d+% [1-9]\d?%")
        wait_for_pattern(browser, "#demand", r"demand [1-9]\d* capacity [1-9]")
        wait_for_pattern(browser, "#pool-size", r"Too large: .* 3 brains had \d+% load. 2 brains")

        task_id = wait_until(lambda: read_json(cluster, "picks")["picks"])[0]["task_id"]
        trace = read_json(cluster, f"tasks/{task_id}/trace")
        [attempt] = trace["attempts"]
        browser.find_element(CSS, "#task-id").send_keys(f"{task_id}\n")
        wait_for_text(browser, "#task-trace", f"Ended after {attempt['steps']['ended_ms']:,} ms")
        assert f"model {attempt['timings']['parts']['model']['p50_ms']:g} " in read_text(
            browser, "#task-trace")
        wait_for_text(browser, "#task-trace", f"{trace['recording_pattern']} on robot")
        assert browser.get_log("browser") == []


def test_counts_a_removed_brain_as_the_largest(browser: Any, cluster: LocalCluster) -> None:
    open_site(browser, cluster)
    # Three brains of 100 Hz and three of 700 Hz. The three small ones cannot serve the demand.
    peak = {"start": "2027-01-01T00:00:00Z", "demand_hz": 600, "capacity_hz": 2400, "brains": 6,
            "max_brain_capacity_hz": 700}
    detail = browser.execute_script(
        "return import('/dashboard/timing_model.js')"
        ".then((model) => model.judgePool([arguments[0]]).detail)", peak)
    assert "5 brains stay" in detail


def test_says_that_an_overloaded_pool_is_too_small(
        browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=2)
    cluster.edit_config("per_robot_ms = 2", "per_robot_ms = 25")
    cluster.bootstrap_brains()
    cluster.start_brains()
    with FleetRun(cluster, "north", robot_count=16, duration_s=600, tasks_per_robot_hour=3000):
        open_site(browser, cluster)
        wait_for_pattern(browser, "#pool-size", r"Too small: .* 2 brains had \d{3}% load")
        assert int(re.findall(r"(\d+) brains stay", read_text(browser, "#pool-size"))[0]) >= 3
        wait_for_pattern(browser, "#busy-time", r"busy ([89]\d|100)%")
        browser.find_element(CSS, "#robot-number").send_keys("0\n")
        wait_for_pattern(browser, "#robot-timings", "the model|the brain's queue")


def test_is_red_and_names_the_link_if_a_slow_link_causes_fallback(
        browser: Any, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.edit_config("horizon_ms = 800", "horizon_ms = 560")
    cluster.bootstrap_brains()
    cluster.start_brains()
    with FleetRun(cluster, "north", robot_count=6, duration_s=600, horizon_ms=560,
                  wifi_delay_ms=230):
        open_site(browser, cluster)
        wait_for_pattern(browser, "#notices .bad[data-key=fallback]",
                         r"fallback for \d+% of their ticks. Arm \d waits \d{3} ms for the link")
        assert read_text(browser, "#sites .bad")
        browser.find_element(CSS, "#robot-number").send_keys("0\n")
        wait_for_text(browser, "#details", "the path to its brain delivers chunks too late")
        assert "its brain cannot" not in read_text(browser, "#details")
