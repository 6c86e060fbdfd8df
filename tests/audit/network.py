"""Network namespaces behind veth links that can fail. The caller has a namespace of its own."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

NETWORK = "192.0.2"
# A token bucket that is smaller than any packet drops all of them, and the carrier stays up.
SILENT_QUEUE = "root tbf rate 1kbit burst 20 limit 1"


def run_commands(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    for command in commands:
        subprocess.run([*prefix, *command.split()], check=True)


def start_router(host_count: int) -> None:
    """Gives the caller's namespace the first host_count addresses of NETWORK."""
    run_commands("ip link set lo up", "sysctl -qw net.ipv4.ip_forward=1",
                 *(f"ip address add {NETWORK}.{host + 1}/32 dev lo" for host in range(host_count)))


class Namespace:
    """It ends with its owner. A command that starts with `prefix` runs in it."""

    def __init__(self, links: dict[str, int]) -> None:
        """`links` maps each device to the first host number of its /30, the preferred one first."""
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout and self._holder.stdout.readline()
        self.prefix = ("nsenter", "--net", "--target", str(self._holder.pid))
        run_commands("ip link set lo up", prefix=self.prefix)
        for name, subnet in links.items():
            gateway = f"{NETWORK}.{subnet + 1}"
            run_commands(f"ip link add {name}-peer type veth peer {name} netns {self._holder.pid}",
                         f"ip address add {gateway}/30 dev {name}-peer",
                         f"ip link set {name}-peer up")
            run_commands(f"sysctl -qw net.ipv4.conf.{name}.rp_filter=2",
                         f"ip address add {NETWORK}.{subnet + 2}/30 dev {name}",
                         f"ip link set {name} up",
                         f"ip route add {NETWORK}.0/24 via {gateway} metric {subnet}",
                         prefix=self.prefix)

    @contextmanager
    def impair_link(self, name: str, queue: str = SILENT_QUEUE) -> Iterator[None]:
        """Both directions pass the queueing discipline `queue` during the block."""
        run_commands(f"tc qdisc add dev {name}-peer {queue}")
        run_commands(f"tc qdisc add dev {name} {queue}", prefix=self.prefix)
        yield
        run_commands(f"tc qdisc delete dev {name}-peer root")
        run_commands(f"tc qdisc delete dev {name} root", prefix=self.prefix)
