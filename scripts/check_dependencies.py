#!/usr/bin/python3
"""Checks that a directory includes only those that docs/architecture.md lists before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def list_directories() -> list[str]:
    """Returns the first column of the table of directories, in order."""
    section = (ROOT / "docs/architecture.md").read_text().partition("## Directories")[2]
    cells = re.findall(r"^\| (`.*?`) \|", section.partition("\n## ")[0], re.MULTILINE)
    return re.findall(r"`(src/.*?)`", " ".join(cells))


def find_errors(directories: list[str]) -> Iterator[str]:
    for path in sorted([*ROOT.glob("src/**/*.cpp"), *ROOT.glob("src/**/*.h")]):
        relative_path = path.relative_to(ROOT)
        directory = str(relative_path.parent)
        if directory not in directories:
            yield f"{relative_path}: docs/architecture.md does not list {directory}"
            continue
        later_directories = directories[directories.index(directory) + 1:]
        for included in re.findall(r'^#include "(.*)/', path.read_text(), re.MULTILINE):
            if f"src/{included}" in later_directories:
                yield f"{relative_path}: src/{included} is listed after {directory}"


if __name__ == "__main__":
    sys.exit("\n".join(find_errors(list_directories())) or None)
