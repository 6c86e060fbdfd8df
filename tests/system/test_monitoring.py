"""Metrics, scraped by a real Prometheus, and the alert rules."""

import json
import math
import re
import socket
import struct
import subprocess
import time
from collections.abc import Callable

import pytest

from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until
from prometheus_server import RULES_PATH, needs_prometheus, run_prometheus

GRAFANA_DASHBOARD = json.loads((SOURCE_DIRECTORY / "deploy/grafana/fleetbrain.json").read_text())


def get_leader_metrics(cluster: LocalCluster) -> str:
    def get_text() -> str:
        text = cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text
        return text if "fleetbrain_site_tasks" in text else ""

    return wait_until(get_text)


def test_each_alert_has_a_runbook_section() -> None:
    runbook = (SOURCE_DIRECTORY / "docs/operations/runbook.md").read_text()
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
                      "reason", "sdk_version", "zone", "pool", "model_version", "worker", "le",
                      "rollout"}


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
def test_prometheus_scrapes_the_brains_and_raises_an_alert(cluster: LocalCluster) -> None:
    with run_prometheus(cluster) as run_query:
        cluster.run_command("task", "submit", "north", "t1")
        wait_until(lambda: [sample["value"][1] for sample in run_query(
            'fleetbrain_site_tasks{state="queued"}')] == ["1"])
        cluster.stop_brain(0)
        cluster.stop_brain(1)
        wait_until(lambda: run_query('ALERTS{alertname="FleetbrainSiteWithoutLeader"}'))


def expand_variables(query: str, **values: str) -> str:
    """Substitutes as Grafana does. A variable that is not in `values` has its value for All."""
    defaults = {variable["name"]: variable.get("allValue")
                for variable in GRAFANA_DASHBOARD["templating"]["list"]}
    return re.sub(r"\$(\w+)", lambda match: (defaults | values)[match[1]], query)


@needs_prometheus
def test_grafana_queries_show_a_running_fleet(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.edit_config("max_batch = 8", 'max_batch = 8\nversion = "v7"')
    cluster.edit_config("batch_base_ms = 8", "batch_base_ms = 40")
    cluster.bootstrap_brains()
    cluster.start_brains()
    with (FleetRun(cluster, "north", robot_count=12, duration_s=600, tasks_per_robot_hour=1500,
                   wifi_delay_ms=20) as run, run_prometheus(cluster) as run_query):
        run.wait_for_phase("measuring")
        wait_until(lambda: run_query("fleetbrain_pick_cycle_seconds_count"))
        time.sleep(10)
        panels: dict[str, dict[str, float]] = {}
        for panel in GRAFANA_DASHBOARD["panels"]:
            for target in panel["targets"]:
                query = target["expr"].replace("$__rate_interval", "10s")
                samples = run_query(expand_variables(query))
                assert samples, query
                for sample in samples:
                    legend = re.sub(r"{{(\w+)}}", lambda match: sample["metric"].get(match[1], ""),
                                    target["legendFormat"])
                    value = float(sample["value"][1])
                    assert math.isfinite(value), query
                    panels.setdefault(panel["title"], {})[" ".join(legend.split())] = value
                for name in re.findall(r"\$(\w+)", query):
                    assert run_query(expand_variables(query, **{name: "other"})) == [], query
        for variable in GRAFANA_DASHBOARD["templating"]["list"][1:]:
            metric, label = re.findall(r"\w+", variable["query"])[1:]
            assert {sample["metric"].get(label, "") for sample in run_query(metric)} == {
                {"site": "north", "zone": "", "pool": "default", "model_version": "v7"}[label]}
        status = cluster.send_request("GET", "/v1/sites/north/status?history=1").parse_json()

    # A busy host only adds time.
    parts = panels["Where a chunk's time goes"]
    assert len(parts) == 7 and parts["decoding"] == 0
    assert 0.04 <= parts["model"] < 0.2
    assert 0.04 <= panels["Link time by site and zone"]["north"] < 0.2
    assert 0.04 <= panels["Model time by version"]["p50 default v7"] < 0.2
    assert 1 <= panels["Batch size"]["default v7"] <= 8
    assert 2 <= panels["Pick cycle time"]["p50 default v7"] < 30
    assert panels["Picks an hour"]["north"] > 0
    assert panels["Brains, and those that the demand needs"]["serving default"] == 3
    capacity = status["history"][0]["capacity"]
    assert panels["Busy accelerators"]["mean default"] == pytest.approx(
        capacity["busy_fraction"], abs=0.2)
    assert panels["Demand and capacity"]["capacity default"] == pytest.approx(
        capacity["capacity_hz"], rel=0.3)
