#!/usr/bin/python3
"""Checks the includes under src/ against the table of directories in
docs/design/architecture.md."""

import re
import sys
from collections.abc import Iterator
from fnmatch import fnmatch
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
ALWAYS_ALLOWED = ["fleetbrain", "support/common"]


def read_allowed_directories() -> dict[str, list[str]]:
    """Maps each directory in the table's first column to the patterns in its last."""
    section = (ROOT / "docs/design/architecture.md").read_text().partition("## Directories")[2]
    rows = re.findall(r"^\| `(.*?)` \|.*\|(.*)\|$", section.partition("\n## ")[0], re.MULTILINE)
    return {directory: [directory, *ALWAYS_ALLOWED, *re.findall("`(.*?)`", patterns)]
            for directory, patterns in rows}


def find_errors(allowed_directories: dict[str, list[str]]) -> Iterator[str]:
    for path in sorted([*ROOT.glob("src/**/*.cpp"), *ROOT.glob("src/**/*.h")]):
        directory = str(path.parent.relative_to(ROOT / "src"))
        prefix = f"{path.relative_to(ROOT)}: docs/design/architecture.md"
        if directory not in allowed_directories:
            yield f"{prefix} does not list {directory}"
            continue
        for included in re.findall(r'^#include "([^"]*)/', path.read_text(), re.MULTILINE):
            if not any(fnmatch(included, pattern) for pattern in allowed_directories[directory]):
                yield f"{prefix} does not allow {directory} to use {included}"


if __name__ == "__main__":
    sys.exit("\n".join(find_errors(read_allowed_directories())) or None)
