"""The certificate from `fleetbrain init` must name an IPv6 host as an IP address (INS-3).

Control input: the host is an IPv4 address.
"""

import subprocess

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

cluster = Cluster(1)
cluster.run_command("init", "remote", "--hosts", "127.0.0.2" if IS_CONTROL else "[::1]")
names = subprocess.run(
    [
        "openssl",
        "x509",
        "-in",
        cluster.directory / "remote/secrets/tls.crt",
        "-noout",
        "-ext",
        "subjectAltName",
    ],
    capture_output=True,
    text=True,
    check=True,
).stdout
finish_case(names.count("IP Address:") == 2, names)
