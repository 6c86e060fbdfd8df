"""The steps of docs/guides/kubernetes.md. scripts/test_kubernetes.sh provides the programs and
network."""

import json
import os
import re
import shutil
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from control_plane import ControlPlane
from fleet_run import FleetRun
from local_cluster import (BINARY_DIRECTORY, SOURCE_DIRECTORY, read_example, run_fleetbrain,
                           wait_until)
from process_kubelet import ProcessKubelet

DEPLOY_DIRECTORY = SOURCE_DIRECTORY / "deploy"
CHART_DIRECTORY = DEPLOY_DIRECTORY / "kubernetes/chart"
EDGE_NODES = {"n3": "192.0.2.11", "n1": "192.0.2.12", "n2": "192.0.2.13"}  # As in ./hosts.
CLOUD_NODES = {f"cloud-{index}": f"192.0.2.2{index}" for index in range(4)}
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


@pytest.fixture
def config_path(tmp_path: Path) -> Path:
    """Brain 0 is in another zone, so that the ordinals of "edge" start at 1."""
    hosts = ["192.0.2.10/other", *(f"{address}/edge" for address in EDGE_NODES.values())]
    run_fleetbrain("init", tmp_path / "cluster", "--hosts", ",".join(hosts), "--site", "north/edge")
    path = tmp_path / "cluster/fleetbrain.toml"
    # Each brain computes about 115 chunks a second, and 40 arms need 400.
    path.write_text(path.read_text().replace("per_robot_ms = 2\n", "per_robot_ms = 7.5\n"))
    return path


@pytest.fixture
def kubelet(tmp_path: Path) -> Iterator[ProcessKubelet]:
    with ExitStack() as stack:
        control_plane = ControlPlane(tmp_path, stack)
        for role, nodes in (("edge", EDGE_NODES), ("cloud", CLOUD_NODES)):
            for name, address in nodes.items():
                control_plane.add_node(name, address, {"role": role})
        kubelet = ProcessKubelet(control_plane, EDGE_NODES | CLOUD_NODES)
        kubelet.start()
        stack.callback(kubelet.stop_pods)
        yield kubelet


def list_edge_options(config_path: Path) -> list[object]:
    return [CHART_DIRECTORY, f"--set-file=config={config_path}", '--set-json=zone="edge"',
            "--set=brains.enabled=false", f"--set-json=ledger.nodes={json.dumps(list(EDGE_NODES))}"]


def start_prometheus(control_plane: ControlPlane, config_path: Path) -> None:
    """Uses the shipped files. Outside a pod, the discovery needs the path of a kubeconfig."""
    directory = control_plane.directory
    for path in ("prometheus/alerts.yml", "kubernetes/scaling_rules.yml"):
        shutil.copy(DEPLOY_DIRECTORY / path, directory)
    shutil.copy(config_path.parent / "secrets/tls.crt", directory / "fleetbrain.crt")
    shutil.copy(config_path.parent / "secrets/admin.token", directory / "fleetbrain.token")
    (directory / "prometheus.yml").write_text(
        (DEPLOY_DIRECTORY / "kubernetes/prometheus.yml").read_text().replace(
            "- role: pod\n",
            f"- role: pod\n        kubeconfig_file: {control_plane.kubeconfig_path}\n"))
    control_plane.start_program("prometheus", f"--config.file={directory / 'prometheus.yml'}",
                                f"--storage.tsdb.path={directory / 'tsdb'}",
                                f"--web.listen-address={PROMETHEUS_ADDRESS}")


def query_prometheus(query: str) -> list[Any]:
    url = f"http://{PROMETHEUS_ADDRESS}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return list(json.load(response)["data"]["result"])


def test_guide_example_starts_both_zones(kubelet: ProcessKubelet, tmp_path: Path) -> None:
    environment = {**os.environ, "HOME": str(tmp_path),
                   "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
                   "KUBECONFIG": str(kubelet.control_plane.kubeconfig_path)}
    subprocess.run(["bash", "-ec", read_example("kubernetes.md", "sh")], cwd=SOURCE_DIRECTORY,
                   env=environment, check=True, timeout=300)

    def list_ready_zones() -> list[str]:
        rows = json.loads(run_fleetbrain("--config", tmp_path / "cluster/fleetbrain.toml", "--json",
                                         "brain", "list").stdout)
        return sorted(row["zone"] for row in rows if row["state"] == "ready")

    wait_until(lambda: list_ready_zones() == ["edge", "edge", "edge", "region_a"])


def test_zones_serve_arms_through_scaling_eviction_and_updates(
        config_path: Path, kubelet: ProcessKubelet) -> None:
    control_plane = kubelet.control_plane
    run = control_plane.run_checked
    run("kubectl", "create", "secret", "generic", "fleetbrain",
        *(f"--from-file={config_path.parent / 'secrets' / name}"
          for name in ("cluster.key", "tokens.toml", "tls.crt", "tls.key")))
    edge_options = list_edge_options(config_path)
    run("helm", "install", "edge", *edge_options, "--set=ledger.bootstrap=true", "--wait",
        "--wait-for-jobs", "--timeout=2m")
    assert "only for `helm install`" in control_plane.run_program(
        "helm", "upgrade", "edge", *edge_options, "--set=ledger.bootstrap=true").stderr
    run("helm", "upgrade", "edge", CHART_DIRECTORY, "--reuse-values",
        "--set=ledger.bootstrap=false", "--wait", "--timeout=2m")
    assert "to remove them, set ledger.enabled=false" in control_plane.run_program(
        "helm", "upgrade", "edge", CHART_DIRECTORY, f"--set-file=config={config_path}",
        "--set=zone=egde").stderr
    assert {pod.name: pod.node for pod in kubelet.pods.values() if "ledger" in pod.name} == {
        f"edge-ledger-{index + 1}": node for index, node in enumerate(EDGE_NODES)}
    run("helm", "install", "cloud", CHART_DIRECTORY, f"--set-file=config={config_path}",
        "--set=zone=cloud,brains.autoscaling.enabled=true,brains.nodeSelector.role=cloud",
        "--wait", "--timeout=2m")
    start_prometheus(control_plane, config_path)

    def list_cloud_robot_counts() -> list[int]:
        rows = json.loads(run_fleetbrain("--config", config_path, "--json", "brain", "list").stdout)
        return [row["robots"] for row in rows if row["zone"] == "cloud"]

    cluster: Any = SimpleNamespace(directory=config_path.parent, config_path=config_path,
                                   brain_count=len(EDGE_NODES))
    with FleetRun(cluster, "north", robot_count=50, duration_s=60,
                  tasks_per_robot_hour=800) as fleet:
        fleet.wait_for_phase("measuring")
        # No metrics adapter runs, so the test does its part with the autoscaler's own selector.
        metric = control_plane.get_object("hpa", "cloud-brain")["spec"]["metrics"][0]["external"][
            "metric"]
        labels = ",".join(f'{key}="{text}"'
                          for key, text in metric["selector"]["matchLabels"].items())
        wait_until(lambda: query_prometheus(f"{metric['name']}{{{labels}}} >= 2"))
        run("kubectl", "scale", "deployment/cloud-brain", "--replicas=3")
        wait_until(lambda: sum(count > 0 for count in list_cloud_robot_counts()) == 3)
        wait_until(lambda: len(query_prometheus('up{job="fleetbrain"} == 1')) == 6)
        assert {alert["metric"]["alertname"] for alert in query_prometheus("ALERTS")}.isdisjoint(
            {"FleetbrainConfigMismatch", "FleetbrainBrainDown"})

        assert control_plane.evict_pod("edge-ledger-1").returncode == 0
        assert "disruption budget" in control_plane.evict_pod("edge-ledger-2").stderr
        for workload in ("deployment/cloud-brain", "statefulset/edge-ledger"):
            run("kubectl", "rollout", "restart", workload)
        for workload in ("deployment/cloud-brain", "statefulset/edge-ledger"):
            run("kubectl", "rollout", "status", workload, "--timeout=2m")
        report = fleet.wait_for_report()
    assert report["picks_saved"] == report["picks_physical"] > 0

    stopped_pods = [pod for pod in kubelet.pods.values() if pod.kill_time is not None]
    assert len(stopped_pods) >= 6
    for pod in stopped_pods:
        log_text = pod.log_path.read_text()
        assert pod.process.wait() == 0 and pod.has_passed_liveness, log_text
        assert "drain_timed_out" not in log_text and '"level":"error"' not in log_text, log_text
    run("helm", "uninstall", "edge")
    assert len(control_plane.get_object("pvc")["items"]) == len(EDGE_NODES)


def render_chart(config_path: Path, *options: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(["helm", "template", *map(str, list_edge_options(config_path)), *options],
                          capture_output=True, text=True)


@pytest.mark.parametrize("old_text, new_text, option, error", [
    ("", "", "--set=brains.worker=2", "'worker' not allowed"),
    ("", "", "--set=zone=a b", "does not match pattern"),
    ("", "", '--set-json=zone="",ledger.nodes=[]', "zone is empty"),
    ("", "", '--set-json=zone="egde",ledger.nodes=[]', "would run nothing"),
    ("", "", "--set=ledger.nodes={a}", 'zone="edge" has 3 listed brains'),
    ("", "", "--set-json=ledger.nodes=[]", "name each brain's node in ledger.nodes"),
    ("[[sites]]", "[[sites", "--set=zone=edge", "config is not TOML"),
    ("id = 3\n", "id = 7\n", "--set=zone=edge", "must be consecutive"),
    ("13:7400", "13:7500", "--set=zone=edge", "id=3 has other ports"),
])
def test_bad_input_is_refused(config_path: Path, old_text: str, new_text: str, option: str,
                              error: str) -> None:
    config_path.write_text(config_path.read_text().replace(old_text, new_text))
    result = render_chart(config_path, option)
    assert result.returncode != 0 and error in result.stderr


def test_grace_period_follows_the_drain_timeout_of_a_windows_file(config_path: Path) -> None:
    text = re.sub(r"drain_timeout_s = \d+", "drain_timeout_s = 44.5", config_path.read_text())
    config_path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert "terminationGracePeriodSeconds: 55\n" in render_chart(config_path).stdout


def test_chart_and_image_match_the_programs(config_path: Path) -> None:
    subprocess.run(["helm", "lint", "--strict", *map(str, list_edge_options(config_path))],
                   check=True)
    manifests = render_chart(config_path).stdout
    assert f'image: "fleetbrain:{run_fleetbrain("--version").stdout.split()[1]}"' in manifests
    (user_id,) = re.findall(r"(?m)^USER (\d+):",
                            (DEPLOY_DIRECTORY / "container/Containerfile").read_text())
    assert f"runAsUser: {user_id}\n" in manifests
