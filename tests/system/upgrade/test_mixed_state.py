"""Replicas of this build and of the previous release must store the same state."""

import http.client
import itertools
import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from fleet_run import FleetRun
from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from releases import PREVIOUS_RELEASE

SITE = "/v1/sites/north"
BUILDS = [PREVIOUS_RELEASE.binary_directory, BINARY_DIRECTORY, BINARY_DIRECTORY]
ROBOT_COUNT = 8
transfer_ids = itertools.count(1)


def parse_fields(message: bytes) -> dict[int, bytes]:
    """Returns the length-delimited fields of a Protobuf message."""
    stream = iter(message)

    def read_varint() -> int:
        value = 0
        for index, byte in enumerate(stream):
            value |= (byte & 127) << 7 * index
            if byte < 128:
                break
        return value

    fields = {}
    while tag := read_varint():
        size = {1: 8, 5: 4}.get(tag & 7) or read_varint()
        if tag & 7:
            fields[tag >> 3] = bytes(itertools.islice(stream, size))
    return fields


def read_state(cluster: LocalCluster, brain_id: int) -> tuple[bytes, bytes]:
    """Returns the position of the replica's last applied entry, and its records."""
    connection = http.client.HTTPConnection(cluster.get_api_address(brain_id))
    target = f"{SITE}/ledger/snapshot?brain={brain_id}&transfer={next(transfer_ids)}"
    connection.request("GET", target, headers={"Authorization": f"Bearer {cluster.token}"})
    chunk = parse_fields(parse_fields(connection.getresponse().read())[2])
    assert 6 not in chunk, "the state has several chunks"
    return parse_fields(chunk[4])[1], chunk[5].removeprefix(b"\xff" * 4)


def expect_equal_states(cluster: LocalCluster) -> None:
    def read_settled_states() -> list[tuple[bytes, bytes]] | None:
        states = [read_state(cluster, brain_id) for brain_id in range(3)]
        return states if len({position for position, _ in states}) == 1 else None

    assert len(set(wait_until(read_settled_states))) == 1


def start_brain(cluster: LocalCluster, brain_id: int) -> None:
    cluster.binary_directory = BUILDS[brain_id]
    cluster.start_brain(brain_id)
    cluster.binary_directory = BINARY_DIRECTORY


def send_random_writes(cluster: LocalCluster, generator: random.Random, duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        task_id = f"order-{generator.randrange(60)}"
        task: dict[str, Any] = {"id": task_id, "group": f"wave-{generator.randrange(9)}",
                                "robot": 99, "payload": generator.choice([2, 2.0, [3]])}
        path, body = generator.choice([
            ("tasks", task), ("tasks", task), (f"tasks/{task_id}/cancel", None),
            (f"tasks/{task_id}/priority", {"priority": generator.randrange(3)}),
            (f"groups/{task['group']}/cancel", None),
            (f"robots/{generator.randrange(ROBOT_COUNT)}/release", None),
            (f"robots/50/{generator.choice(['enroll', 'disable'])}", None)])
        with suppress(OSError, http.client.HTTPException):
            cluster.send_request("POST", f"{SITE}/{path}", body, generator.randrange(3))
        time.sleep(0.02)


def run_under_each_build(cluster: LocalCluster, generator: random.Random) -> None:
    leader_builds = set()
    while len(leader_builds) < 2:
        cluster.wait_until_ready()
        leader_id = cluster.find_leader()
        leader_builds.add(BUILDS[leader_id])
        send_random_writes(cluster, generator, duration_s=5)
        expect_equal_states(cluster)
        cluster.stop_brain(leader_id, generator.choice([signal.SIGKILL, signal.SIGTERM]))
        start_brain(cluster, leader_id)


def test_mixed_replicas_store_the_same_state(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(binary_directory=PREVIOUS_RELEASE.binary_directory)
    cluster.bootstrap_brains()
    for brain_id in range(3):
        start_brain(cluster, brain_id)
    cluster.wait_until_ready()
    generator = random.Random(1)
    backup_path = cluster.directory / "north.backup"
    with FleetRun(cluster, "north", ROBOT_COUNT, duration_s=300, tasks_per_robot_hour=1000,
                  failure_fraction=0.3) as run:
        run.wait_for_phase("measuring")
        cluster.run_command("ledger", "backup", "north", backup_path)
        run_under_each_build(cluster, generator)
        cluster.stop_brains()
        for brain_id in range(3):
            shutil.rmtree(cluster.get_data_directory(brain_id))
            cluster.run_command("ledger", "restore", "north", backup_path, "--id", brain_id,
                                "--data-directory", cluster.get_data_directory(brain_id))
        for brain_id in range(3):
            start_brain(cluster, brain_id)
        run_under_each_build(cluster, generator)
        cluster.wait_until_ready()
        assert cluster.send_request("GET", f"{SITE}/status").parse_json()["tasks"]["picked"] > 0
        assert {replica["ledger_version"] for replica in cluster.run_json_command(
            "ledger", "status", "north")["replicas"]} == {PREVIOUS_RELEASE.ledger_version}
