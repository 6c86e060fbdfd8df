#!/usr/bin/python3
"""Shows that the checks catch bugs: applies each bug of bugs.toml to a copy of the source, builds
it and runs the bug's detectors. Prints a Markdown table, and exits 1 if a detector misses a bug."""

import argparse
import contextlib
import dataclasses
import re
import subprocess
import sys
import threading
import tomllib
from collections.abc import Generator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY / "scripts"))

from source_copy import (BuildError, Edit, SourceCopy, SourceCopyPool,  # noqa: E402
                         compute_edited_texts, get_job_count, list_changed_paths)

JOBS_PER_COPY = 4
SIMULATOR_DIRECTORIES = ("src/sim/checker/", "src/sim/fuzz/")
MAX_MESSAGE_LENGTH = 110
# A failure to recover after the faults does not count for a bug that loses data.
SAFETY_FINDINGS = r"^(?!P4|no convergence|CHECK)"


@dataclasses.dataclass
class Bug:
    name: str
    rule: str
    description: str
    detectors: list[str]
    edits: list[Edit]
    expected: str = SAFETY_FINDINGS


# Yields a seed and its failure message. A detector without seeds uses the seed 1. Closing the
# generator ends the detector's process.
Failures = Generator[tuple[int, str], None, None]


def load_bugs() -> list[Bug]:
    catalog = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    return [Bug(**fields) for fields in catalog["bugs"]]


def select_affected_bugs(bugs: list[Bug], commit: str) -> list[Bug]:
    changed_paths = list_changed_paths(commit)
    old_catalog = subprocess.run(["git", "show", f"{commit}:tests/planted_bugs/bugs.toml"],
                                 cwd=REPOSITORY, capture_output=True, text=True, check=False).stdout
    old_bugs = [Bug(**fields) for fields in tomllib.loads(old_catalog).get("bugs", ())]
    has_new_checker = any(path.startswith(SIMULATOR_DIRECTORIES) for path in changed_paths)
    has_new_tests = any(path.startswith("tests/raft/") for path in changed_paths)
    changed_targets = {"fleetsim": has_new_checker, "raft_test": has_new_tests}
    return [bug for bug in bugs if bug not in old_bugs or
            any(changed_targets.get(get_target(detector)) for detector in bug.detectors) or
            changed_paths & compute_edited_texts(bug.edits, REPOSITORY).keys()]


def get_target(detector: str) -> str:
    kind, *parameters = detector.split(":")
    return parameters[0] if kind == "test" else "raft_test" if kind == "raft" else "fleetsim"


def run_detector(copy: SourceCopy, detector: str, first_seed: int, last_seed: int) -> Failures:
    kind, *parameters = detector.split(":")
    if kind == "fuzz":
        options = ["fuzz", "--seeds", f"{first_seed}-{last_seed}", "--jobs", str(JOBS_PER_COPY),
                   "--max-failures", str(last_seed)]
        failure_pattern = r"^seed \d+ failed: (.*)"
    elif kind == "raft":
        options = ["--gtest_filter=*.IsSafe*"]
        failure_pattern = r"(?:^failure=|(?=CHECK failed))(.+)"
    elif kind == "scenario":
        # Threads run the unchanged copy concurrently, so each has its own output directory.
        options = ["run", parameters[0], "--virtual", "--threads", "1",
                   "--output", f"build/runs/{threading.current_thread().name}"]
        failure_pattern = r"^violation: (.*)"
    else:
        options = [f"--gtest_filter={parameters[1]}"]
        failure_pattern = r"^\[  FAILED  \] (\S+\.\S+)"
    environment = {"RAFT_FIRST_SEED": str(first_seed), "RAFT_LAST_SEED": str(last_seed)}
    with subprocess.Popen([str(copy.binary_directory / get_target(detector)), *options],
                          env=environment, cwd=copy.directory, text=True, errors="replace",
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            seed = 1
            for line in process.stdout or ():
                if seed_match := re.match(r"seed[ =](\d+)", line):
                    seed = int(seed_match[1])
                if failure := re.search(failure_pattern, line):
                    yield seed, failure[1]
        finally:
            process.kill()


@dataclasses.dataclass
class BugTester:
    original: SourceCopy
    seed_count: int

    def passes_without_bug(self, detector: str, seed: int) -> bool:
        return not list(run_detector(self.original, detector, seed, seed))

    def find_catch(self, copy: SourceCopy, bug: Bug, detector: str) -> tuple[int, str] | None:
        try:
            copy.build_target(get_target(detector))
        except BuildError as error:
            print(f"error: bug {bug.name}: {error}", file=sys.stderr)
            return None
        expected = "" if detector.startswith("test:") else bug.expected
        with contextlib.closing(run_detector(copy, detector, 1, self.seed_count)) as failures:
            for seed, message in failures:
                if re.search(expected, message) and self.passes_without_bug(detector, seed):
                    return seed, message
        return None

    def test_bug(self, copy: SourceCopy, bug: Bug) -> list[tuple[int, str] | None]:
        """Returns the catch of each detector."""
        with copy.apply_edits(bug.edits):
            return [self.find_catch(copy, bug, detector) for detector in bug.detectors]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant (default: all)")
    parser.add_argument("--check-edits", action="store_true",
                        help="only check that every edit still applies")
    parser.add_argument("--affected", metavar="COMMIT",
                        help="only the bugs whose entry, files or detector differ from COMMIT")
    parser.add_argument("--seed-count", type=int, default=10000,
                        help="the most seeds that a simulation may use to catch a bug")
    parser.add_argument("--jobs", type=int, default=get_job_count())
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    bugs = [bug for bug in load_bugs() if not arguments.names or bug.name in arguments.names]
    if unknown_names := set(arguments.names) - {bug.name for bug in bugs}:
        sys.exit(f"error: bugs.toml has no bug named {', '.join(sorted(unknown_names))}")
    for bug in bugs:
        compute_edited_texts(bug.edits, REPOSITORY)
    if arguments.check_edits:
        print(f"The edits of {len(bugs)} bugs apply.")
        return 0
    if arguments.affected and not (bugs := select_affected_bugs(bugs, arguments.affected)):
        print(f"No bug is affected by the changes since commit={arguments.affected}.")
        return 0

    targets = sorted({get_target(detector) for bug in bugs for detector in bug.detectors})
    worker_count = max(1, min(len(bugs), arguments.jobs // JOBS_PER_COPY))
    pool = SourceCopyPool("planted_bugs", worker_count, targets)
    tester = BugTester(pool.original, arguments.seed_count)
    print("| Rule | Bug | Detector | Seed | Finding |\n|---|---|---|---|---|", flush=True)
    missed_names = []
    for bug, catches in zip(bugs, pool.map_items(tester.test_bug, bugs)):
        for detector, catch in zip(bug.detectors, catches):
            seed, message = catch or ("MISSED", "")
            print(f"| {bug.rule} | {bug.description} | `{detector}` | {seed} | "
                  f"{message[:MAX_MESSAGE_LENGTH]} |", flush=True)
        if None in catches:
            missed_names.append(bug.name)
    print(f"\n{len(bugs) - len(missed_names)} of {len(bugs)} bugs were caught by all of their "
          f"detectors. Missed: {', '.join(missed_names) or 'none'}.")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
