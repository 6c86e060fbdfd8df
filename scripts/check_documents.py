#!/usr/bin/python3
"""Checks the links of the Markdown files outside journal/, and the length of the manual."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MAX_WORD_COUNTS = {"README.md": 900, "docs/*.md": 45_000}


def list_files(*patterns: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "--", *patterns]
    names = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    return [ROOT / name for name in names if (ROOT / name).exists()]


def read_prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^):\s]+)\)", read_prose(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{page.relative_to(ROOT)}: the link {link} has no target"


def find_excess_lengths() -> Iterator[str]:
    for pattern, max_word_count in MAX_WORD_COUNTS.items():
        word_count = sum(len(page.read_text().split()) for page in list_files(pattern))
        if word_count > max_word_count:
            yield f"{pattern}: word_count={word_count} exceeds {max_word_count}"


def main() -> int:
    errors = [error for page in list_files("*.md", ":!:journal/*")
              for error in find_broken_links(page)]
    errors += find_excess_lengths()
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
