"""Two arm types pick in one cluster, while a learned policy is rolled out to one of them."""

import itertools
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from arm_model import ARMS_BY_POOL, SEVEN_AXIS_ARM, SIX_AXIS_ARM, Arm
from cloned_policy import ClonedPolicy, train_model
from cluster import Cluster
from fleetbrain.recording import read_metadata, replay_policy
from run_picks import format_task_id, run_pick
from sorting_policy import SortingPolicy
from work_cell import TIMEOUT_S, WorkCell

BRAIN_ARMS = (SEVEN_AXIS_ARM, SEVEN_AXIS_ARM, SIX_AXIS_ARM, SIX_AXIS_ARM)
VERSION = "learned"
# One arm is the whole pool. Calls of a few milliseconds on a shared CPU say nothing about speed.
ROLLOUT_OPTIONS = ("--pool", SIX_AXIS_ARM.pool, "--stages", 100, "--stage-duration", 1,
                   "--min-attempts", 2, "--max-slowdown", 1_000_000, "--wait")
MAX_REPLAY_ERROR = 1e-4  # Radians.


def run_arm(cluster: Cluster, arm: Arm, should_stop: threading.Event) -> list[str]:
    """Picks until `should_stop`. Returns the violations of the first pick that has any."""
    directory = cluster.directory / arm.pool
    directory.mkdir()
    with closing(WorkCell(cluster.get_credentials_path(arm), directory / "journal", arm,
                          directory / "recordings")) as cell:
        for index in itertools.takewhile(lambda _: not should_stop.is_set(), itertools.count()):
            if violations := run_pick(cell, cluster, index, "none"):
                print(format_task_id(arm, index), *violations, sep=": ", file=sys.stderr)
                return violations
    return []


def roll_out_version(cluster: Cluster) -> None:
    """Starts once each arm has completed a pick with the scripted policy."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while len({pick.robot for pick in cluster.client.read_picks().picks}) < len(ARMS_BY_POOL):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {TIMEOUT_S} s for each arm's first pick")
        time.sleep(0.5)
    cluster.run_command("model", "rollout", VERSION, *ROLLOUT_OPTIONS)


def check_versions(cluster: Cluster) -> list[str]:
    picks = cluster.client.read_picks().picks
    violations = []
    for arm, expected in ((SEVEN_AXIS_ARM, ["default"]), (SIX_AXIS_ARM, ["default", VERSION])):
        versions = [pick.model_version for pick in picks if pick.robot == arm.robot_id]
        print(f"versions of the picks in pool {arm.pool}:", *versions)
        if [version for version, _ in itertools.groupby(versions)] != expected:
            violations.append(f"pool {arm.pool} ran {versions}, expected {expected} in turn")
    return violations


def check_recordings(cluster: Cluster, weights_path: Path) -> list[str]:
    """Replays both policies on the first pick of each version. Only that version must match."""
    arm = SIX_AXIS_ARM
    policies = {"default": SortingPolicy(arm), VERSION: ClonedPolicy(arm, weights_path)}
    paths = {read_metadata(path).get("task_id"): path
             for path in (cluster.directory / arm.pool).glob("recordings/*.mcap")
             if read_metadata(path).get("outcome") == "picked"}
    violations = []
    for version, (name, policy) in itertools.product(policies, policies.items()):
        task_id = next(pick.task_id for pick in cluster.client.read_picks().picks
                       if (pick.robot, pick.model_version) == (arm.robot_id, version))
        error = max(comparison.position_errors.max()
                    for comparison in replay_policy(paths[task_id], policy.compute_chunks)
                    if comparison.exchange.is_exact and
                    comparison.exchange.model_version == version and
                    (task := comparison.exchange.observation.task) and task.id == task_id)
        print(f"{name} replayed on a pick of {version}: largest difference {error:.4f} rad")
        if (error < MAX_REPLAY_ERROR) != (name == version):
            violations.append(f"{name} differs by {error} rad from the recording of {task_id}")
    return violations


def main() -> None:
    directory = Path(tempfile.mkdtemp(prefix="physics_arm-"))
    weights_path = directory / "weights.npz"
    print(f"RMS training error: {train_model(SIX_AXIS_ARM, weights_path):.4f} m/s")
    print(f"logs and recordings, kept after a failure: {directory}", flush=True)
    should_stop = threading.Event()
    with (closing(Cluster(directory, brain_arms=BRAIN_ARMS)) as cluster,
          ThreadPoolExecutor() as executor):
        cluster.declare_version(SIX_AXIS_ARM, VERSION, "cloned_policy.py", weights_path)
        cluster.start_site()
        runs = [executor.submit(run_arm, cluster, arm, should_stop)
                for arm in ARMS_BY_POOL.values()]
        try:
            roll_out_version(cluster)
        finally:
            should_stop.set()
        violations = ([violation for run in runs for violation in run.result()]
                      or check_versions(cluster) or check_recordings(cluster, weights_path))
    if violations:
        sys.exit(f"FAIL: {'; '.join(violations)}")
    shutil.rmtree(directory)
    print("PASS: both arms sorted every item, and one changed to the learned policy")


if __name__ == "__main__":
    main()
