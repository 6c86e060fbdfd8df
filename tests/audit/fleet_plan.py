"""The plan of a fleet run, and the values on which its arms, policy, client and checks agree."""

import json
import re
import tomllib
import zlib
from dataclasses import dataclass, field
from pathlib import Path

# A chunk's outputs are float32, which holds every integer below this.
OUTPUT_MODULUS = 2**24
CLOCK_MODULUS_S = 1024
BATCH_BASE_S, BATCH_S_PER_ROBOT, MAX_BATCH = 0.03, 0.01, 4
# Version 0 is "default". Each rollout uses the next number, so a number identifies a rollout.
VERSION_COUNT = 24
DEFECTIVE_VERSIONS = range(2, VERSION_COUNT, 4)
# The rate_hz and the horizon in seconds of each pool.
POOLS = {"default": (10, 0.8), "heavy": (5, 1.5)}
RELEASES = ("0.1.0", "0.2.0")
POLICY_PATH = Path(__file__).resolve().with_name("fleet_policy.py")


@dataclass
class ArmGroup:
    """The arms of one process. Robot numbers count on through a site's groups."""

    site: str
    robots: range
    pool: str = "default"
    labels: list[str] = field(default_factory=list)
    # One of RELEASES, or empty for the SDK of this build.
    release: str = ""
    # For each arm: what its input does to the policy during the isolation phase.
    effects: list[str] = field(default_factory=list)
    has_broken_gripper: bool = False


@dataclass
class Plan:
    """Bad inputs come in the first isolation_s. Faults and rollouts follow, until duration_s."""

    duration_s: float
    isolation_s: float
    brain_pools: list[str]
    workers: int
    arms: list[ArmGroup]
    # The site that is restored from a backup.
    restored_site: str = ""
    # The brains run RELEASES too, so the plan may use no pool, label or rollout.
    is_mixed: bool = False

    def count_robots(self) -> dict[str, int]:
        return {group.site: group.robots.stop for group in self.arms}


def load_plan(path: Path) -> Plan:
    settings = tomllib.loads(path.read_text())
    plan = Plan(**settings | {"arms": []})
    for group in settings["arms"]:
        first = plan.count_robots().get(group["site"], 0)
        plan.arms.append(ArmGroup(robots=range(first, first + group.pop("count")), **group))
    return plan


def compute_digest(*values: object) -> int:
    return zlib.crc32(repr(values).encode()) % OUTPUT_MODULUS


def get_version_name(number: int) -> str:
    return f"v{number}" if number else "default"


def format_policy(table: str, pool: str, version: int) -> str:
    command = json.dumps(["/usr/bin/python3", "-B", str(POLICY_PATH), pool, str(version)])
    return f'\n[{table}]\nkind = "python"\npython.command = {command}\n'


def configure_cluster(config_path: Path, plan: Plan) -> None:
    """Gives the file of `fleetbrain init` the plan's policies, pools and versions."""
    text = re.sub(r"(?ms)^\[(policy|control)[].].*?(?=^\[|\Z)", "", config_path.read_text())
    text = re.sub(r"(?m)^(workers|pool) = .*\n", "", text)
    pools = iter(plan.brain_pools)
    text = re.sub(r"(?m)^\[\[brains]]$", lambda match: f"{match[0]}\nworkers = {plan.workers}" + (
        "" if plan.is_mixed else f'\npool = "{next(pools)}"'), text)
    for pool in sorted(set(plan.brain_pools)):
        prefix, (rate_hz, horizon_s) = "" if pool == "default" else f"pools.{pool}.", POOLS[pool]
        text += f"\n[{prefix}control]\nrate_hz = {rate_hz}\nhorizon_ms = {horizon_s * 1000:.0f}\n"
        text += format_policy(f"{prefix}policy", pool, 0) + f"max_batch = {MAX_BATCH}\n"
        for version in () if plan.is_mixed else range(1, VERSION_COUNT):
            text += format_policy(f"{prefix}policy.versions.{get_version_name(version)}", pool,
                                  version)
    config_path.write_text(text)
