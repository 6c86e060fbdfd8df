#!/usr/bin/python3
"""Runs scenarios, or takes recorded runs, and checks them independently; see README.md."""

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
from pathlib import Path

from api_client import load_api
from client_checks import check_calls, check_final_read
from cluster import FLEETSIM
from contract_checks import check_contract
from figures import compare_report
from fleet_audit import check_fleet_record, count_coverage, load_fleet_record
from history import SECOND_NS, Finding
from history_audit import HistoryAudit, export_history
from recording_client import load_calls, record_calls

AUDIT_DIRECTORY = Path(__file__).resolve().parent
# scripts/build_release.sh 0.4.0 builds it.
PREVIOUS_RELEASE_DIRECTORY = AUDIT_DIRECTORY.parents[1] / "build/released/0.4.0/build/release/bin"
FIXED_SCENARIOS = {"operations": [AUDIT_DIRECTORY / "scenarios/operations.toml"],
                   "fleet": [AUDIT_DIRECTORY / "fleet_run.py"]}


def run_virtual(scenario: Path, output: Path, seed: int) -> None:
    subprocess.run([FLEETSIM, "run", scenario, "--output", output, "--seed", str(seed),
                    "--virtual", "--threads", "2"], stdout=subprocess.DEVNULL, check=False)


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


def run_real(scenario: Path, output: Path, seed: int, has_stalls: bool) -> None:
    """Runs real processes beside one client per site, whose final read follows fleetsim's."""
    settings = tomllib.loads(scenario.read_text())
    sites, duration_s = [site["name"] for site in settings["sites"]], settings["duration_s"]
    output.mkdir(parents=True)
    stop = threading.Event()
    with (output / "fleetsim.log").open("wb") as log, ThreadPoolExecutor(1) as pool, \
            subprocess.Popen([FLEETSIM, "run", scenario, "--output", output, "--seed", str(seed),
                              "--keep-running"], stdout=log, stderr=log) as process:
        try:
            wait_for_file(output / "history", process)
            wait_for_file(output / "fleetsim-logs/brain-0.log", process)
            with record_calls(load_api(output / "fleetsim-cluster"), sites, output, seed,
                              duration_s):
                stalls = pool.submit(stall_robot_hosts, process.pid, seed,
                                     duration_s if has_stalls else 0, stop)
                wait_for_file(output / "report.json", process)
                stalls.result()
        finally:
            stop.set()
            process.send_signal(signal.SIGINT)


def run_fleet(output: Path, seed: int, *options: object) -> None:
    """`options` are those of fleet_run.py. No process outlives its PID namespace."""
    subprocess.run(["unshare", "--user", "--map-root-user", "--net", "--pid", "--kill-child",
                    "--mount-proc", sys.executable, "-B", AUDIT_DIRECTORY / "fleet_run.py",
                    "--output", output.resolve(), "--seed", str(seed), *map(str, options)],
                   check=True)


def audit_run(directories: list[Path]) -> list[Finding]:
    """Checks one run's histories and HTTP records. report.json is in the first directory."""
    if (record := load_fleet_record(directories)).operator_calls:
        print("  " + ", ".join(f"{key}={value}" for key, value in count_coverage(record).items()))
        return list(check_fleet_record(record))
    audit = HistoryAudit(export_history(
        FLEETSIM, [directory for directory in directories if (directory / "history").exists()]))
    report = json.loads((directories[0] / "report.json").read_text())
    values = audit.figures.compute_values()
    print("  " + ", ".join(f"{key}={value:.9g}" for key, value in values.items()))
    print(f"  late_tick_fraction={report['late_tick_fraction']:.4f}; seconds without a majority:",
          {site: round(sum(max(0, end - start) for start, end in intervals) / SECOND_NS, 1)
           for site, intervals in audit.majority_losses.items()})
    findings = [*audit.findings, *compare_report(values, report)]
    for site, calls in load_calls(directories).items():
        statuses = Counter(call.status for call in calls)
        print(f"  {site}: {len(calls)} calls by status: {dict(sorted(statuses.items()))}")
        findings += check_calls(calls, audit.final_feeds[site], audit.grasped_task_ids[site])
        findings += check_final_read(calls)
    for path in directories[0].glob("contract.json"):
        findings += check_contract(json.loads(path.read_text()))
    return findings


def remove_timing_findings(findings: list[Finding]) -> list[Finding]:
    """Keeps what holds on an overloaded host, where even a page fault can block a tick.

    fleetsim's deadline for a place counts the host's stalls. P3.item_not_placed does not.
    """
    return [finding for finding in findings
            if not finding.check.startswith(("P1.blocked", "P4.", "P5.late_chunks", "limit.")) and
            not (finding.check == "P5.fleetsim" and "late" in finding.detail) and
            not (finding.check == "P3.fleetsim" and "never placed it" in finding.detail)]


def select_test_findings(findings: list[Finding]) -> list[Finding]:
    """Keeps those on timing only with AUDIT_CHECKS_TIMING=1, which needs an idle host."""
    checks_timing = os.environ.get("AUDIT_CHECKS_TIMING") == "1"
    return findings if checks_timing else remove_timing_findings(findings)


def audit_test_run(directory: Path) -> list[Finding]:
    return select_test_findings(audit_run([directory]))


def audit_scenario(scenario: Path, mode: str, output: Path, seed: int) -> list[Finding]:
    if mode == "virtual":
        run_virtual(scenario, output, seed)
    elif mode == "operations":
        # Only this mode needs the Python SDK.
        from operations import run_operations
        run_operations(scenario, output, seed)
    elif mode == "fleet":
        run_fleet(output, seed, "--first-release", PREVIOUS_RELEASE_DIRECTORY)
    else:
        run_real(scenario, output, seed, mode == "stalled")
    findings = audit_run([output])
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
    modes = ["virtual", "real", "stalled", "operations", "fleet"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    arguments = parser.parse_args()
    if arguments.recorded:
        print_findings(findings := audit_run(arguments.recorded))
        return int(bool(findings))
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} already exists")
    finding_count = 0
    for mode in arguments.modes:
        for scenario in FIXED_SCENARIOS.get(mode, arguments.scenarios):
            print(f"{scenario.stem}, {mode}, seed {arguments.seed}", flush=True)
            findings = audit_scenario(scenario, mode, arguments.output / f"{scenario.stem}-{mode}",
                                      arguments.seed)
            print_findings(findings)
            finding_count += len(findings)
    return int(finding_count > 0)


if __name__ == "__main__":
    sys.exit(main())
