#!/usr/bin/python3
"""Runs the cases against the release build, each in a network namespace of its own. Needs root.

A case is a name, a directory beside this file, or a path; the default is all of them. Exits 0 if
every case passes. scripts/test_cases.sh builds what they need, and passes its arguments on.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = CASES_DIRECTORY.parents[1]
MODULE_PATHS = sorted(CASES_DIRECTORY.glob("*/*.py"))
CASE_PATHS = [path for path in MODULE_PATHS if not path.stem.endswith(("_support", "_harness"))]
CASE_TIMEOUT_S = 400
CORES_PER_CASE = 2
VERDICT_BY_EXIT_STATUS = {0: "PASS", 1: "FAIL"}


def find_cases(name: str) -> list[Path]:
    if Path(name).is_file():
        return [Path(name).resolve()]
    return ([path for path in CASE_PATHS if name in (path.stem, path.parent.name)] or
            sys.exit(f"error: case={name} does not exist"))


def run_case(case_path: Path, options: argparse.Namespace) -> str:
    """Returns PASS, FAIL, or ERROR if the case has reached no verdict."""
    project_directory = options.project.resolve()
    module_directories = [
        project_directory / "build/release/python", project_directory / "examples/toy_arm",
        *sorted({path.parent for path in MODULE_PATHS})]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, module_directories)),
                   "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1",
                   "CASE_CONTROL": str(int(options.control))}
    start_time_s = time.monotonic()
    result = subprocess.run(
        ["timeout", "--kill-after=10", str(CASE_TIMEOUT_S), "unshare", "--net",
         "sh", "-c", 'ip link set lo up && exec "$@"', "sh", "/usr/bin/python3", case_path,
         project_directory],
        env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True,
        errors="replace", check=False)
    (options.logs / f"{case_path.stem}.log").write_text(result.stderr + result.stdout)
    if options.verbose:
        print(result.stderr + result.stdout, end="", file=sys.stderr)
    last_line = (result.stdout.splitlines() or ["ERROR: no output"])[-1]
    print(f"{case_path.stem} ({time.monotonic() - start_time_s:.0f} s) {last_line}\n", end="",
          file=sys.stderr, flush=True)
    verdict = VERDICT_BY_EXIT_STATUS.get(result.returncode, "ERROR")
    return verdict if last_line.startswith(verdict) else "ERROR"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--control", action="store_true", help="leave each case's trigger out")
    parser.add_argument("--list", action="store_true", help="only print the path of each case")
    parser.add_argument("--verbose", action="store_true", help="print each case's output too")
    parser.add_argument("--jobs", type=int,
                        default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_CASE))
    parser.add_argument("--logs", type=Path, default=SOURCE_DIRECTORY / "build/cases",
                        help="the directory for each case's output")
    parser.add_argument("--project", type=Path, default=SOURCE_DIRECTORY,
                        help="the built source tree to test, such as build/released/0.4.0")
    return parser.parse_intermixed_args()


def main() -> int:
    options = parse_arguments()
    options.logs.mkdir(parents=True, exist_ok=True)
    case_paths = [path for name in options.cases for path in find_cases(name)] or CASE_PATHS
    if options.list:
        print(*(os.path.relpath(path) for path in case_paths), sep="\n")
        return 0
    with ThreadPoolExecutor(options.jobs) as executor:
        verdicts = list(executor.map(lambda path: run_case(path, options), case_paths))
    failures = [f"{path.stem} failed: {verdict}"
                for path, verdict in zip(case_paths, verdicts) if verdict != "PASS"]
    print(*failures, f"{len(failures)} of {len(case_paths)} cases failed", sep="\n")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
