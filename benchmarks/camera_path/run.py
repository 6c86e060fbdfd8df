#!/usr/bin/python3
"""Runs one brain with Python workers under arms that send three JPEG frames; prints one JSON line.

The last --brain-cores cores of the affinity mask run the brain and its workers, and the others run
the arms. With --surge-arms, more arms join for the middle third of the measured time. The exit
status is 1 if an image or an arm's final position was wrong. Build the targets fleetbrain and
camera_load first.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster  # noqa: E402

RECOVERY_WINDOW_S = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--brain-checkout", type=Path, default=SOURCE_DIRECTORY,
                        help="a built checkout, for comparing releases")
    parser.add_argument("--arms", type=int, default=100)
    parser.add_argument("--surge-arms", type=int, default=0)
    parser.add_argument("--size", default="224x224", help="WIDTHxHEIGHT")
    parser.add_argument("--request-bytes", type=int, default=30000)
    parser.add_argument("--clips", type=Path, nargs="+", default=[],
                        help="videos that replace the synthetic frames; needs ffmpeg")
    parser.add_argument("--batch-ms", type=float, default=5)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--brain-cores", type=int, default=10)
    parser.add_argument("--warm-up-s", type=float, default=5)
    parser.add_argument("--duration-s", type=float, default=5)
    return parser.parse_args()


def configure_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cluster.edit_config("workers = 1", f"workers = {arguments.workers}")
    cluster.edit_config('kind = "simulated"', 'kind = "python"')
    command = [sys.executable, "-B", str(Path(__file__).resolve().with_name("timed_policy.py")),
               str(arguments.batch_ms), str(cluster.directory)]
    with cluster.config_path.open("a") as file:
        file.write(f"\n[policy.python]\ncommand = {json.dumps(command)}\n")


def write_frames(path: Path, arguments: argparse.Namespace) -> None:
    """Writes one RGB frame for each second of the clips."""
    with path.open("wb") as file:
        for clip in arguments.clips:
            subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", clip, "-r", "1", "-s",
                            arguments.size, "-f", "rawvideo", "-pix_fmt", "rgb24", "-"],
                           stdout=file, check=True)


def read_logs(directory: Path) -> list[Any]:
    return [np.fromfile(path).reshape(-1, 4) for path in directory.glob("calls-*")]


def summarize_surge(directory: Path, times_s: list[float]) -> dict[str, float]:
    """`times_s` are the bounds of the intervals before, during and after the surge."""
    calls = np.concatenate([log[log[:, 0] > 0] for log in read_logs(directory)])

    def compute_rate(start_s: float, end_s: float) -> int:
        request_count = calls[(calls[:, 0] >= start_s) & (calls[:, 0] < end_s), 2].sum()
        return round(float(request_count) / (end_s - start_s))

    report = {f"{name}_hz": compute_rate(*times_s[index:index + 2])
              for index, name in enumerate(("before", "surge", "after"))}
    slow_times_s = [time_s + RECOVERY_WINDOW_S - times_s[2]
                    for time_s in np.arange(times_s[2], times_s[3] - RECOVERY_WINDOW_S, 0.1)
                    if compute_rate(time_s, time_s + RECOVERY_WINDOW_S) < 0.9 * report["before_hz"]]
    return {**report, "recovery_s": round(max(slow_times_s, default=0), 1)}


def summarize_calls(directory: Path, start_s: float, end_s: float,
                    batch_ms: float) -> dict[str, float]:
    logs = read_logs(directory)
    measured = [log[(log[:, 0] >= start_s) & (log[:, 0] < end_s)] for log in logs]
    calls = np.concatenate(measured)
    gaps_ms = 1e3 * np.concatenate([log[1:, 0] - log[:-1, 1] for log in measured])
    call_ms = 1e3 * (calls[:, 1] - calls[:, 0]).mean()
    return {"request_hz": round(calls[:, 2].sum() / (end_s - start_s)),
            "model_busy": round(batch_ms / (call_ms + gaps_ms.mean()), 3),
            "gap_p50_ms": round(np.median(gaps_ms), 2),
            "batch_size": round(calls[:, 2].mean(), 1),
            "wrong_image_count": int(sum(log[:, 3].sum() for log in logs))}


def measure_brain(cluster: LocalCluster, arguments: argparse.Namespace,
                  frames_path: Path) -> dict[str, float]:
    credentials = cluster.directory / "robots"
    cluster.run_command("robot", "enroll", "north",
                        f"0-{arguments.arms + arguments.surge_arms - 1}",
                        "--output-directory", credentials)
    paths = list(credentials.glob("*.toml"))

    def make_command(warm_up_s: float, duration_s: float, arm_paths: list[Path]) -> list[str]:
        return list(map(str, [BINARY_DIRECTORY / "camera_load", warm_up_s, duration_s,
                              *arguments.size.split("x"), arguments.request_bytes, frames_path,
                              *arm_paths]))

    command = make_command(arguments.warm_up_s, arguments.duration_s, paths[:arguments.arms])
    surge_report = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        start_s = float(process.stdout.readline())
        end_s = start_s + arguments.duration_s
        if arguments.surge_arms > 0:
            third_s = arguments.duration_s / 3
            time.sleep(max(0, start_s + third_s - time.clock_gettime(time.CLOCK_BOOTTIME)))
            output = subprocess.check_output(make_command(0, third_s, paths[arguments.arms:]))
            surge_start_s = float(output.splitlines()[0])
        report = json.loads(process.stdout.readline())
    if arguments.surge_arms > 0:
        surge_report = summarize_surge(cluster.directory,
                                       [start_s, surge_start_s, surge_start_s + third_s, end_s])
    return {**summarize_calls(cluster.directory, start_s, end_s, arguments.batch_ms), **report,
            **surge_report}


def main() -> None:
    arguments = parse_arguments()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < arguments.brain_cores < len(cores):
        sys.exit(f"--brain-cores is {arguments.brain_cores}, expected 1 to {len(cores) - 1}")
    checkout = arguments.brain_checkout.resolve()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), 1, binary_directory=checkout / "build/release/bin")
        write_frames(cluster.directory / "frames", arguments)
        configure_cluster(cluster, arguments)
        cluster.bootstrap_brains()
        try:
            os.sched_setaffinity(0, cores[-arguments.brain_cores:])
            cluster.start_brain(0, {"PYTHONPATH": str(checkout / "python"),
                                    "OPENBLAS_NUM_THREADS": "1"})
            os.sched_setaffinity(0, cores[:-arguments.brain_cores])
            cluster.wait_until_ready()
            report = measure_brain(cluster, arguments, cluster.directory / "frames")
        finally:
            cluster.stop_brains()
    print(json.dumps(report))
    sys.exit(report["wrong_image_count"] + report["wrong_position_count"] > 0)


if __name__ == "__main__":
    main()
