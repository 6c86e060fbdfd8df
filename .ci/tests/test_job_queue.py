"""CI's queue reports every failure, and isolates the jobs that depend on the wall clock."""

import os
import sys
from pathlib import Path

import pytest

from job_queue import Job, JobQueue

CORES = sorted(os.sched_getaffinity(0))[:2]


def test_reports_each_kind_of_failure(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    jobs = [Job("passing", ["true"]), Job("failing", ["sh", "-c", "echo the cause; exit 3"]),
            Job("hanging", ["sleep", "600"], timeout_s=0.2), Job("missing", ["/nonexistent"]),
            Job("isolated", ["sh", "-c", "exit 4"], has_own_cores=True),
            Job("dependent", ["true"], ["failing"])]
    results = JobQueue(jobs, CORES, tmp_path).run_jobs()
    assert {result.job.name: result.failure for result in results} == {
        "passing": "", "failing": "exit status 3", "hanging": "exceeded timeout_s=0",
        "missing": "exit status 127", "isolated": "exit status 4",
        "dependent": "not run, because failing failed"}
    assert "the cause" in capsys.readouterr().out


def test_starts_the_longest_chain_first(tmp_path: Path) -> None:
    jobs = [Job(name, ["true"], dependencies, expected_duration_s=duration_s)
            for name, dependencies, duration_s in (
                ("short", [], 2), ("long", [], 5), ("build", [], 1), ("test", ["build"], 9))]
    results = JobQueue(jobs, CORES[:1], tmp_path).run_jobs()
    assert [result.job.name for result in results] == ["build", "test", "long", "short"]


def test_jobs_with_own_cores_share_no_core_or_namespace(tmp_path: Path) -> None:
    script = ("import os; print(*os.sched_getaffinity(0), os.readlink('/proc/self/ns/net'), "
              "sum(map(str.isdigit, os.listdir('/proc'))))")
    jobs = [Job(f"job{core}", [sys.executable, "-c", script], has_own_cores=True) for core in CORES]
    JobQueue(jobs, CORES, tmp_path).run_jobs()
    for core in CORES:
        affinity, namespace, process_count = (tmp_path / f"job{core}.log").read_text().split()
        assert int(affinity) == core
        assert int(process_count) == 2
        assert namespace != os.readlink("/proc/self/ns/net")
