"""Headless Chromium, for the dashboard's tests and its screenshot."""

import os
import re
import shutil
from typing import Any

from local_cluster import LocalCluster, wait_until

CSS = "css selector"
READ_TEXT = """
const element = document.querySelector(arguments[0]);
return element?.checkVisibility() ? element.innerText : "";
"""


def start_browser(width: int = 1440, height: int = 1000) -> Any:
    """Returns a Selenium driver, which is a context manager."""
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options: Any = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", f"window-size={width},{height}"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:  # Chromium refuses to start as root with its sandbox.
        options.add_argument("--no-sandbox")
    options.accept_insecure_certs = True  # `fleetbrain init` makes a self-signed certificate.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    service = Service(shutil.which("chromedriver") or "chromedriver")
    return webdriver.Chrome(service=service, options=options)


def read_text(browser: Any, selector: str) -> str:
    """Reads the visible text in one step, because a refresh can replace an element."""
    text = browser.execute_script(READ_TEXT, selector)
    return " ".join(text.split())


def wait_for_pattern(browser: Any, selector: str, pattern: str) -> None:
    try:
        wait_until(lambda: re.search(pattern, read_text(browser, selector)))
    except TimeoutError:
        raise AssertionError(f"{selector} lacks {pattern!r}: {read_text(browser, 'body')}")


def wait_for_text(browser: Any, selector: str, text: str) -> None:
    wait_for_pattern(browser, selector, re.escape(text))


def open_site(browser: Any, cluster: LocalCluster, brain_id: int = 0, token: str = "") -> None:
    browser.get(f"{cluster.get_api_url(brain_id)}/#site=north&token={token or cluster.token}")


def read_json(cluster: LocalCluster, path: str) -> Any:
    def send_request() -> Any:
        response = cluster.send_request("GET", f"/v1/sites/north/{path}")
        return response.status == 200 and response.parse_json()

    return wait_until(send_request)
