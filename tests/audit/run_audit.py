#!/usr/bin/python3
"""Runs scenarios, or takes recorded runs, and checks them independently; see docs/audit.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from client_checks import check_calls
from history import Finding
from history_audit import HistoryAudit, export_history
from recording_client import RecordingClient

AUDIT_DIRECTORY = Path(__file__).resolve().parent
FLEETSIM = Path(os.environ.get("FLEETBRAIN_BINARY_DIRECTORY",
                               AUDIT_DIRECTORY.parents[1] / "build/release/bin")) / "fleetsim"
THREADS_PER_SITE = 6


def run_virtual(scenario: Path, output: Path, seed: int) -> None:
    subprocess.run([FLEETSIM, "run", scenario, "--output", output, "--seed", str(seed),
                    "--virtual", "--threads", "2"], stdout=subprocess.DEVNULL, check=False)


def create_clients(cluster_directory: Path) -> list[RecordingClient]:
    config = tomllib.loads((cluster_directory / "fleetbrain.toml").read_text())
    token = (cluster_directory / "secrets/admin.token").read_text().strip()
    addresses = [brain["api_address"] for brain in config["brains"]]
    # Half of the requests go to replicas, which the faults target and which can hold stale state.
    return [RecordingClient(addresses + [addresses[brain] for brain in site["replicas"]] *
                            (len(addresses) // len(site["replicas"])), token, site["name"])
            for site in config["sites"]]


def wait_for_file(path: Path, process: "subprocess.Popen[bytes]") -> None:
    while not path.exists():
        if process.poll() is not None:
            raise RuntimeError(f"fleetsim exited with status={process.returncode} without {path}")
        time.sleep(0.1)


def is_robot_host(child_pid: str) -> bool:
    try:
        return os.path.samefile(f"/proc/{child_pid}/exe", FLEETSIM)
    except OSError:  # A brain that a fault has just killed.
        return False


def stall_robot_hosts(fleetsim_pid: int, seed: int, duration_s: float,
                      stop: threading.Event) -> None:
    """Stops fleetsim's robot hosts at random times, for up to more than a permit's 5 s."""
    generator = random.Random(seed)
    deadline = time.monotonic() + duration_s
    while not stop.wait(generator.uniform(0.02, 2)) and time.monotonic() < deadline:
        children = Path(f"/proc/{fleetsim_pid}/task/{fleetsim_pid}/children").read_text().split()
        hosts = [int(pid) for pid in children if is_robot_host(pid)]
        for pid in hosts:
            os.kill(pid, signal.SIGSTOP)
        stop.wait(generator.choice((0.05, 0.2, 0.5, 1, 2, 5, 8)) * generator.uniform(0.7, 1.1))
        for pid in hosts:
            os.kill(pid, signal.SIGCONT)


def run_real(scenario: Path, output: Path, seed: int, has_stalls: bool) -> list[RecordingClient]:
    """Runs real processes beside one client per site, whose final read follows fleetsim's."""
    duration_s = tomllib.loads(scenario.read_text())["duration_s"]
    output.mkdir(parents=True)
    stop = threading.Event()
    with (output / "fleetsim.log").open("wb") as log, ThreadPoolExecutor(256) as pool, \
            subprocess.Popen([FLEETSIM, "run", scenario, "--output", output, "--seed", str(seed),
                              "--keep-running"], stdout=log, stderr=log) as process:
        try:
            wait_for_file(output / "history", process)
            wait_for_file(output / "fleetsim-logs/brain-0.log", process)
            clients = create_clients(output / "fleetsim-cluster")
            workers = [pool.submit(client.run_workload, seed + index, duration_s, stop)
                       for client in clients for index in range(THREADS_PER_SITE)]
            if has_stalls:
                workers.append(pool.submit(stall_robot_hosts, process.pid, seed, duration_s, stop))
            wait_for_file(output / "report.json", process)
            stop.set()
            for worker in workers:
                worker.result()
            list(pool.map(RecordingClient.read_final_state, clients))
        finally:
            stop.set()
            process.send_signal(signal.SIGINT)
    for client in clients:
        (output / f"calls-{client.site}.jsonl").write_text(
            "".join(json.dumps(asdict(call)) + "\n" for call in client.calls))
    return clients


def compare_report(audit: HistoryAudit, report_path: Path) -> list[Finding]:
    """Returns fleetsim's own violations, and any difference from its headline figure."""
    report = json.loads(report_path.read_text())
    findings = [Finding(f"{violation['promise']}.fleetsim", str(violation))
                for violation in report["violations"]]
    actual, reported = audit.get_avoidable_fallback_ppm(), report["avoidable_fallback_ppm"]
    print(f"  avoidable_fallback_ppm: {actual:.3f} recomputed, {reported:.3f} reported; "
          f"late_tick_fraction={report['late_tick_fraction']:.4f}")
    if audit.tick_count != report["tick_count"] or abs(actual - reported) > 1e-3:
        findings.append(Finding("report.headline", f"tick_count={audit.tick_count} ppm={actual}; "
                                f"reported tick_count={report['tick_count']} ppm={reported}"))
    return findings


def audit_run(directories: list[Path], clients: list[RecordingClient]) -> list[Finding]:
    """Checks the histories of one run against the report.json in the first directory."""
    audit = HistoryAudit(export_history(FLEETSIM, directories))
    findings = audit.findings + compare_report(audit, directories[0] / "report.json")
    for client in clients:
        statuses = Counter(call.status for call in client.calls)
        print(f"  {client.site}: {len(audit.final_feeds[client.site])} picks, "
              f"{len(client.calls)} calls by status: {dict(sorted(statuses.items()))}")
        findings += check_calls(client.calls, audit.final_feeds[client.site],
                                audit.grasped_task_ids[client.site])
    return findings


def remove_timing_findings(findings: list[Finding]) -> list[Finding]:
    """Keeps what must hold even if processes get no CPU time: all but P4 and late chunks."""
    return [finding for finding in findings
            if not finding.check.startswith(("P4.", "P5.late_chunks")) and
            not (finding.check == "P5.fleetsim" and "late" in finding.detail)]


def audit_scenario(scenario: Path, mode: str, output: Path, seed: int) -> list[Finding]:
    if mode == "virtual":
        run_virtual(scenario, output, seed)
        return audit_run([output], [])
    findings = audit_run([output], run_real(scenario, output, seed, mode == "stalled"))
    return remove_timing_findings(findings) if mode == "stalled" else findings


def print_findings(findings: list[Finding]) -> None:
    details = {finding.check: finding.detail for finding in reversed(findings)}
    for check, count in Counter(finding.check for finding in findings).items():
        print(f"  FAIL {check} x{count}, the first: {details[check][:1500]}")
    print(f"  {len(findings)} findings", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--output", type=Path, help="a new directory for the runs")
    source.add_argument("--recorded", type=Path, nargs="+", help="one run, a directory per machine")
    parser.add_argument("--scenarios", type=Path, nargs="+",
                        default=sorted(AUDIT_DIRECTORY.glob("scenarios/*_faults.toml")))
    modes = ["virtual", "real", "stalled"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    arguments = parser.parse_args()
    if arguments.recorded:
        print_findings(findings := audit_run(arguments.recorded, []))
        return int(bool(findings))
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} already exists")
    finding_count = 0
    for scenario in arguments.scenarios:
        for mode in arguments.modes:
            print(f"{scenario.stem}, {mode}, seed {arguments.seed}", flush=True)
            findings = audit_scenario(scenario, mode, arguments.output / f"{scenario.stem}-{mode}",
                                      arguments.seed)
            print_findings(findings)
            finding_count += len(findings)
    return int(finding_count > 0)


if __name__ == "__main__":
    sys.exit(main())
