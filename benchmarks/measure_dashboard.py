#!/usr/bin/python3
"""Prints the size and the main-thread load of a running cluster's dashboard in Chromium.

It needs the packages of scripts/ci_packages.txt.
"""

import argparse
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/system"))
from browser import start_browser  # noqa: E402
from local_cluster import wait_until  # noqa: E402

OBSERVE_LONG_TASKS = """
window.longTasks = [];
new PerformanceObserver((list) => longTasks.push(...list.getEntries().map((task) => task.duration)))
    .observe({type: "longtask"});
"""


def read_metrics(browser: Any) -> dict[str, float]:
    metrics = browser.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    return {metric["name"]: metric["value"] for metric in metrics}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the API URL of any brain")
    parser.add_argument("token_file", type=Path)
    parser.add_argument("--seconds", type=float, default=20, help="measured time (default 20)")
    arguments = parser.parse_args()
    with start_browser() as browser:
        token = arguments.token_file.read_text().strip()
        browser.get(f"{arguments.url.rstrip('/')}/#token={token}")
        browser.implicitly_wait(60)
        browser.find_element("css selector", "#fleet h2 a").click()
        wait_until(lambda: "serving" in browser.find_element("id", "brains").text)
        browser.execute_script(OBSERVE_LONG_TASKS)
        browser.execute_cdp_cmd("Performance.enable", {})
        start = read_metrics(browser)
        time.sleep(arguments.seconds)
        end = read_metrics(browser)
        busy_share = ((end["TaskDuration"] - start["TaskDuration"])
                      / (end["Timestamp"] - start["Timestamp"]))
        element_count = browser.execute_script("return document.querySelectorAll('*').length")
        print(f"{element_count} elements, {busy_share:.1%} of the main thread, tasks over 50 ms: "
              f"{browser.execute_script('return longTasks')}")


if __name__ == "__main__":
    main()
