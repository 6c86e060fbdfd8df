#!/usr/bin/python3
"""Runs a command, and compares its failures with one stage's entries in a list of expected ones.

The command prints a line "NAME failed: REASON" for each failure, and ends with a line that contains
"N of M". An entry is "STAGE: " and the start of such a line. Exits 1 if a failure has no entry, if
an entry has no failure, or if the command did not finish.

Usage: check_expected_failures.py LIST_FILE STAGE COMMAND...
"""

import re
import subprocess
import sys
from pathlib import Path


def find_errors(entries: list[str], lines: list[str], exit_status: int) -> list[str]:
    failures = [line for line in lines if " failed: " in line]
    errors = [f"unexpected failure: {failure}" for failure in failures
              if not failure.startswith(tuple(entries))]
    errors += [f"no longer fails, so remove its entry: {entry}" for entry in entries
               if not any(failure.startswith(entry) for failure in failures)]
    if not lines or not re.search(r"\d+ of \d+", lines[-1]) or (exit_status and not failures):
        errors.append(f"the command did not finish: exit_status={exit_status}")
    return errors


def main() -> int:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    _, list_path, stage, *command = sys.argv
    entries = [line.removeprefix(f"{stage}: ")
               for line in Path(list_path).read_text(encoding="utf-8").splitlines()
               if line.startswith(f"{stage}: ")]
    lines = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or ():
            print(line, end="", flush=True)
            lines.append(line.rstrip())
    errors = find_errors(entries, lines, process.returncode)
    for error in errors:
        print(f"error: {list_path}: {stage}: {error}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
