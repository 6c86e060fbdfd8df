"""Runs jobs in parallel, longest first, and reports each one when it ends.

A job that depends on the wall clock has its own cores, network and processes. Every other job
is a batch job. It runs under SCHED_IDLE, so it gets only the time that the former leave unused.
"""

import contextlib
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

POLL_INTERVAL_S = 0.1
# Batch jobs have phases with only one thread.
BATCH_THREADS_PER_CORE = 1.25
# A brain looks for other brains in /proc, so a job must not see the processes of another. The shell
# stays as process 1 of the namespace, and reaps orphans. libfaketime names files in /dev/shm after
# process ids, which repeat between the namespaces.
NAMESPACE_LAUNCHER = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c",
                      'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "bash"]
MAX_LINE_LENGTH = 300
FAILURE_LINE = re.compile(
    r"^(error:|FAILED|ERROR) | error: |^\s+\d+ - .* \((Failed|Timeout|Sub|SEG|Not Run)")


@dataclass
class Job:
    name: str  # STAGE or STAGE/PART.
    command: list[str]
    dependencies: list[str] = field(default_factory=list)
    has_own_cores: bool = False
    core_count: int = 1
    expected_duration_s: float = 60
    timeout_s: float = 3600
    environment: dict[str, str] = field(default_factory=dict)

    @property
    def stage(self) -> str:
        return self.name.partition("/")[0]


@dataclass
class JobResult:
    job: Job
    failure: str  # Empty if the job has passed.
    start_time_s: float
    duration_s: float = 0
    cpu_time_s: float = 0


@dataclass
class RunningJob:
    job: Job
    process: subprocess.Popen[bytes]
    cores: list[int]
    start_time_s: float
    has_timed_out: bool = False

    def kill_processes(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)


def sort_jobs(jobs: list[Job]) -> list[Job]:
    """Sorts by the expected time from a job's start to the end of all jobs that depend on it."""
    def compute_path_duration(job: Job) -> float:
        return job.expected_duration_s + max(
            (compute_path_duration(other) for other in jobs if job.name in other.dependencies),
            default=0)

    return sorted(jobs, key=compute_path_duration, reverse=True)


class JobQueue:
    def __init__(self, jobs: list[Job], cores: list[int], log_directory: Path) -> None:
        self._waiting_jobs = sort_jobs(jobs)
        self._job_count = len(jobs)
        self._core_count = len(cores)
        self._free_cores = list(cores)
        self._free_thread_count = int(len(cores) * BATCH_THREADS_PER_CORE)
        self._log_directory = log_directory
        self._running_jobs: list[RunningJob] = []
        self._results: dict[str, JobResult] = {}
        self._start_time_s = time.monotonic()

    def run_jobs(self) -> list[JobResult]:
        try:
            while self._waiting_jobs or self._running_jobs:
                self._start_ready_jobs()
                time.sleep(POLL_INTERVAL_S)
                for running_job in list(self._running_jobs):
                    self._poll_job(running_job)
        finally:
            for running_job in self._running_jobs:
                running_job.kill_processes()
        return list(self._results.values())

    def get_log_path(self, job: Job) -> Path:
        return self._log_directory / f"{job.name}.log"

    def _get_elapsed_time(self) -> float:
        return time.monotonic() - self._start_time_s

    def _start_ready_jobs(self) -> None:
        # No job passes an earlier one of its kind, which could otherwise wait for cores forever.
        blocked_kinds = set()
        for job in list(self._waiting_jobs):
            if job.has_own_cores in blocked_kinds or job.dependencies - self._results.keys():
                continue
            if failed_names := [name for name in job.dependencies if self._results[name].failure]:
                self._waiting_jobs.remove(job)
                self._record_result(JobResult(job, f"not run, because {failed_names[0]} failed",
                                              self._get_elapsed_time()))
            elif (len(self._free_cores) < self._get_core_count(job) if job.has_own_cores
                  else self._free_thread_count <= 0):
                blocked_kinds.add(job.has_own_cores)
            else:
                self._waiting_jobs.remove(job)
                self._start_job(job)

    def _get_core_count(self, job: Job) -> int:
        return min(job.core_count, self._core_count)

    def _start_job(self, job: Job) -> None:
        core_count = self._get_core_count(job)
        if job.has_own_cores:
            cores, self._free_cores = self._free_cores[:core_count], self._free_cores[core_count:]
            launcher = ["taskset", "--cpu-list", ",".join(map(str, cores)), *NAMESPACE_LAUNCHER]
        else:
            cores, launcher = [], ["chrt", "--idle", "0", "ionice", "--class", "idle"]
            self._free_thread_count -= core_count
        log_path = self.get_log_path(job)
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("wb") as log:
            # With autogroups, Linux gives each session an equal share of the CPU, whatever the
            # priority of its processes. All batch jobs therefore stay in this session.
            process = subprocess.Popen(
                [*launcher, *job.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env={**os.environ, "FLEETBRAIN_JOBS": str(core_count), **job.environment},
                start_new_session=job.has_own_cores,
                process_group=None if job.has_own_cores else 0)
        self._running_jobs.append(RunningJob(job, process, cores, self._get_elapsed_time()))

    def _poll_job(self, running_job: RunningJob) -> None:
        job, process = running_job.job, running_job.process
        duration_s = self._get_elapsed_time() - running_job.start_time_s
        process_id, wait_status, usage = os.wait4(process.pid, os.WNOHANG)
        if process_id == 0:
            if duration_s > job.timeout_s:
                running_job.has_timed_out = True
                running_job.kill_processes()
            return
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        running_job.kill_processes()
        self._running_jobs.remove(running_job)
        self._free_cores = sorted(self._free_cores + running_job.cores)
        self._free_thread_count += 0 if job.has_own_cores else self._get_core_count(job)
        failure = (f"exceeded timeout_s={job.timeout_s:.0f}" if running_job.has_timed_out
                   else f"exit status {process.returncode}" if process.returncode else "")
        self._record_result(JobResult(job, failure, running_job.start_time_s, duration_s,
                                      usage.ru_utime + usage.ru_stime))

    def _record_result(self, result: JobResult) -> None:
        self._results[result.job.name] = result
        verdict = f"FAILED: {result.failure}" if result.failure else "passed"
        print(f"[{len(self._results)}/{self._job_count} at {self._get_elapsed_time():.0f} s] "
              f"{result.job.name} ({result.duration_s:.0f} s, {result.cpu_time_s:.0f} s of CPU) "
              f"{verdict}", flush=True)
        if result.failure and result.duration_s:
            self._print_log_excerpt(result.job)

    def _print_log_excerpt(self, job: Job) -> None:
        log_path = self.get_log_path(job)
        lines = log_path.read_text(errors="replace").splitlines()
        excerpt = [line for line in lines[:-30] if FAILURE_LINE.search(line)][:30] + lines[-30:]
        print(*(f"    {line[:MAX_LINE_LENGTH]}" for line in excerpt), f"    See {log_path}",
              sep="\n", flush=True)
