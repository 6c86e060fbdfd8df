"""Runs the shell examples of a page of docs/ as a user would."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, choose_base_port, read_example


def run_guide_example(page_name: str, example_directory: str, directory: Path,
                      prerequisite_page: str | None = None) -> str:
    """Runs the first example of `prerequisite_page`, and then that of `page_name`."""
    script = "".join(read_example(page, "sh") for page in (prerequisite_page, page_name) if page)
    return run_script(script, example_directory, directory)


def run_script(script: str, example_directory: str, directory: Path) -> str:
    """Returns the output of `script`, which runs on free ports, and with `directory` in place of
    `example_directory`."""
    base_port = choose_base_port()
    script = re.sub(r"\b740([012])\b", lambda match: str(base_port + int(match[1])), script)
    script = script.replace("$PWD/build/release", str(BINARY_DIRECTORY.parent))
    script = script.replace(example_directory, str(directory / "cluster"))
    output_path, log_path = directory / "output.txt", directory / "log.txt"
    with output_path.open("w") as output, log_path.open("w") as log:
        process = subprocess.Popen(
            ["bash", "-e", "-c", script], cwd=SOURCE_DIRECTORY, stdin=subprocess.DEVNULL,
            stdout=output, stderr=log, start_new_session=True,
            env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1"})
        try:
            status = process.wait(300)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert status == 0, output_path.read_text() + log_path.read_text()
    return output_path.read_text()
