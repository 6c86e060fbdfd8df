#!/usr/bin/python3
"""Runs a command, and compares its failures with one stage's entries in a list of expected ones.

The command prints a line "NAME failed: REASON" for each failure, and ends with a line that contains
"N of M". An entry is "STAGE: " and such a line, whole. Exits 1 if a failure has no entry, if an
entry has no failure, or if the command did not finish. An entry that starts with
"STAGE (intermittent): " may have no failure.

Usage: check_expected_failures.py LIST_FILE STAGE COMMAND...
"""

import re
import subprocess
import sys
from pathlib import Path


def read_entries(list_path: str, prefix: str) -> list[str]:
    return [line.removeprefix(prefix)
            for line in Path(list_path).read_text(encoding="utf-8").splitlines()
            if line.startswith(prefix)]


def find_errors(list_path: str, stage: str, lines: list[str], exit_status: int) -> list[str]:
    entries = read_entries(list_path, f"{stage}: ")
    intermittent_entries = read_entries(list_path, f"{stage} (intermittent): ")
    failures = [line for line in lines if " failed: " in line]
    errors = [f"unexpected failure: {failure}" for failure in failures
              if failure not in entries + intermittent_entries]
    errors += [f"no longer fails, so remove its entry: {entry}" for entry in entries
               if entry not in failures]
    if not lines or not re.search(r"\d+ of \d+", lines[-1]) or (exit_status and not failures):
        errors.append(f"the command did not finish: exit_status={exit_status}")
    return errors


def main() -> int:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    _, list_path, stage, *command = sys.argv
    lines = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or ():
            print(line, end="", flush=True)
            lines.append(line.rstrip())
    errors = find_errors(list_path, stage, lines, process.returncode)
    for error in errors:
        print(f"error: {list_path}: {stage}: {error}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
