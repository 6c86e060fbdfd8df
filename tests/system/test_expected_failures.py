"""scripts/check_expected_failures.py fails unless an entry allows every finding."""

import re
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
ENTRIES = """# Comment.
seeds: at most 21 in 10000 violate P4, P5 or P8
seeds: seed 9: tasks_unfinished <= 1
scenarios: a.toml: latency_p99_ms <= 85
scenarios: a.toml: chunk_rate_hz >= 8.5
scenarios: a.toml: tasks_lost <= 5
scenarios: b.toml: P4
scenarios: limits/*: benchmark
scenarios: limits/d.toml: refused
cases: open_bug: FAIL
"""


def run_checker(directory: Path, stage: str, command: list[str],
                entries: str = ENTRIES) -> subprocess.CompletedProcess[str]:
    list_path = directory / "expected_failures.txt"
    list_path.write_text(entries)
    return subprocess.run(
        [REPOSITORY / "scripts/check_expected_failures.py", list_path, stage, *command],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


@pytest.mark.parametrize("stage, name, reason, is_allowed", [
    ("scenarios", "a.toml seed 2", "exit status 1 [] latency_p99_ms = 85 (at most 80)", True),
    ("scenarios", "a.toml seed 2", "exit status 1 [] latency_p99_ms = 85.1 (at most 80)", False),
    ("scenarios", "b.toml seed 2", "exit status 1 [] latency_p99_ms = 81 (at most 80)", False),
    ("scenarios", "a.toml seed 2", "exit status 1 [] chunk_rate_hz = 8.5 (at least 9)", True),
    ("scenarios", "a.toml seed 2", "exit status 1 [] chunk_rate_hz = 8.4 (at least 9)", False),
    ("scenarios", "a.toml seed 2", "exit status 1 [] latency_p99_ms = 1 (at least 9)", False),
    ("scenarios", "a.toml seed 2",
     "exit status 1 [] latency_p99_ms = 81 (at most 80); fallback_ppm = 2 (at most 1)", False),
    ("scenarios", "a.toml seed 2", "exit status 1 [] tasks_lost = 1 (at most 0)", False),
    ("scenarios", "a.toml seed 2", "exit status 3 [P4] latency_p99_ms = 81 (at most 80)", False),
    ("scenarios", "b.toml seed 2", "exit status 3 [P4]", True),
    ("scenarios", "b.toml seed 2", "exit status 3 [P3 P4]", False),
    ("scenarios", "limits/c.toml seed 1", "exit status 3 [P4] fallback_ppm = 9 (at most 1)", True),
    ("scenarios", "limits/c.toml seed 1", "exit status 3 [P7]", False),
    ("scenarios", "limits/c.toml seed 1", "exit status -6 []", False),
    ("scenarios", "limits/c.toml seed 1", "exit status 1 []", False),
    ("scenarios", "limits/c.toml seed 1", "exit status 3 [P4] fault 1 was not applied", False),
    ("scenarios", "limits/c.toml seed 1", "exit status 2 []", False),
    ("scenarios", "limits/d.toml seed 1", "exit status 2 []", True),
    ("scenarios", "limits/d.toml seed 1", "exit status 2 [] fault 1 was not applied", False),
    ("seeds", "seed 1", "P4 at 3.000 s: late | P8 at 4.000 s: failed batches", True),
    ("seeds", "seed 1", "P3 at 3.000 s: repeated pick | P4 at 4.000 s: late", False),
    ("seeds", "seed 1", "P4 at 3.000 s: late | tasks_unfinished = 1 (at most 0)", False),
    ("seeds", "seed 9", "P4 at 3.000 s: late | tasks_unfinished = 1 (at most 0)", True),
    ("seeds", "seed 1", "P4 at 164.000 s: no recovery after the faults: no leader", False),
    ("seeds", "seed 1", "P5 at 3.000 s: brain=0 sent 9 late chunks of 90 within 1 s", True),
    ("seeds", "seed 1", "P5 at 3.000 s: the task was accepted and is not in the final read", False),
    ("scenarios", "limits/c.toml seed 1",
     "exit status 3 [P5] P5 at 3.000 s: brain=0 sent 9 late chunks of 90 within 1 s", True),
    ("scenarios", "limits/c.toml seed 1",
     "exit status 3 [P5] P5 at 3.000 s: the task was created twice, so it was lost once", False),
    ("seeds", "seed 1", "the process ended with signal 6", False),
    ("sweep", "seed 1", "P4 at 3.0 s: late", False),
    ("cases", "open_bug", "FAIL", True),
    ("cases", "open_bug", "ERROR", False),
    ("cases", "fixed_bug", "FAIL", False)])
def test_allows_only_listed_findings(tmp_path: Path, stage: str, name: str, reason: str,
                                     is_allowed: bool) -> None:
    process = run_checker(tmp_path, stage, ["echo", f"{name} failed: {reason}\n1 of 3000 failed"])
    assert process.returncode == int(not is_allowed)
    assert ("unexpected failure" in process.stdout) != is_allowed


@pytest.mark.parametrize("seed_count, max_count", [(300, 4), (3000, 15)])
def test_limits_the_count_of_failed_seeds(tmp_path: Path, seed_count: int, max_count: int) -> None:
    for count in (max_count, max_count + 1):
        output = "seed 1 failed: P4 at 1.000 s: late\n" * count + f"{count} of {seed_count}"
        assert run_checker(tmp_path, "seeds", ["echo", output]).returncode == count - max_count


def test_listed_rate_has_not_risen() -> None:
    text = (REPOSITORY / ".ci/expected_failures.txt").read_text()
    assert max(map(int, re.findall(r"seeds: at most (\d+) in 10000", text)), default=0) <= 21


def test_prints_a_notice_for_a_fixed_failure(tmp_path: Path) -> None:
    process = run_checker(tmp_path, "cases", ["echo", "0 of 9 cases failed"])
    assert process.returncode == 0
    assert "notice: cases: open_bug: FAIL did not occur" in process.stdout


@pytest.mark.parametrize("script", ["echo open_bug failed: FAIL", "echo 0 of 9; exit 1", "true"])
def test_fails_if_the_command_did_not_finish(tmp_path: Path, script: str) -> None:
    process = run_checker(tmp_path, "cases", ["sh", "-c", script])
    assert process.returncode == 1
    assert "the command did not finish" in process.stdout


def test_refuses_an_entry_for_a_safety_violation(tmp_path: Path) -> None:
    process = run_checker(tmp_path, "scenarios", ["echo", "0 of 9"], "scenarios: a.toml: P3\n")
    assert process.returncode == 1
    assert "invalid entry" in process.stdout
