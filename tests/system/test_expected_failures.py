"""scripts/check_expected_failures.py fails unless the failures are exactly the listed ones."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts/check_expected_failures.py"


@pytest.mark.parametrize("output, expected_error", [
    ("seed 1 failed: P4 at 3 s\n1 of 9 seeds failed", ""),
    ("seed 1 failed: P3 at 3 s\n1 of 9 seeds failed", "unexpected failure: seed 1 failed: P3"),
    ("seed 1 failed: P4 at 3 s; P3\n1 of 9 seeds failed", "unexpected failure: seed 1 failed: P4"),
    ("seed 1 failed: P4 at 3 s\nseed 2 failed: P4\n2 of 9", "unexpected failure: seed 2"),
    ("seed 1 failed: P4 at 3 s\nseed 3 failed: P8\n2 of 9", ""),
    ("seed 1 failed: P4 at 3 s\nseed 3 failed: P3\n2 of 9", "unexpected failure: seed 3"),
    ("0 of 9 seeds failed", "no longer fails, so remove its entry: seed 1"),
    ("seed 1 failed: P4 at 3 s", "the command did not finish")])
def test_compares_failures_with_entries(tmp_path: Path, output: str, expected_error: str) -> None:
    list_path = tmp_path / "expected_failures.txt"
    list_path.write_text("# Comment.\nseeds: seed 1 failed: P4 at 3 s\nsweep: seed 2 failed: P4\n"
                         "seeds (intermittent): seed 3 failed: P8\n")
    process = subprocess.run([SCRIPT, list_path, "seeds", "echo", output], capture_output=True,
                             text=True, check=False)
    assert process.returncode == bool(expected_error)
    assert expected_error in process.stdout
