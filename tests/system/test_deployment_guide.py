"""Steps 3 to 5 of docs/guides/deployment.md. Each host is a directory and a loopback address."""

import contextlib
import os
import random
import re
import signal
import subprocess
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, choose_base_port

# `systemctl` runs the ExecStart of the shipped unit.
HOST_COMMANDS = r"""
run_on_host() { eval "$(sed -E "s#/(etc|var/lib)/fleetbrain#$HOME/$host&#g" <<< "$*")"; }
ssh() { mkdir -p "$HOME/$1"/{etc,var/lib}/fleetbrain; host=$1 run_on_host "${@:2}"; }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
chown() { test -d "$3"; }
systemctl() { run_on_host "$(sed -n "s/%i/${3#*@}/g; s#^ExecStart=.*@/##p" "$UNIT_PATH")" & }
"""


def test_steps_start_three_replicas_without_the_admin_token(tmp_path: Path) -> None:
    page = (SOURCE_DIRECTORY / "docs/guides/deployment.md").read_text()
    script = "".join(re.findall(r"(?s)```sh\n(.*?)```", page.partition("### 3.")[2]))
    script = script.replace("brain-", f"127.{random.SystemRandom().randint(2, 254)}.0.1")
    script = script.replace("--site north", f"--site north --base-port {choose_base_port()}")
    script += "until fleetbrain status | grep 3/3; do sleep 1; done"
    with subprocess.Popen(
            ["bash", "-ec", HOST_COMMANDS + script], stdin=subprocess.DEVNULL, cwd=tmp_path,
            start_new_session=True,
            env={**os.environ, "HOME": str(tmp_path),
                 "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
                 "UNIT_PATH": str(SOURCE_DIRECTORY / "deploy/systemd/fleetbrain@.service.in")}
    ) as process:
        try:
            assert process.wait(300) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert len(list(tmp_path.glob("cluster/robots/north-*.toml"))) == 100
    assert len(list(tmp_path.glob("127.*/etc/fleetbrain/secrets/cluster.key"))) == 3
    assert list(tmp_path.rglob("admin.token")) == [tmp_path / "cluster/secrets/admin.token"]
