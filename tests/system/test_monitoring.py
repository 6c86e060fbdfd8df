"""Metrics, scraped by a real Prometheus, and the alert rules."""

import json
import re
import shutil
import socket
import struct
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_process, wait_until

RULES_PATH = SOURCE_DIRECTORY / "deploy/prometheus/alerts.yml"
needs_prometheus = pytest.mark.skipif(
    shutil.which("prometheus") is None, reason="needs Debian's package prometheus")


def get_leader_metrics(cluster: LocalCluster) -> str:
    def get_text() -> str:
        text = cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text
        return text if "fleetbrain_site_tasks" in text else ""

    return wait_until(get_text)


def test_each_alert_has_a_runbook_section() -> None:
    runbook = (SOURCE_DIRECTORY / "docs/runbook.md").read_text()
    assert re.findall(r"alert: (\w+)", RULES_PATH.read_text()) == re.findall(r"## (\w+)", runbook)


def test_metrics_need_a_token_and_cover_the_rules(cluster: LocalCluster) -> None:
    assert cluster.send_request("GET", "/metrics", token="").status == 401
    assert cluster.send_request("GET", "/healthz", token="").status == 200
    # Only a site that awaits a robot's report has every metric.
    cluster.run_command("robot", "enroll", "north", 7, "--output-directory", cluster.directory)
    cluster.run_command("ledger", "backup", "north", cluster.directory / "backup")
    cluster.restore_site(cluster.directory / "backup")
    text = get_leader_metrics(cluster)
    names = set(re.findall(r"^fleetbrain_\w+", text, re.MULTILINE))
    assert set(re.findall(r"fleetbrain_\w+", RULES_PATH.read_text())) <= names
    labels = set(re.findall(r'(\w+)="', text))
    assert labels == {"site", "state", "mode", "code", "version", "brain", "file", "robot",
                      "reason", "sdk_version", "zone", "pool", "model_version", "worker", "le"}


def test_packets_and_frames_of_another_version_are_counted_and_logged(
        cluster: LocalCluster) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as robot:
        for version in (1, 9, 9):
            robot.sendto(bytes([version]) + bytes(99), (cluster.host, cluster.base_port))
    with socket.create_connection((cluster.host, cluster.base_port + 1)) as peer:
        peer.sendall(struct.pack("<IIBB", 0, 1, 8, 1))
        wait_until(lambda: "a frame has version=8" in cluster.get_log_path(0).read_text())
    wait_until(lambda: re.search('"packet_version_mismatch".*"version":9,"source":"127',
                                 cluster.get_log_path(0).read_text()))
    wait_until(lambda: sorted(re.findall(
        r"(?m)^fleetbrain_(\w+)_version_mismatches_total (\d+)",
        cluster.send_request("GET", "/metrics").text)) == [("packet", "2"), ("peer", "1")])


@needs_prometheus
def test_promtool_accepts_the_rules_and_the_metrics(cluster: LocalCluster) -> None:
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts_test.yml"],
                      ["check", "config", "--syntax-only", "prometheus.yml"]]:
        subprocess.run(["promtool", *arguments], cwd=RULES_PATH.parent, check=True)
    subprocess.run(["promtool", "check", "metrics"], input=get_leader_metrics(cluster), text=True,
                   check=True)


@needs_prometheus
def test_prometheus_scrapes_the_brains_and_raises_an_alert(cluster: LocalCluster,
                                                           tmp_path: Path) -> None:
    address = f"{cluster.host}:{cluster.base_port - 1}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(query: str) -> list[str]:
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": query})
        with opener.open(url, timeout=30) as response:
            return [sample["value"][1] for sample in json.load(response)["data"]["result"]]

    config: dict[str, Any] = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{
            "job_name": "fleetbrain", "authorization": {"credentials": cluster.token},
            "static_configs": [{"targets": [cluster.get_api_address(id) for id in range(3)]}]}]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    with start_process(["prometheus", f"--config.file={tmp_path}/prometheus.yml",
                        f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={address}"],
                       tmp_path / "prometheus.log") as prometheus:
        try:
            cluster.run_command("task", "submit", "north", "t1")
            wait_until(lambda: run_query("sum(up)") == ["3"])
            wait_until(lambda: run_query('fleetbrain_site_tasks{state="queued"}') == ["1"])
            cluster.stop_brain(0)
            cluster.stop_brain(1)
            wait_until(lambda: run_query('ALERTS{alertname="FleetbrainSiteWithoutLeader"}'))
        finally:
            prometheus.kill()
