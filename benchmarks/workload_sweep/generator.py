"""Draws a small feasible deployment from a seed, by rejection sampling."""

import math
from dataclasses import dataclass
from random import Random

from deployment import (BRAIN_FAULT_KINDS, LINK_FAULT_KINDS, Brains, Control, Deployment, Fault,
                        Policy, Site, Tasks, Wifi)
from limits import compute_limits
from reference import PHY_MODES, Reference, Workload, count_request_packets, size_deployment

MAX_DRAW_COUNT = 100_000
MAX_PACKETS_PER_S = 40_000  # Of the fleet at rate_hz. It bounds the CPU time of a run.
IDLE_HOLD_PROBABILITY = 0.2
CONTENTION_PROBABILITY = 0.2
OBSERVATION_BYTE_RANGES = ((256, 256), (256, 4_000), (4_000, 30_000), (30_000, 150_000))


@dataclass(frozen=True)
class PolicyFamily:
    name: str
    single_time_range_ms: tuple[float, float]  # Of a batch of one.
    per_robot_fraction_range: tuple[float, float]  # Of that time.
    max_batches: tuple[int, ...]
    worker_counts: tuple[int, ...]
    rates_hz: tuple[int, ...]


POLICY_FAMILIES = (
    PolicyFamily("fast", (10, 30), (0.05, 0.3), (4, 8, 16), (1, 1, 2), (5, 8, 10, 12, 15)),
    PolicyFamily("diffusion", (60, 100), (0.03, 0.2), (4, 8, 16), (1, 2, 4), (2, 3, 4, 5, 8, 10)),
    PolicyFamily("vla", (42, 42), (0.26, 0.27), (4, 5, 8), (1, 2, 4), (2, 3, 4, 5, 6, 8, 10)),
    PolicyFamily("slow", (150, 300), (0.02, 0.12), (2, 4, 8), (2, 3, 4, 8), (2, 3, 4, 5)),
)


def draw_log_uniform(random: Random, low: float, high: float) -> int:
    return round(math.exp(random.uniform(math.log(low), math.log(high))))


def draw_policy(random: Random, family: PolicyFamily) -> Policy:
    single_ms = random.uniform(*family.single_time_range_ms)
    per_robot_ms = single_ms * random.uniform(*family.per_robot_fraction_range)
    policy = Policy(random.choice(family.max_batches), random.choice((0.02, 0.05, 0.1, 0.15)))
    if random.random() < 0.3:
        sizes = sorted({1, policy.max_batch, *random.choice(([2, 4, 8], [4]))})
        policy.batch_times_ms = {size: round(single_ms + per_robot_ms * (size - 1))
                                 for size in sizes if size <= policy.max_batch}
    else:
        policy.batch_base_ms, policy.per_robot_ms = single_ms - per_robot_ms, per_robot_ms
    return policy


def draw_settings(random: Random, family: PolicyFamily, byte_range: tuple[int, int],
                  horizon_ms: int) -> Deployment:
    policy = draw_policy(random, family)
    control = Control(random.choice(family.rates_hz), horizon_ms,
                      draw_log_uniform(random, *byte_range))
    if control.observation_bytes > 4_000 and random.random() < 0.5:
        control.min_observation_bytes = control.observation_bytes // random.randint(2, 6)
    wifi = Wifi(base_delay_ms=random.randint(1, 5), jitter_ms=random.choice((0.5, 1, 2, 2, 4, 8)),
                loss=random.choice((0, 0.001, 0.005, 0.005, 0.01, 0.02)),
                burst_interval_s=random.choice((0, 60, 120)))
    return Deployment(
        duration_s=random.randint(30, 40), policy=policy, control=control, wifi=wifi,
        brains=Brains(count=random.randint(3, 12), workers=random.choice(family.worker_counts)),
        tasks=Tasks(pick_duration_s=random.randint(3, 6), pinned_fraction=random.choice((0.0, 0.1)),
                    scene_changes_per_robot_hour=random.choice((0, 30, 30, 120, 600))))


def draw_fault(random: Random, kind: str, index: int) -> Fault:
    """Faults do not overlap, so at most one brain is unavailable and every ledger has a quorum."""
    fault = Fault(round(random.uniform(4, 8) + 15 * index, 1), kind)
    if kind in BRAIN_FAULT_KINDS:
        fault.target = random.choice(("random:1", "leader:site0"))
    else:
        fault.site, fault.access_point = "site0", 0
    if kind == "brain_kill":
        fault.restart_after_s = random.randint(3, 7)
    else:
        fault.duration_s = random.randint(1, 3) if kind == "brain_pause" else random.randint(3, 7)
    if kind == "brain_slow":
        fault.factor = random.choice((1.3, 1.5, 2, 3))
    elif kind == "wifi_degrade":
        fault.loss, fault.jitter_ms = random.choice((0.02, 0.03, 0.05)), random.choice((8, 12))
    return fault


def draw_workload(random: Random, deployment: Deployment) -> Workload:
    active_fraction = random.uniform(0.1, 0.7)
    # If idle arms hold, a wave can make most of them active at once.
    max_wave_fraction = 0.95 - active_fraction if deployment.policy.idle == "hold" else 0.3
    wave_fraction = random.choice((0, 0, random.uniform(0.1, max_wave_fraction)))
    brain_utilization, link_utilization = random.uniform(0.4, 0.85), random.uniform(0.4, 0.85)
    # A third of the horizon allows a longer turnaround.
    idle_period_s = deployment.control.horizon_ms / 1e3 / random.choice((2, 2, 2, 3))
    weights = [random.uniform(0.2, 0.7) ** index for index in range(len(deployment.sites))]
    return Workload(active_fraction, wave_fraction, brain_utilization, link_utilization,
                    idle_period_s, [weight / sum(weights) for weight in weights])


def has_suitable_size(deployment: Deployment, reference: Reference) -> bool:
    arm_count, site_fractions = reference.arm_count, reference.workload.site_fractions
    packets_per_s = arm_count * count_request_packets(deployment) * deployment.control.rate_hz
    return (20 <= arm_count <= 400 and packets_per_s <= MAX_PACKETS_PER_S and
            arm_count * site_fractions[0] >= deployment.sites[0].robots_per_access_point and
            arm_count * min(site_fractions) >= 5)


def apply_reference(random: Random, deployment: Deployment, reference: Reference) -> None:
    workload, control = reference.workload, deployment.control
    for site, fraction in zip(deployment.sites, workload.site_fractions):
        site.robots = int(reference.arm_count * fraction)
    if deployment.wifi.model == "contention":
        deployment.wifi.mcs, deployment.wifi.spatial_streams = PHY_MODES[reference.link_bit_s]
    else:
        deployment.wifi.access_point_mbit_s = math.ceil(reference.link_bit_s / 1e6)
    control.min_rate_hz = min(control.rate_hz, max(random.uniform(0.3, 0.7) * control.rate_hz,
                                                   1 / workload.idle_period_s))
    deployment.tasks.per_robot_hour = round(3600 * workload.active_fraction / reference.pick_time_s)
    if wave_count := int(workload.wave_fraction * deployment.sites[0].robots):
        deployment.faults.append(
            Fault(random.randint(3, 22), "task_burst", site="site0", count=wave_count))
    deployment.expect = compute_limits(deployment, reference)


def draw_deployment(seed: int) -> Deployment:
    """The categories are drawn before the rejection sampling, which would bias them."""
    random = Random(seed)
    family = random.choice(POLICY_FAMILIES)
    byte_range = random.choice(OBSERVATION_BYTE_RANGES)
    kinds = random.choices(BRAIN_FAULT_KINDS + LINK_FAULT_KINDS, k=random.randint(0, 2))
    # A stream of its own leaves the other seeds' deployments unchanged.
    idle_mode = "hold" if Random(f"idle {seed}").random() < IDLE_HOLD_PROBABILITY else "run"
    has_contention = Random(f"wifi {seed}").random() < CONTENTION_PROBABILITY
    for draw_index in range(MAX_DRAW_COUNT):
        if draw_index % 1_000 == 0:  # Some combinations of these values are never feasible.
            wan_delay_ms = random.choice((0, 2, 5, 10, 20, 40, 80))
            horizon_ms = 50 * draw_log_uniform(random, 10, 40)
            access_point_arm_count = draw_log_uniform(random, 10, 150)
        deployment = draw_settings(random, family, byte_range, horizon_ms)
        deployment.name, deployment.seed = f"{family.name}_{seed}", seed
        deployment.policy.idle = idle_mode
        deployment.wifi.model = "contention" if has_contention else "queue"
        deployment.sites = [
            Site(f"site{index}", wan_delay_ms // (index + 1), access_point_arm_count)
            for index in range(random.randint(1, 3))]
        deployment.faults = [draw_fault(random, kind, index) for index, kind in enumerate(kinds)]
        reference = size_deployment(deployment, draw_workload(random, deployment))
        if reference and has_suitable_size(deployment, reference):
            apply_reference(random, deployment, reference)
            return deployment
    raise RuntimeError(f"seed={seed} gives no feasible deployment in {MAX_DRAW_COUNT} draws")
