#!/usr/bin/python3
"""Shows that the checks catch bugs: applies each bug of bugs.toml to a copy of the source, builds
it and runs the bug's detectors. Prints a Markdown table, and exits 1 if a detector misses a bug."""

import argparse
import dataclasses
import re
import subprocess
import sys
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY / "scripts"))

from source_copy import Edit, SourceCopy, compute_edited_texts  # noqa: E402

COPY = SourceCopy("planted_bugs")
# Failures beyond the first can be needed to find one that matches a bug's `expected`.
MAX_FAILURE_COUNT = 20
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


# Failure messages by seed. A detector without seeds uses the key 1.
Failures = dict[int, str]


def load_bugs() -> list[Bug]:
    catalog = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    return [Bug(**fields) for fields in catalog["bugs"]]


def run_program(name: str, *options: object,
                environment: dict[str, str] | None = None) -> tuple[int, str]:
    """Builds the program in the copy and runs it. Returns its exit status and output."""
    COPY.build_target(name)
    result = subprocess.run([str(COPY.binary_directory / name), *map(str, options)],
                            cwd=COPY.directory, env=environment, text=True, check=False,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return result.returncode, result.stdout


def run_fuzzer(arguments: argparse.Namespace) -> Failures:
    _, output = run_program("fleetsim", "fuzz", "--seeds",
                            f"1-{arguments.seed_count}", "--jobs", arguments.jobs,
                            "--max-failures", MAX_FAILURE_COUNT)
    return {int(seed): text for seed, text in re.findall(r"^seed (\d+) failed: (.*)", output, re.M)}


def run_raft_simulation(arguments: argparse.Namespace) -> Failures:
    _, output = run_program("raft_test", "--gtest_filter=*.IsSafe*",
                            environment={"RAFT_LAST_SEED": str(arguments.raft_seed_count)})
    return {int(seed_output.split()[0]): failure[1]
            for seed_output in output.split("\nseed=")[1:]
            if (failure := re.search(r"(?:^failure=|(?=CHECK failed))(.+)", seed_output, re.M))}


def run_scenario(path: str) -> Failures:
    status, output = run_program("fleetsim", "run", path, "--virtual",
                                 "--threads", 2, "--output", "build/run")
    violations = re.findall(r"\bP[1-7]\b.*", output)
    return {1: "\n".join(violations)} if status == 3 else {}


def run_detector(detector: str, arguments: argparse.Namespace) -> Failures:
    kind, *parameters = detector.split(":")
    if kind == "fuzz":
        return run_fuzzer(arguments)
    if kind == "raft":
        return run_raft_simulation(arguments)
    if kind == "scenario":
        return run_scenario(parameters[0])
    status, _ = run_program(parameters[0], f"--gtest_filter={parameters[1]}")
    return {1: "the test fails"} if status != 0 else {}


def find_first_catch(bug: Bug, detector: str, failures: Failures,
                     control_failures: Failures) -> tuple[int, str] | None:
    """Ignores the seeds that also fail without the bug."""
    expected = "" if detector.startswith("test:") else bug.expected
    catches = [(seed, line) for seed in sorted(failures.keys() - control_failures.keys())
               for line in failures[seed].splitlines() if re.search(expected, line)]
    return catches[0] if catches else None


def test_bug(bug: Bug, control_failures: dict[str, Failures],
             arguments: argparse.Namespace) -> bool:
    """Prints one row per detector. Returns whether all of them caught the bug."""
    is_caught = True
    with COPY.apply_edits(bug.edits):
        for detector in bug.detectors:
            failures = run_detector(detector, arguments)
            catch = find_first_catch(bug, detector, failures, control_failures[detector])
            seed, message = catch or ("MISSED", f"{len(failures)} other failures")
            print(f"| {bug.rule} | {bug.description} | `{detector}` | {seed} | "
                  f"{message[:MAX_MESSAGE_LENGTH]} |", flush=True)
            is_caught = is_caught and catch is not None
    return is_caught


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant (default: all)")
    parser.add_argument("--check-edits", action="store_true",
                        help="only check that every edit still applies")
    parser.add_argument("--seed-count", type=int, default=2000, help="of fleetsim fuzz")
    parser.add_argument("--raft-seed-count", type=int, default=1000, help="of the Raft simulation")
    parser.add_argument("--jobs", type=int,
                        default=subprocess.check_output(REPOSITORY / "scripts/job_count.sh",
                                                        text=True))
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

    COPY.update_files()
    control_failures = {detector: run_detector(detector, arguments)
                        for detector in sorted({name for bug in bugs for name in bug.detectors})}
    for detector, failures in control_failures.items():
        if failures:
            print(f"warning: without a bug, {detector} fails on seeds {sorted(failures)}",
                  file=sys.stderr)
    print("| Rule | Bug | Detector | First seed | Finding |\n|---|---|---|---|---|", flush=True)
    missed_names = [bug.name for bug in bugs if not test_bug(bug, control_failures, arguments)]
    print(f"\n{len(bugs) - len(missed_names)} of {len(bugs)} bugs were caught by all of their "
          f"detectors. Missed: {', '.join(missed_names) or 'none'}.")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
