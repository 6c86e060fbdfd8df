"""The first examples of deployment.md, tasks.md and zones.md in docs/guides/."""

import re
from pathlib import Path

from guide_example import run_guide_example


def test_deployment_example_saves_a_pick(tmp_path: Path) -> None:
    output = run_guide_example("deployment.md", "/tmp/cluster", tmp_path)
    assert re.search(r"(?m)^0-1\..* order-1$", output) and "Brains: " in output


def test_tasks_example_picks_one_task_and_cancels_the_other(tmp_path: Path) -> None:
    output = run_guide_example("tasks.md", "/tmp/cluster", tmp_path,
                               prerequisite_page="deployment.md")
    assert "labels_unmatched" in output
    assert re.search(r"picked.*order-2", output) and re.search(r"cancelled.*order-3", output)


def test_zones_example_lists_both_zones(tmp_path: Path) -> None:
    output = run_guide_example("zones.md", "/tmp/zones", tmp_path)
    zones = re.findall(r"(?m)^north +(\w+) +default +(yes|no) +1 ", output)
    assert zones == [("edge", "yes"), ("region_a", "no")]
