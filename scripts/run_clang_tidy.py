#!/usr/bin/python3
"""Runs clang-tidy on each of the given C++ files, or on all of them. Exits 1 on any finding."""

import argparse
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from source_copy import REPOSITORY, get_job_count, list_changed_paths, list_source_paths

UNITY_DIRECTORY = REPOSITORY / "build/release"
CONFIGURATION_PATHS = {".clang-tidy", "CMakePresets.json", "cmake/toolchain_options.cmake"}
# In a unity build the .cpp files are included, so clang-tidy treats them as headers.
UNITY_OPTIONS = [
    "--checks=-bugprone-suspicious-include",
    "--header-filter=/(include/fleetbrain|src|tests|benchmarks|examples|python)/"
    r"[a-z_0-9/]*\.(h|cpp)$"]


def resolve_input(name: str) -> str:
    """Returns the repository's file from which a compiler input of the unity build derives."""
    path = (UNITY_DIRECTORY / name).resolve()
    if path.is_relative_to(UNITY_DIRECTORY):
        if path.name.endswith(".pb.h"):
            return "proto/" + path.name.replace(".pb.h", ".proto")
        if directive := re.match(r'#line 1 "(.*)"', path.read_text()):
            return directive[1]
    return str(path.relative_to(REPOSITORY)) if path.is_relative_to(REPOSITORY) else name


def read_unit_inputs() -> dict[str, set[str]]:
    """Maps each translation unit of the unity build to the repository's files that it reads."""
    listing = subprocess.check_output(["ninja", "-C", UNITY_DIRECTORY, "-t", "deps"], text=True)
    inputs_by_object = {
        block.partition(":")[0]: [name for name in re.findall(r"(?m)^ +(.*)", block)
                                  if not name.startswith("/usr/")]
        for block in listing.split("\n\n")}
    commands = json.loads((UNITY_DIRECTORY / "compile_commands.json").read_bytes())
    return {command["file"]: set(map(resolve_input, inputs_by_object[
                command["command"].partition(" -o ")[2].split()[0]]))
            for command in commands
            if command["file"].endswith((".cpp", ".cxx"))}


def select_units(changed_paths: set[str]) -> list[str]:
    """Returns the units that read a changed file, and the changed sources that no unit reads."""
    unit_inputs = read_unit_inputs()
    if changed_paths & CONFIGURATION_PATHS:
        changed_paths = set(list_source_paths())
    unbuilt_paths = changed_paths.difference(*unit_inputs.values())
    units = [unit for unit, inputs in unit_inputs.items() if inputs & changed_paths]
    units.sort(key=lambda unit: -len(unit_inputs[unit]))
    return units + [path for path in unbuilt_paths if path.endswith(".cpp") and Path(path).exists()]


def check_file(path: str, options: list[str]) -> bool:
    process = subprocess.run(
        ["clang-tidy-16", "--quiet", "--extra-arg=-Wno-unknown-warning-option", *options, path],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if process.returncode != 0:
        print(process.stdout, end="", flush=True)
    return process.returncode == 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", metavar="FILE")
    parser.add_argument("--changed", metavar="COMMIT", help="the files that differ from COMMIT")
    parser.add_argument("--affected", metavar="COMMIT",
                        help="the units of the unity build that read such a file")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.affected:
        subprocess.run([REPOSITORY / "scripts/build.sh", "all"], stdout=subprocess.DEVNULL,
                       check=True)
        options = ["-p", str(UNITY_DIRECTORY), *UNITY_OPTIONS]
        paths = select_units(list_changed_paths(arguments.affected))
    else:
        # Generates the headers, and one compile command for each file.
        subprocess.run([REPOSITORY / "scripts/build.sh", "--preset", "incremental",
                        "fleetbrain_proto"], stdout=subprocess.DEVNULL, check=True)
        options = ["-p", str(REPOSITORY / "build/incremental")]
        candidates = (list_changed_paths(arguments.changed) & set(list_source_paths())
                      if arguments.changed else list_source_paths())
        paths = arguments.paths or [str(REPOSITORY / path) for path in candidates
                                    if path.endswith(".cpp")]
        # Largest first, so that no long job starts last.
        paths.sort(key=lambda path: (-Path(path).stat().st_size, path))
    shard_index, shard_count = arguments.shard
    with ThreadPoolExecutor(get_job_count()) as executor:
        results = list(executor.map(lambda path: check_file(path, options),
                                    paths[shard_index::shard_count]))
    print(f"clang-tidy: {results.count(False)} of {len(results)} translation units have findings")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
