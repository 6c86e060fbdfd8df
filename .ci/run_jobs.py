"""Runs the selected stages or jobs of CI, with the builds that they need. .ci/run calls it."""

import argparse
import fnmatch
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from job_queue import Job, JobQueue, JobResult
from jobs import create_jobs

LOG_DIRECTORY = Path("build/ci")
COSTS_PATH = Path(".ci/job_costs.txt")


def apply_costs(jobs: list[Job]) -> None:
    jobs_by_name = {job.name: job for job in jobs}
    for line in COSTS_PATH.read_text().splitlines():
        name, *figures = line.split()
        if job := jobs_by_name.get(name):
            job.expected_duration_s = float(figures[0])
            job.core_count = int(figures[1]) if figures[1:] else job.core_count


def select_jobs(jobs: list[Job], patterns: list[str]) -> list[Job]:
    selected_names = set() if patterns else {job.name for job in jobs if job.stage != "build"}
    for pattern in patterns:
        names = {job.name for job in jobs
                 if job.stage == pattern or fnmatch.fnmatchcase(job.name, pattern)}
        if not names:
            stages = " ".join(dict.fromkeys(job.stage for job in jobs))
            sys.exit(f"error: {pattern} matches no job, and is not one of the stages: {stages}")
        selected_names |= names
    selected_names |= {name for job in jobs if job.name in selected_names
                       for name in job.dependencies}
    return [job for job in jobs if job.name in selected_names]


def print_summary(results: list[JobResult], queue: JobQueue) -> None:
    log_paths = [queue.get_log_path(result.job) for result in results if result.duration_s]
    lines = {line for path in log_paths for line in path.read_text(errors="replace").splitlines()}
    for title, prefix in (("known failures", "known: "), ("skipped tests", "skipped: "),
                          ("notices", "notice: ")):
        print(f"== {title}", *sorted(line for line in lines if line.startswith(prefix)), sep="\n")
    print("== stages\nstage          jobs  failed  start_s  end_s  job_time_s  cpu_time_s")
    for stage in sorted({result.job.stage for result in results}):
        group = [result for result in results if result.job.stage == stage]
        print(f"{stage:13} {len(group):5} {sum(bool(result.failure) for result in group):7} "
              f"{min(result.start_time_s for result in group):8.0f} "
              f"{max(result.start_time_s + result.duration_s for result in group):6.0f} "
              f"{sum(result.duration_s for result in group):11.0f} "
              f"{sum(result.cpu_time_s for result in group):11.0f}")
    failures = [result for result in results if result.failure]
    for result in failures:
        print(f"FAILED {result.job.name}: {result.failure}")
    print(f"{len(results) - len(failures)} passed, {len(failures)} failed")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="STAGE|JOB",
                        help="a job's name may contain *; the default is every stage")
    parser.add_argument("--full", action="store_true",
                        help="add the other seeds, the largest fleets and the unaffected checks")
    parser.add_argument("--list", action="store_true", help="only print the names of the jobs")
    return parser.parse_intermixed_args()


def main() -> int:
    arguments = parse_arguments()
    jobs = select_jobs(create_jobs(arguments.full), arguments.patterns)
    if arguments.list:
        print(*(job.name for job in jobs), sep="\n")
        return 0
    apply_costs(jobs)
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    core_count = int(subprocess.check_output("scripts/job_count.sh"))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    queue = JobQueue(jobs, sorted(os.sched_getaffinity(0))[:core_count], LOG_DIRECTORY)
    results = queue.run_jobs()
    print_summary(results, queue)
    return int(any(result.failure for result in results))


if __name__ == "__main__":
    sys.exit(main())
