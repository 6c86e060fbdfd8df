#!/usr/bin/python3
"""Runs robot_benchmark against a local cluster, without and with recording.

Usage: run.py [SECONDS [OBSERVATION_BYTES...]]
"""

import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))

from local_cluster import BINARY_DIRECTORY, LocalCluster  # noqa: E402


def main() -> None:
    seconds = sys.argv[1] if len(sys.argv) > 1 else "30"
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        cluster.bootstrap_brains()
        try:
            cluster.start_brains()
            cluster.run_command("robot", "enroll", "north", 0, "--output-directory", directory)
            for observation_bytes in sys.argv[2:] or ["256", "65536"]:
                for recording_directory in ("", f"{directory}/recordings"):
                    print(f"{observation_bytes}-byte observations, "
                          f"recording {'on' if recording_directory else 'off'}", flush=True)
                    subprocess.run([BINARY_DIRECTORY / "robot_benchmark",
                                    f"{directory}/north-0.toml", f"{directory}/journal", seconds,
                                    observation_bytes, recording_directory], check=True)
        finally:
            cluster.stop_brains()


if __name__ == "__main__":
    main()
