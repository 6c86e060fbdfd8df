"""The jobs of each stage of CI; see .ci/README.md."""

import json
import re
import shlex
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from job_queue import Job

BUILD = "build/release"
# A scenario with more robot-seconds runs on one seed, and on the others only in the full run.
LARGE_SCENARIO_ROBOT_SECONDS = 20_000
LARGEST_FLEET_ROBOT_COUNT = 10_000
RELEASED_PROJECT = re.compile(r'get_released_project\("(.*?)"\)')
# Only the full run has these tests, and the regression scenarios, under ThreadSanitizer.
SINGLE_THREADED_LABELS = {"api", "ledger", "motion", "placement", "protocol", "raft",
                          "sim_conventional", "sim_world"}
ALL_CORES = 1024
CHECK_SKIPS = "scripts/check_skips.sh .ci/allowed_skips.txt"
SYSTEM_TESTS = r"^(system|sdk|audit)\."
REGRESSIONS_TEST = "sim_virtual.regressions"
# The consensus and permit simulations are slow under a sanitizer or an emulator; the release build
# runs all their seeds.
SEED_LIMITS = {"asan": {"RAFT_LAST_SEED": "30", "PERMIT_LAST_SEED": "20"},
               "tsan": {"RAFT_LAST_SEED": "3", "PERMIT_LAST_SEED": "10"},
               "aarch64": {"PERMIT_LAST_SEED": "10"}}


def create_shell_command(script: str) -> list[str]:
    return ["bash", "-e", "-o", "pipefail", "-c", script]


def create_checked_command(stage: str, script: str, is_partial: bool = False) -> list[str]:
    return create_shell_command(f"scripts/check_expected_failures.py {'--partial' * is_partial} "
                                f".ci/expected_failures.txt {stage} {script}")


def create_build_jobs() -> Iterator[Job]:
    # Nearly every job waits for this one, so it has the host first.
    yield Job(BUILD, ["scripts/build.sh", "all"], has_own_cores=True, core_count=ALL_CORES)
    for preset in ("asan", "tsan"):
        yield Job(f"build/{preset}", ["scripts/build.sh", "--preset", preset, "all"], core_count=12)
    yield Job("build/aarch64", ["scripts/build.sh", "--preset", "aarch64"], core_count=4)
    yield Job("build/fuzz", ["scripts/build.sh", "--preset", "fuzz", "fuzzers"], core_count=4)
    for version in ("0.4.0", "0.3.0"):
        yield Job(f"build/{version}", ["scripts/build_release.sh", version], core_count=6)


def create_unit_test_job(stage: str, preset: str, selection: str = "") -> Job:
    script = (f"scripts/test.sh --preset {preset} -E '{SYSTEM_TESTS}|^{REGRESSIONS_TEST}$' "
              f"{selection}\n"
              f"{CHECK_SKIPS} {preset} build/{preset}/test_output.log")
    return Job(f"{stage}/unit", create_shell_command(script), [f"build/{preset}"],
               has_own_cores=True, core_count=6, environment=SEED_LIMITS.get(preset, {}))


def create_ctest_jobs(stage: str, preset: str, selection: list[str],
                      has_own_cores: bool = True) -> Iterator[Job]:
    """Yields one job for each selected CTest test. CTest cannot run twice in one directory."""
    subprocess.run(["cmake", "--preset", preset], stdout=subprocess.DEVNULL, check=True)
    listing = subprocess.check_output(
        ["ctest", "--test-dir", f"build/{preset}", "--show-only=json-v1", *selection])
    tests = json.loads(listing)["tests"]
    if not tests:
        raise SystemExit(f"error: preset={preset} has no test that matches {selection}")
    for test in tests:
        properties = {item["name"]: item["value"] for item in test["properties"]}
        name = f"{stage}/{test['name']}"
        prefix = shlex.quote(f"build/ci/{name}")
        command = shlex.join(["env", f"--chdir={properties['WORKING_DIRECTORY']}",
                              *properties.get("ENVIRONMENT", ()), *test["command"]])
        if preset != "release":
            option = "--reports-only" * ("real_time" in properties["LABELS"])
            command = f"scripts/run_sanitized.sh {option} {prefix}.reports {command}"
        script = f"{command}\n{CHECK_SKIPS} {preset} {prefix}.log"
        job = Job(name, create_shell_command(script), [f"build/{preset}"], has_own_cores,
                  properties["PROCESSORS"])
        if has_own_cores:
            job.timeout_s = properties["TIMEOUT"]
        yield job


def create_test_jobs(stage: str, preset: str) -> Iterator[Job]:
    yield create_unit_test_job(stage, preset)
    yield from create_ctest_jobs(stage, preset, ["-R", REGRESSIONS_TEST], has_own_cores=False)


def create_tsan_jobs(is_full: bool) -> Iterator[Job]:
    if is_full:
        yield from create_test_jobs("tsan", "tsan")
        return
    labels = {label for path in Path("tests").rglob("CMakeLists.txt")
              for label in re.findall(r"fleetbrain_add_test\((\w+)", path.read_text())}
    threaded_labels = "|".join(sorted(labels - SINGLE_THREADED_LABELS))
    yield create_unit_test_job("tsan", "tsan", f"-L '^({threaded_labels})$'")


def create_system_test_jobs(stage: str, preset: str) -> Iterator[Job]:
    for job in create_ctest_jobs(stage, preset, ["-R", SYSTEM_TESTS]):
        job.environment["AUDIT_CHECKS_TIMING"] = str(int(preset == "release"))
        yield job


def create_case_jobs(is_full: bool) -> Iterator[Job]:
    for name in subprocess.check_output(["tests/cases/run_cases.py", "--list"], text=True).split():
        path = Path(name)
        builds = [f"build/{version}" for version in RELEASED_PROJECT.findall(path.read_text())]
        if is_full or "build/0.3.0" not in builds:
            command = create_checked_command(
                "cases", f"tests/cases/run_cases.py --verbose {path.stem}", is_partial=True)
            yield Job(f"cases/{path.stem}", command, [BUILD, *builds], has_own_cores=True,
                      core_count=4)


def create_upgrade_jobs(is_full: bool) -> Iterator[Job]:
    builds = [BUILD, "build/0.4.0", *["build/0.3.0"] * is_full]
    for path in sorted(Path("tests/system/upgrade").glob("test_*.py")):
        # pytest exits 5 if -k leaves no test of a file.
        selection = "" if is_full else "-k 'not sdk_0_3_0' || (($? == 5))"
        command = create_shell_command(f"scripts/test_upgrade.sh --no-build {path} {selection}")
        yield Job(f"upgrade/{path.stem}", command, builds, has_own_cores=True, core_count=4)


def create_scenario_jobs(is_full: bool) -> Iterator[Job]:
    for path in sorted(Path("scenarios").rglob("*.toml")):
        scenario = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        robot_count = sum(site["robots"] * site.get("count", 1) for site in scenario["sites"])
        robot_seconds = robot_count * scenario["duration_s"]
        is_benchmark = path.parent.name == "limits"
        is_largest = robot_count > LARGEST_FLEET_ROBOT_COUNT
        is_large = robot_seconds > LARGE_SCENARIO_ROBOT_SECONDS
        if not is_full and (is_benchmark or is_largest):
            continue
        seeds = "1" if is_benchmark or (is_large and not is_full) else "1,2,3,4,5"
        name = f"scenarios/{path.relative_to('scenarios').with_suffix('')}"
        for job_seeds in seeds.split(",") if is_large else [seeds]:
            script = ('benchmarks/run_scenarios.py --virtual --jobs "$FLEETBRAIN_JOBS" '
                      f"--seeds {job_seeds} {path}")
            # The threads of one run poll at barriers, so they must not share cores.
            yield Job(name + f".{job_seeds}" * is_large,
                      create_checked_command("scenarios", script, is_partial=True), [BUILD],
                      has_own_cores=is_largest, core_count=5 if is_largest else 1,
                      expected_duration_s=robot_seconds / 1000 * len(job_seeds.split(",")))


def create_source_check_jobs(base_commit: str | None) -> Iterator[Job]:
    """Without `base_commit`, yields all. With it, only what the changes since then affect."""
    yield Job("lint/style", ["scripts/lint.sh", "--no-clang-tidy"])
    yield Job("planted_bugs/edits", ["tests/planted_bugs/plant_bugs.py", "--check-edits"])
    selection = ["--affected", base_commit] if base_commit else []
    yield Job("lint/clang_tidy", ["scripts/run_clang_tidy.py", *selection], [BUILD], core_count=10)
    yield Job("planted_bugs/detection", ["tests/planted_bugs/plant_bugs.py", *selection], [BUILD],
              core_count=16, environment={"FLEETBRAIN_JOBS": "16"})
    yield Job("models", ["scripts/check_models.sh", *selection], core_count=4)


def create_random_test_jobs(is_full: bool) -> Iterator[Job]:
    for stage, script, core_count in (
            ("seeds", "build/release/bin/fleetsim fuzz --seeds 1-3000 --max-failures 3000", 4),
            ("sweep", "benchmarks/workload_sweep/run.py --seeds 1-300", 6)):
        yield Job(stage, create_checked_command(stage, f'{script} --jobs "$FLEETBRAIN_JOBS"'),
                  [BUILD], core_count=core_count)
    script = "scripts/run_fuzzers.sh --fixed\n" + "scripts/run_fuzzers.sh 20" * is_full
    yield Job("decoders", create_shell_command(script), ["build/fuzz"], core_count=3)


def create_end_to_end_jobs() -> Iterator[Job]:
    for stage, command in (
            ("real_run", "build/release/bin/fleetsim run scenarios/small.toml --output out/small"),
            ("packages", "scripts/test_installation.sh packages"),
            ("python", "scripts/test_python_package.sh"),
            ("kubernetes", "scripts/test_kubernetes.sh"),
            ("recording", "scripts/test_recording_readers.sh"),
            ("physics", "examples/physics_arm/run.sh; printf t1+++++-----r | "
                        "examples/physics_arm/python.sh examples/physics_arm/take_over.py")):
        yield Job(stage, create_shell_command(command), [BUILD], has_own_cores=True, core_count=6)


def create_jobs(is_full: bool) -> list[Job]:
    base_commit = None if is_full else Path(".ci/last_full_run.txt").read_text().split()[-1]
    return [
        *create_build_jobs(),
        Job("test/job_queue", [sys.executable, "-Bm", "pytest", "-pno:cacheprovider", ".ci/tests"],
            environment={"PYTHONPATH": ".ci"}),
        *create_source_check_jobs(base_commit),
        *create_test_jobs("test", "release"),
        *create_test_jobs("asan", "asan"),
        *create_tsan_jobs(is_full),
        create_unit_test_job("aarch64", "aarch64"),
        *create_system_test_jobs("system", "release"),
        *create_system_test_jobs("asan_system", "asan"),
        *create_system_test_jobs("tsan_system", "tsan"),
        *create_case_jobs(is_full),
        *create_upgrade_jobs(is_full),
        *create_scenario_jobs(is_full),
        *create_random_test_jobs(is_full),
        *create_end_to_end_jobs(),
    ]
