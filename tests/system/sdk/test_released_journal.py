"""The journal of a released SDK, whose arm stopped with an item in its fingers."""

import shutil

import numpy as np
import pytest

from arm_driver import enroll_robot, start_runtime
from fleetbrain.robot import PickState
from local_cluster import SOURCE_DIRECTORY, LocalCluster

ITEM_WIDTH = 0.045


@pytest.mark.parametrize(("fixture", "recorded_command"),
                         [("files_2", 0.030001), ("files_3", 0.029846), ("files_4", 0.03)])
def test_upgraded_sdk_keeps_the_attempt_and_the_grip(
        cluster: LocalCluster, fixture: str, recorded_command: float) -> None:
    _, journal_path = enroll_robot(cluster)
    shutil.copyfile(SOURCE_DIRECTORY / "tests/system/fixtures" / fixture / "journal_with_grip",
                    journal_path)
    with start_runtime(cluster) as runtime:
        output = runtime.compute_command(np.array([0, 0, 0, 1, -2, ITEM_WIDTH]), np.zeros(6))
        assert output.pick_state == PickState.INTERRUPTED
        assert output.positions[-1] == pytest.approx(recorded_command, abs=1e-6)
