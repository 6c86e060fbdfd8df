"""A copy of the repository that tools edit and build, so that the real source stays unchanged."""

import contextlib
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent

# Has the keys `file`, `find` and `replace`. `find` must occur once; white space is ignored.
Edit = dict[str, str]


def compute_edited_texts(edits: list[Edit], source_directory: Path) -> dict[str, str]:
    """Returns the new text of each file that `edits` change. Exits if an edit does not apply."""
    texts: dict[str, str] = {}
    for edit in edits:
        path = edit["file"]
        text = texts.get(path) or (source_directory / path).read_text()
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["find"])))
        matches = list(re.finditer(pattern, text))
        if len(matches) != 1:
            sys.exit(f"error: {edit['find']!r} occurs {len(matches)} times in {path}, expected 1")
        texts[path] = text[:matches[0].start()] + edit["replace"] + text[matches[0].end():]
    return texts


class SourceCopy:
    """The copy in build/NAME. Unchanged files keep their times, so builds are incremental."""

    def __init__(self, name: str) -> None:
        self.directory = REPOSITORY / "build" / name
        self.binary_directory = self.directory / "build/release/bin"

    def update_files(self) -> None:
        listing = subprocess.check_output(
            ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"], cwd=REPOSITORY)
        paths = {path for path in listing.decode().split("\0") if (REPOSITORY / path).is_file()}
        for path in paths:
            content, copy = (REPOSITORY / path).read_bytes(), self.directory / path
            if not copy.exists() or copy.read_bytes() != content:
                copy.parent.mkdir(parents=True, exist_ok=True)
                copy.write_bytes(content)
                copy.chmod((REPOSITORY / path).stat().st_mode)
        for directory in ("src", "tests", "proto"):
            for copy in (self.directory / directory).rglob("*.*"):
                if copy.is_file() and str(copy.relative_to(self.directory)) not in paths:
                    copy.unlink()

    @contextlib.contextmanager
    def apply_edits(self, edits: list[Edit]) -> Iterator[None]:
        """Applies `edits` for the duration of the context."""
        originals = {edit["file"]: (self.directory / edit["file"]).read_text() for edit in edits}
        try:
            self._write_files(compute_edited_texts(edits, self.directory))
            yield
        finally:
            self._write_files(originals)

    def build_target(self, target: str) -> None:
        result = subprocess.run(["scripts/build.sh", target], cwd=self.directory, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        if result.returncode != 0:
            sys.exit(f"{result.stdout}\nerror: the build of target={target} failed")

    def _write_files(self, texts: dict[str, str]) -> None:
        for path, text in texts.items():
            (self.directory / path).write_text(text)
