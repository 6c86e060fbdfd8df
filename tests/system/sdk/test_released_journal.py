"""The journal of a released SDK, whose arm stopped with an item in its fingers."""

import shutil

import numpy as np
import pytest

from arm_driver import enroll_robot, start_runtime
from fleetbrain.robot import PickState
from local_cluster import SOURCE_DIRECTORY, LocalCluster


# The fingers of files_2 stalled on their item. The others followed their command to 30 mm, so at
# 45 mm something has opened them since.
@pytest.mark.parametrize(("fixture", "measured_width", "expected_command"), [
    ("files_2", 0.045, 0.030001), ("files_3", 0.031, 0.029846), ("files_4", 0.031, 0.030033),
    ("files_3", 0.045, 0.045), ("files_4", 0.045, 0.045)])
def test_upgraded_sdk_keeps_the_attempt_and_the_grip(
        cluster: LocalCluster, fixture: str, measured_width: float,
        expected_command: float) -> None:
    _, journal_path = enroll_robot(cluster)
    shutil.copyfile(SOURCE_DIRECTORY / "tests/system/fixtures" / fixture / "journal_with_grip",
                    journal_path)
    with start_runtime(cluster) as runtime:
        output = runtime.compute_command(np.array([0, 0, 0, 1, -2, measured_width]), np.zeros(6))
        assert output.pick_state == PickState.INTERRUPTED
        assert output.positions[-1] == pytest.approx(expected_command, abs=1e-6)
