"""Clients that follow the documented certificate renewal must keep their access (OPS-24,
docs/operations/operations.md).

The steps are to append the new certificate to each client's trusted file, replace tls.crt and
tls.key, and reload. The new pair comes from `fleetbrain init` in a scratch directory, the product's
only way to create one. The brain listens on the wildcard address, so that its API uses TLS.
Control: the client's trusted file gets the new certificate in place of the old one.
"""

import shutil
import signal
import ssl

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from fleetbrain.client import Client


def list_tasks(ca_path):
    return cluster.run_command(
        "task",
        "list",
        SITE,
        "--api",
        f"https://127.0.0.1:{cluster.get_api_port(0)}",
        "--ca-file",
        ca_path,
        "--timeout",
        2,
        check=False,
    )


cluster = Cluster(1)
brain = cluster.start_process(
    "brain-0",
    cluster.project.binary_directory / "fleetbrain",
    "brain",
    "--config",
    cluster.config_path,
    "--id",
    0,
    "--data-directory",
    cluster.get_data_directory(0),
    "--listen-api",
    f"0.0.0.0:{cluster.get_api_port(0)}",
)
secrets, new_secrets = cluster.directory / "secrets", cluster.directory / "scratch/secrets"
trusted_path = cluster.directory / "client.crt"
shutil.copy(secrets / "tls.crt", trusted_path)
require_condition(
    wait_until(lambda: list_tasks(trusted_path).returncode == 0, 15),
    "the API never answered over TLS",
)

cluster.run_command("init", new_secrets.parent, "--brains", 1)
trusted_path.write_text(
    ("" if IS_CONTROL else trusted_path.read_text()) + (new_secrets / "tls.crt").read_text()
)
for file_name in ("tls.crt", "tls.key"):
    shutil.copy(new_secrets / file_name, secrets / file_name)
brain.send_signal(signal.SIGHUP)
require_condition(
    wait_until(lambda: list_tasks(new_secrets / "tls.crt").returncode == 0, 10),
    "the brain has not loaded the new certificate",
)
try:
    Client(
        f"https://127.0.0.1:{cluster.get_api_port(0)}",
        cluster.token,
        SITE,
        ca_file=str(trusted_path),
        retry_timeout_s=5,
    ).submit_task("order-1")
except ssl.SSLCertVerificationError as error:
    finish_case(
        False,
        "after the reload, the Python client refuses a certificate that its trusted file holds:"
        f" {error}",
    )
finish_case(True, "the Python client works after the reload")
