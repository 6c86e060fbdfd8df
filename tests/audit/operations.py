"""Operates a cluster of its own: first under a scenario's load, then through contract_probe.py."""

import json
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from api_client import wait_until
from cluster import FLEETSIM, Cluster
from contract_checks import MAX_QUEUED_TASKS, PROBE_SITE
from contract_probe import ContractProbe
from recording_client import CLUSTER_TASK_ID_PREFIX, record_calls


def operate_site(cluster: Cluster, site: str) -> dict[str, Any]:
    """Replaces the leader's replica, restarts each replica in turn, and takes a backup."""
    wait_until(lambda: len(cluster.api.read_resource(f"/v1/sites/{site}/picks")["picks"]), "a pick")
    old_members, leader = set(cluster.api.read_members(site)), cluster.find_leader(site)
    successor = max(cluster.processes.keys() - old_members)
    members = sorted(old_members ^ {leader, successor})
    cluster.run_command("ledger", "replace", site, leader, successor)
    cluster.set_key("replicas", members, after=f'name = "{site}"')
    cluster.run_command("config", "reload")
    exit_statuses = []
    for brain in members:
        exit_statuses.append(cluster.stop_brain(brain, signal.SIGTERM))
        cluster.start_brains(brain)
    cluster.run_command("ledger", "backup", site, cluster.directory / f"{site}.backup")
    return {"brain.exit_statuses": exit_statuses,
            "ledger.unexpected_members": sorted({*members} ^ {*cluster.api.read_members(site)})}


def run_operations(scenario: Path, output: Path, seed: int) -> None:
    """Writes history, HTTP record and contract.json. The scenario has one site, run_id = 1."""
    settings = tomllib.loads(scenario.read_text())
    site, brain_count = settings["sites"][0], settings["brains"]["count"]
    output.mkdir(parents=True)
    cluster = Cluster(output / "cluster", brain_count,
                      {site["name"]: site["robots"], PROBE_SITE: 1})
    cluster.set_key("max_queued_tasks", MAX_QUEUED_TASKS)
    # The probe's requeue must be refused however slowly it runs.
    cluster.set_key("permit_duration_s", 60)
    try:
        cluster.start_brains(*range(brain_count))
        with (output / "fleetsim.log").open("wb") as log, \
                record_calls(cluster.api, [site["name"]], output, seed, settings["duration_s"],
                             CLUSTER_TASK_ID_PREFIX), \
                subprocess.Popen([FLEETSIM, "run", scenario, "--output", output, "--seed",
                                  str(seed), "--cluster", cluster.config_path],
                                 stdout=log, stderr=log) as process:
            record = operate_site(cluster, site["name"])
            print("  the operations ended", "during" if process.poll() is None else "after",
                  "the load")
        probe = ContractProbe(cluster)
        probe.run_steps()
    finally:
        cluster.kill_brains()
    (output / "contract.json").write_text(json.dumps(record | probe.record))
