"""A copy of the repository that tools edit and build, so that the real source stays unchanged."""

import contextlib
import os
import queue
import re
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
IDENTIFIER = re.compile(r"\b[A-Za-z_]\w*")
# An edit that removes a rule often leaves a name unused.
WARNING_PRAGMAS = "".join(f'#pragma GCC diagnostic ignored "-W{name}"\n' for name in (
    "unused-parameter", "unused-variable", "unused-function", "unused-but-set-variable",
    "parentheses", "implicit-fallthrough"))

# Has the keys `file`, `find` and `replace`. `find` must occur once; white space is ignored.
Edit = dict[str, str]
Item = TypeVar("Item")
Outcome = TypeVar("Outcome")


class BuildError(Exception):
    pass


def find_matches(find_text: str, texts: dict[str, str]) -> list[tuple[str, re.Match[str]]]:
    """An identifier of `find_text` that occurs in none of `texts` has been renamed. It matches any
    one identifier, which the group of its old name captures."""
    known_names = {name for text in texts.values() for name in IDENTIFIER.findall(text)}
    tokens = re.findall(r"\w+|\S", find_text)
    renamed = {name for name in IDENTIFIER.findall(find_text) if name not in known_names}
    if renamed == set(IDENTIFIER.findall(find_text)):
        renamed = set()
    pattern = r"\s*".join(
        re.escape(token) if token not in renamed
        else f"(?P={token})" if token in tokens[:index] else rf"\b(?P<{token}>\w+)\b"
        for index, token in enumerate(tokens))
    return [(path, match) for path, text in texts.items() for match in re.finditer(pattern, text)]


def compute_edited_texts(edits: list[Edit], source_directory: Path) -> dict[str, str]:
    """Returns the new text of each file that `edits` change. Exits if an edit does not apply.

    `file` is the end of a path below src/. If no such file holds `find`, the code has moved, and
    all of src/ is searched."""
    sources = {str(path.relative_to(source_directory)): path.read_text()
               for path in (source_directory / "src").rglob("*") if path.suffix in (".h", ".cpp")}
    edited_texts = {}
    for edit in edits:
        named_sources = {path: text for path, text in sources.items()
                         if Path(path).match(edit["file"])}
        matches = find_matches(edit["find"], named_sources)
        if len(matches) != 1:
            matches = find_matches(edit["find"], sources)
        if len(matches) != 1:
            sys.exit(f"error: {edit['find']!r} of file={edit['file']} occurs {len(matches)} times "
                     "in src/, expected 1")
        path, match = matches[0]
        new_names = match.groupdict()
        replacement = IDENTIFIER.sub(lambda name: new_names.get(name[0], name[0]), edit["replace"])
        sources[path] = edited_texts[path] = (
            match.string[:match.start()] + replacement + match.string[match.end():])
    return edited_texts


def get_job_count() -> int:
    return int(subprocess.check_output(REPOSITORY / "scripts/job_count.sh"))


def _list_git_paths(*arguments: str) -> list[str]:
    output = subprocess.check_output(["git", *arguments], cwd=REPOSITORY, text=True)
    return output.split("\0")[:-1]


def list_source_paths() -> list[str]:
    """Returns the repository's files, with new ones and without deleted ones."""
    paths = _list_git_paths("ls-files", "-z", "--cached", "--others", "--exclude-standard")
    return [path for path in paths if (REPOSITORY / path).is_file()]


def list_changed_paths(commit: str) -> set[str]:
    """Returns the files that differ from `commit`, or all files if the clone lacks `commit`."""
    try:
        return {*_list_git_paths("diff", "-z", "--name-only", "--no-renames", commit, "--"),
                *_list_git_paths("ls-files", "-z", "--others", "--exclude-standard")}
    except subprocess.CalledProcessError:
        return set(list_source_paths())


class SourceCopy:
    """The copy in build/NAME. Unchanged files keep their times, so builds are incremental."""

    def __init__(self, name: str) -> None:
        self.directory = REPOSITORY / "build" / name
        self.binary_directory = self.directory / "build/release/bin"
        self._build_command = ["scripts/build.sh"]

    def update_files(self) -> None:
        paths = set(list_source_paths())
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

    def apply_edits(self, edits: list[Edit]) -> contextlib.AbstractContextManager[None]:
        return self.replace_files(compute_edited_texts(edits, self.directory))

    @contextlib.contextmanager
    def replace_files(self, texts: dict[str, str]) -> Iterator[None]:
        """Replaces C++ files for the duration of the context."""
        originals = {path: (self.directory / path).read_text() for path in texts}
        try:
            self._write_files({path: WARNING_PRAGMAS + text for path, text in texts.items()})
            yield
        finally:
            self._write_files(originals)

    def build_target(self, *targets: str) -> None:
        # With these settings all copies share their entries in the compiler cache.
        environment = os.environ | {"CCACHE_BASEDIR": str(self.directory), "CCACHE_NOHASHDIR": "1"}
        result = subprocess.run([*self._build_command, *targets], cwd=self.directory, text=True,
                                env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                check=False)
        if result.returncode != 0:
            raise BuildError(f"the build of targets={targets} failed:\n{result.stdout}")
        # Later builds skip the package check and the configuration.
        self._build_command = ["cmake", "--build", "build/release", "--parallel",
                               str(get_job_count()), "--target"]

    def _write_files(self, texts: dict[str, str]) -> None:
        for path, text in texts.items():
            (self.directory / path).write_text(text)


class SourceCopyPool:
    """One copy that stays unchanged, and `worker_count` copies that are edited in parallel."""

    def __init__(self, name: str, worker_count: int, targets: list[str]) -> None:
        self.original = SourceCopy(f"{name}/original")
        self._worker_count = worker_count
        self._idle_copies: queue.SimpleQueue[SourceCopy] = queue.SimpleQueue()
        self.original.update_files()
        for index in range(worker_count):
            copy = SourceCopy(f"{name}/{index}")
            copy.update_files()
            self._idle_copies.put(copy)
        self.original.build_target(*targets)  # Fills the compiler cache for the other copies.

    def map_items(self, function: Callable[[SourceCopy, Item], Outcome],
                  items: Iterable[Item]) -> Iterator[Outcome]:
        def call_with_copy(item: Item) -> Outcome:
            copy = self._idle_copies.get()
            try:
                return function(copy, item)
            finally:
                self._idle_copies.put(copy)

        with ThreadPoolExecutor(self._worker_count) as executor:
            yield from executor.map(call_with_copy, items)
