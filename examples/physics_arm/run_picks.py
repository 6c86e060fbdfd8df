"""Runs one pick for each fault. Fails on a dropped item, excess speed or a wrong pick count."""

import argparse
import math
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from arm_model import ITEM_COLORS, PLANNED_JOINT_SPEED, PLANNED_TOOL_SPEED
from cameras import write_video
from cluster import Cluster
from faults import FAULTS, GRIPPER_NOISE
from image_monitor import COLUMN_TITLES, ImageMonitor
from link_relay import Link
from pick_monitor import LIFTED_HEIGHT, PickMonitor
from work_cell import TIMEOUT_S, VIDEO_PERIOD_S, WorkCell

ITEM_POSITIONS = ((0.45, -0.22), (0.52, -0.18), (0.4, -0.26))
FAULT_DISTANCE = 0.08  # A fault starts once the item is this many metres nearer to the bins.


def get_item(index: int) -> tuple[tuple[float, float], str]:
    """Returns the position and the color of the item of a pick."""
    return ITEM_POSITIONS[index % len(ITEM_POSITIONS)], list(ITEM_COLORS)[index % len(ITEM_COLORS)]


def run_pick(cell: WorkCell, cluster: Cluster, index: int, fault_name: str) -> list[str]:
    """Returns the violations."""
    simulation = cell.simulation
    position, color = get_item(index)
    simulation.present_item(position, color)
    cell.monitor = monitor = PickMonitor()
    # API calls block, so they run beside the simulation.
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(
            cluster.client.submit_task, f"pick-{index}",
            payload={"item": position, "has_gripper_noise": fault_name == GRIPPER_NOISE})
        cell.run_until(submission.done, "the task's submission")
        submission.result()
        cell.run_until(lambda: monitor.has_dropped_item or
                       simulation.get_item_position()[1] > position[1] + FAULT_DISTANCE, "a grasp")
        cell.caption = f"fault: {fault_name}"
        if inject_fault := FAULTS[fault_name]:
            inject_fault(cell, cluster)
        cell.run_until(lambda: monitor.has_dropped_item or (
            simulation.is_item_in_bin() and
            simulation.get_measurement().tool_position[2] > 3 * LIFTED_HEIGHT), "the placement")
        cell.caption = ""
        if violations := monitor.find_violations():
            return violations
        feed = executor.submit(read_picked_ids, cluster, index + 1)
        cell.run_until(feed.done, "the pick feed")
    expected_ids = [f"pick-{number}" for number in range(index + 1)]
    return [] if feed.result() == expected_ids else [f"the pick feed is {feed.result()}"]


def read_picked_ids(cluster: Cluster, expected_count: int) -> list[str]:
    page = cluster.client.read_picks()
    picks = list(page.picks)
    if len(picks) < expected_count:
        picks += cluster.client.read_picks(page.next, wait_s=TIMEOUT_S / 3).picks
    return [pick.task_id for pick in picks]


def run_picks(cell: WorkCell, cluster: Cluster, fault_names: list[str]) -> list[str]:
    """Returns the violations of the first pick that has any."""
    print(f"{'fault':14} {'joint rad/s':>11} {'tool m/s':>9} {'weakest grip N':>15}", COLUMN_TITLES)
    print(f"{'(plan)':14} {PLANNED_JOINT_SPEED:11.2f} {PLANNED_TOOL_SPEED:9.2f}")
    for index, fault_name in enumerate(fault_names):
        cell.image_monitor = ImageMonitor()
        try:
            violations = run_pick(cell, cluster, index, fault_name)
        except TimeoutError as error:
            violations = [str(error)]
        monitor, speeds = cell.monitor, cell.monitor.speeds
        print(f"{fault_name:14} {speeds.max_joint_speed:11.2f} {speeds.max_tool_speed:9.2f} "
              f"{monitor.min_gripping_force:15.1f}", cell.image_monitor.format_columns(),
              flush=True)
        if violations:
            return violations
    return []


def main() -> None:
    parser = argparse.ArgumentParser(prog="run.sh", description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS),
                        help="default: all")
    parser.add_argument("--link-mbit-s", type=float, default=math.inf,
                        help="the rate of the robot's link; default: no limit")
    parser.add_argument("--codec", choices=("jpeg", "video"), default="jpeg",
                        help="of the cameras; default: %(default)s")
    parser.add_argument("--output-directory", type=Path, default=Path("out/physics_arm"),
                        help="for the video and the cluster's files; default: %(default)s")
    arguments = parser.parse_args()
    if not arguments.link_mbit_s > 0:
        parser.error(f"--link-mbit-s={arguments.link_mbit_s}, expected more than 0")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=arguments.output_directory.resolve()))
    with closing(Cluster(directory, Link(arguments.link_mbit_s))) as cluster:
        with closing(WorkCell(cluster.start_site(), directory / "journal",
                              arguments.codec)) as cell:
            violations = run_picks(cell, cluster, arguments.faults)
    video_path = arguments.output_directory / "picks.gif"
    write_video(video_path, cell.video_scenes, VIDEO_PERIOD_S)
    print(f"video: {video_path}")
    if violations:
        sys.exit(f"FAIL: {'; '.join(violations)}. The logs are in {directory}")
    shutil.rmtree(directory)
    print(f"PASS: {len(arguments.faults)} items sorted, each counted once")


if __name__ == "__main__":
    main()
