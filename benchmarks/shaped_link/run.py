#!/usr/bin/python3
"""Offers the same load to a link that the kernel shapes and to fleetsim's emulated one.

camera_fleet and three brains run in network namespaces of their own. A third namespace routes
between them with MTU 1500, and shapes the uplink with tbf. It needs root and iproute2.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / name)
             for name in ("benchmarks", "tests/system")]

from compare_capacity import Report, Scenario, get_link_percent, render_toml  # noqa: E402
from local_cluster import BINARY_DIRECTORY, start_process  # noqa: E402
from run_scenarios import format_value, run_scenario  # noqa: E402

BRAIN_COUNT = 3
# Fast enough that only the link limits the fleet.
POLICY = {"batch_base_ms": 8, "per_robot_ms": 0.25, "max_batch": 16, "stall_probability": 0}
# Documentation prefixes. The router is host 1 of each, and the other end is host 2.
SUBNETS = {"robots": "192.0.2", "brains": "198.51.100"}
KEYS = ["goodput_percent", "chunk_rate_hz", "observation_bytes_mean", "fallback_ppm",
        "owner_changes_per_robot", "start_delay_mean_ms", "jpeg_quality_mean", "jain_fairness",
        "dropped_percent", "skipped_tick_count"]


def create_scenario(arguments: argparse.Namespace, load_percent: int) -> Scenario:
    """Arms that always have a task, on a link without loss or jitter."""
    scenario: Scenario = {
        "name": "shaped_link", "seed": 1, "duration_s": arguments.duration_s, "drain_s": 0,
        "brains": {"count": BRAIN_COUNT, "replicas": BRAIN_COUNT}, "policy": POLICY,
        "control": {"observation_bytes": arguments.observation_bytes,
                    "min_observation_bytes": arguments.min_observation_bytes},
        "wifi": {"access_point_mbit_s": arguments.mbit_s, "queue_ms": arguments.queue_ms,
                 "base_delay_ms": 0.1, "jitter_ms": 0, "loss": 0, "burst_interval_s": 0},
        "tasks": {"per_robot_hour": 4000, "pinned_fraction": 0}}
    count = round(load_percent / get_link_percent(scenario, 10, arguments.observation_bytes))
    scenario["sites"] = [
        {"name": "main", "robots": count, "robots_per_access_point": count, "wan_delay_ms": 0.1}]
    return scenario


def run_command(line: str) -> str:
    return subprocess.check_output(line.split(), text=True)


@contextmanager
def create_network(mbit_s: float, queue_ms: float) -> Iterator[str]:
    """Yields PREFIX of the namespaces PREFIX-robots, PREFIX-router and PREFIX-brains."""
    prefix = f"fleetbrain-{os.getpid()}"
    router = f"{prefix}-router"
    with ExitStack() as stack:
        for name in ("router", *SUBNETS):
            run_command(f"ip netns add {prefix}-{name}")
            stack.callback(run_command, f"ip netns delete {prefix}-{name}")
            run_command(f"ip -n {prefix}-{name} link set dev lo up")
        for name, subnet in SUBNETS.items():
            host = f"{prefix}-{name}"
            run_command(f"ip -n {router} link add name {name} type veth peer {name} netns {host}")
            for index, namespace in enumerate((router, host), 1):
                run_command(f"ip -n {namespace} address add {subnet}.{index}/24 dev {name}")
                run_command(f"ip -n {namespace} link set dev {name} mtu 1500 up")
            run_command(f"ip -n {host} route add default via {subnet}.1")
        run_command(f"ip netns exec {router} sysctl net.ipv4.ip_forward=1")
        # The bucket holds 1 ms, so that a late timer does not lower the rate.
        run_command(f"tc -n {router} qdisc add dev brains root tbf rate {mbit_s}mbit "
                    f"burst {max(3028, round(125 * mbit_s))} latency {queue_ms}ms")
        yield prefix


def start_brains(stack: ExitStack, namespace: str, directory: Path, robot_count: int) -> None:
    """Every command runs in `namespace`, outside which the brains' address is not theirs."""
    config_path = directory / "fleetbrain.toml"
    command = ["ip", "netns", "exec", namespace, str(BINARY_DIRECTORY / "fleetbrain"),
               "--config", str(config_path)]

    def run_cli(*arguments: object) -> None:
        result = subprocess.run([*command, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(result.stderr)

    run_cli("init", directory, "--hosts", ",".join([SUBNETS["brains"] + ".2"] * BRAIN_COUNT))
    text = config_path.read_text()
    for key, value in POLICY.items():
        text = re.sub(rf"(?m)^{key} = \S+", f"{key} = {value}", text)
    config_path.write_text(text)
    for brain_id in range(BRAIN_COUNT):
        options = ["--id", brain_id, "--data-directory", directory / f"data/{brain_id}"]
        run_cli("bootstrap", *options)
        brain = start_process([*command, "brain", *options], directory / "brains.log")
        stack.callback(stack.enter_context(brain).kill)
    run_cli("robot", "enroll", "main", f"0-{robot_count - 1}", "--output-directory", directory)


def run_kernel_link(robot_count: int, arguments: argparse.Namespace) -> Report:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        prefix = stack.enter_context(create_network(arguments.mbit_s, arguments.queue_ms))
        start_brains(stack, f"{prefix}-brains", directory, robot_count)
        report: Report = json.loads(subprocess.check_output(list(map(str, [
            "ip", "netns", "exec", f"{prefix}-robots", BINARY_DIRECTORY / "camera_fleet",
            arguments.warm_up_s, arguments.duration_s, arguments.observation_bytes,
            arguments.min_observation_bytes, *directory.glob("main-*.toml")]))))
        [queue] = json.loads(run_command(f"tc -n {prefix}-router -s -j qdisc show dev brains"))
    report["dropped_percent"] = 100 * queue["drops"] / (queue["drops"] + queue["packets"])
    return report


def run_emulated_link(scenario: Scenario) -> Report:
    text = "".join(f"{key} = {render_toml(value)}\n" for key, value in scenario.items())
    report = run_scenario(BINARY_DIRECTORY / "fleetsim", text, ["--virtual", "--threads=1"],
                          expected_statuses=(0, 3))
    # The arms of camera_fleet are always active.
    return {key: report.get(f"active_{key}", report.get(key)) for key in KEYS}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--loads", type=int, nargs="+", default=[50, 100, 200, 400, 600],
                        help="offered at 10 Hz, in percent of the link's rate")
    parser.add_argument("--mbit-s", type=float, default=50, help="the link's rate")
    parser.add_argument("--queue-ms", type=float, default=100, help="the link's longest queue")
    parser.add_argument("--observation-bytes", type=int, default=32768, help="the largest budget")
    parser.add_argument("--min-observation-bytes", type=int, default=16384, help="the smallest")
    parser.add_argument("--warm-up-s", type=float, default=10, help="not measured")
    parser.add_argument("--duration-s", type=float, default=30, help="measured")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    print(f"| Load (%) | Arms | Link | {' | '.join(KEYS)} |\n{'|---' * (len(KEYS) + 3)}|")
    for load in arguments.loads:
        scenario = create_scenario(arguments, load)
        robot_count = scenario["sites"][0]["robots"]
        for link, report in (("kernel", run_kernel_link(robot_count, arguments)),
                             ("emulator", run_emulated_link(scenario))):
            report["goodput_percent"] = get_link_percent(
                scenario, robot_count * (report["chunk_rate_hz"] or 0),
                report["observation_bytes_mean"] or 0)
            values = " | ".join(format_value(report[key]) for key in KEYS)
            print(f"| {load} | {robot_count} | {link} | {values} |", flush=True)


if __name__ == "__main__":
    main()
