"""The examples of the robot and policy guides, in a shell, as a reader runs them."""

import re
from pathlib import Path

import pytest
from guide_example import run_script
from local_cluster import SOURCE_DIRECTORY, read_example


def run_on_local_cluster(directory: Path, *scripts: str) -> str:
    setup_script = read_example("robot_integration.md", "sh")
    return run_script(setup_script + "".join(scripts), "/tmp/arm", directory)


def make_python_script(page: str) -> str:
    return f"/usr/bin/python3 <<'END'\n{read_example(page, 'python')}END\n"


def has_pick(output: str) -> bool:
    """Returns whether `output` has the line of `fleetbrain picks` for robot 0 and the task t1."""
    return re.search(r"Z +0 +\d+ +t1\b", output) is not None


def test_control_loop_picks(tmp_path: Path) -> None:
    output = run_on_local_cluster(tmp_path, read_example("robot_integration.md", "sh", 1))
    assert "pick saved" in output and has_pick(output), output


def test_python_loop_picks(tmp_path: Path) -> None:
    output = run_on_local_cluster(tmp_path, make_python_script("picks.md"),
                                  "fleetbrain picks north")
    assert has_pick(output), output


def test_interface_list_reaches_the_local_cluster(tmp_path: Path) -> None:
    script = make_python_script("picks.md").replace('"journal"', '"journal", interfaces=["lo"]')
    assert has_pick(run_on_local_cluster(tmp_path, script, "fleetbrain picks north"))


def test_frame_is_compressed_to_its_budget(tmp_path: Path) -> None:
    output = run_on_local_cluster(tmp_path, make_python_script("camera_images.md"))
    assert 0 < int(re.findall(r"150528 bytes became (\d+)", output)[0]) <= 24000


def test_idle_arm_is_held(tmp_path: Path) -> None:
    assert '"held_robots"' in run_on_local_cluster(tmp_path, read_example("idle_arms.md", "sh"))


def test_recording_of_a_pick_is_found(tmp_path: Path) -> None:
    output = run_on_local_cluster(tmp_path, make_python_script("recording.md"),
                                  read_example("recording.md", "sh"))
    assert "-pick.mcap" in output, output


def test_arm_is_paused_and_taken_over(tmp_path: Path) -> None:
    output = run_on_local_cluster(
        tmp_path, read_example("stuck_arms.md", "sh"), read_example("stuck_arms.md", "sh", 1),
        make_python_script("stuck_arms.md"), "fleetbrain audit north")
    assert re.search(r"(?s)robot\.pause.*robot\.resume.*robot\.take_over.*robot\.end_takeover",
                     output), output


def test_trace_names_the_outcome(tmp_path: Path) -> None:
    output = run_on_local_cluster(tmp_path, read_example("task_trace.md", "sh"))
    assert re.search(r"(?m)^outcome +picked", output), output


@pytest.mark.parametrize("has_cache", [False, True])
def test_learned_model_picks(tmp_path: Path, has_cache: bool) -> None:
    script = (read_example("policies.md", "sh")
              + (read_example("worker_caches.md", "sh") if has_cache else "")
              + read_example("policies.md", "sh", 1))
    output = run_script(script, "/tmp/learned", tmp_path)
    assert has_pick(output), output
    configuration = (tmp_path / "cluster/fleetbrain.toml").read_text()
    assert ("two_stage_policy.py" in configuration) == has_cache


@pytest.mark.parametrize(("index", "path"), [(0, "learned_policy/learned_policy.py"),
                                             (1, "toy_arm/toy_arm.py")])
def test_output_example_is_part_of_the_learned_example(index: int, path: str) -> None:
    example = read_example("policy_outputs.md", "python", index)
    source = (SOURCE_DIRECTORY / "examples" / path).read_text()
    assert " ".join(example.split()) in " ".join(source.split())
