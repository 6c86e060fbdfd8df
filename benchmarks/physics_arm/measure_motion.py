"""Compares the physics arm's motion under slow remote policies with the same policy run locally.

Fails on a dropped item, a speed above the plan's, an extra reversal, or too few picks per hour.
"""

import argparse
import itertools
import json
import math
import multiprocessing
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from cluster import Cluster, PolicyOptions
from link_relay import Link
from local_control import run_locally
from pick_series import AXIS_NAMES, PickSeries
from run_picks import get_item
from work_cell import WorkCell

LINK = Link(round_trip_s=0.02, loss_probability=0.01)
# The lowest fraction of the local picks per hour is interpolated between these inference times.
TARGET_TIMES_S, TARGET_FRACTIONS = (0.075, 0.3), (0.9, 0.75)


@dataclass
class RemoteRun:
    series: PickSeries
    max_commanded_speed: float = 0
    fallback_fraction: float = 0


def submit_tasks(cluster: Cluster, indexes: range) -> None:
    for index in indexes:
        position, _ = get_item(index)
        cluster.client.submit_task(f"pick-{index}",
                                   payload={"item": position, "prompt": json.dumps(position)})


@contextmanager
def start_cell(policy: PolicyOptions) -> Iterator[tuple[WorkCell, Cluster]]:
    with (tempfile.TemporaryDirectory() as directory,
          closing(Cluster(Path(directory), LINK, policy)) as cluster,
          closing(WorkCell(cluster.start_site(), Path(directory) / "journal")) as cell):
        yield cell, cluster


def run_remotely(policy: PolicyOptions, pick_count: int) -> RemoteRun:
    with start_cell(policy) as (cell, cluster):
        return run_series(cell, cluster, pick_count)


def run_series(cell: WorkCell, cluster: Cluster, pick_count: int) -> RemoteRun:
    cell.monitor = series = PickSeries(cell.simulation, pick_count)
    run = RemoteRun(series)

    def poll_release() -> bool:
        if cell.command:
            run.max_commanded_speed = max(run.max_commanded_speed,
                                          np.abs(cell.command.velocities[:-1]).max())
        return series.has_ended() or series.get_item_index() > index

    try:
        # The ledger can take back a task during the arm's start, which would reorder a queue.
        submit_tasks(cluster, range(1))
        cell.run_until(lambda: math.isfinite(series.min_gripping_force), "the first grasp")
        with ThreadPoolExecutor(1) as executor:
            submission = executor.submit(submit_tasks, cluster, range(1, series.item_count))
            cell.run_until(submission.done, "the tasks' submission")
            submission.result()
        for index in range(series.item_count):
            cell.run_until(poll_release, f"the release of item {index}")
            if index == 0:
                del cell.image_monitor.fallback_flags[:-1]
    except TimeoutError as error:
        print(error, file=sys.stderr)
    run.fallback_fraction = float(np.mean(cell.image_monitor.fallback_flags))
    return run


def report_run(policy: PolicyOptions, run: RemoteRun, local: PickSeries) -> list[str]:
    """Prints a row of the table, and returns the violations."""
    series, speeds = run.series, run.series.speeds
    fraction = series.compute_picks_per_hour() / local.compute_picks_per_hour()
    extra_counts = np.maximum(series.reversals.counts - local.reversals.counts, 0)
    print(f"| {policy.kind} | {policy.inference_time_s * 1000:.0f} | {policy.worker_count} "
          f"| {series.compute_picks_per_hour():.0f} | {local.compute_picks_per_hour():.0f} "
          f"| {fraction:.0%} | {extra_counts.sum()} | {run.max_commanded_speed:.3f} "
          f"| {speeds.max_joint_speed:.2f} | {speeds.max_tool_speed:.2f} "
          f"| {run.fallback_fraction:.1%} |", flush=True)
    violations = series.find_violations()
    violations += [f"{count} extra reversals of {name}"
                   for name, count in zip(AXIS_NAMES, extra_counts) if count]
    min_fraction = float(np.interp(policy.inference_time_s, TARGET_TIMES_S, TARGET_FRACTIONS))
    if fraction < min_fraction:
        violations.append(f"{fraction:.1%} of the local rate, expected at least {min_fraction:.0%}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    kinds = ["python", "openpi"]
    parser.add_argument("--kinds", nargs="+", choices=kinds, default=kinds, help="policy adapters")
    parser.add_argument("--inference-ms", nargs="+", type=int, default=[75, 150, 250, 300],
                        help="durations of a call of the policy, in multiples of 5")
    parser.add_argument("--workers", nargs="+", type=int, default=[1, 4], help="of each brain")
    parser.add_argument("--picks", type=int, default=6, help="timed picks of each run")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs, of 2 cores each")
    arguments = parser.parse_args()
    if min(arguments.picks, arguments.jobs, *arguments.workers) < 1:
        parser.error("--picks, --jobs and --workers must be at least 1")
    if any(time_ms < 0 or time_ms % 5 for time_ms in arguments.inference_ms):
        parser.error(f"--inference-ms={arguments.inference_ms}, expected multiples of 5 from 0")
    times_s = [time_ms / 1000 for time_ms in arguments.inference_ms]
    failures = []
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as executor:
        local_runs = {(kind, time_s): executor.submit(run_locally, kind, time_s, arguments.picks)
                      for kind, time_s in itertools.product(arguments.kinds, times_s)}
        policies = itertools.starmap(
            PolicyOptions, itertools.product(arguments.kinds, times_s, arguments.workers))
        runs = {policy: executor.submit(run_remotely, policy, arguments.picks)
                for policy in policies}
        print("| Adapter | ms | Workers | Picks/h | Local | Ratio | Extra reversals "
              "| Commanded rad/s | Joint rad/s | Tool m/s | Fallback |\n" + "|---" * 11 + "|")
        for policy, run in runs.items():
            local = local_runs[policy.kind, policy.inference_time_s].result()
            if violations := report_run(policy, run.result(), local):
                failures.append(f"FAIL: {policy}: {'; '.join(violations)}")
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()
