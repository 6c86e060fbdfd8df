"""Sizes a deployment so that a reference scheduler can serve it. Uses no figure of the product.

The reference balances arms over the healthy brains, spaces their requests evenly, staggers the
workers, uses one batch size, and repeats a request whose chunk is overdue.
"""

import math
from dataclasses import dataclass

from deployment import BRAIN_FAULT_KINDS, Deployment

# Of the brains and of an access point, with three standard deviations more active arms.
MAX_PEAK_UTILIZATION = 0.95
MIN_LINK_BIT_S = 20e6
MAX_LINK_BIT_S = 1.2e9
PACING_BIT_S = 400e6
FRAGMENT_BYTES = 1_100
CHANNEL_ACCESS_S = 500e-6  # Of an exchange, with contention.
# The MCS and the spatial streams, by their PHY rate in bit/s.
PHY_MODES = {72e6: (1, 1), 108e6: (2, 1), 144e6: (3, 1), 216e6: (4, 1), 288e6: (5, 1),
             360e6: (7, 1), 480e6: (9, 1), 576e6: (5, 2), 720e6: (7, 2), 960e6: (9, 2),
             1200e6: (11, 2)}


@dataclass(frozen=True)
class Workload:
    active_fraction: float
    wave_fraction: float  # Of the first site's arms, which get a task at the same instant.
    brain_utilization: float  # During the wave.
    link_utilization: float
    idle_period_s: float
    site_fractions: list[float]


@dataclass(frozen=True)
class Reference:
    workload: Workload
    arm_count: int
    link_bit_s: float
    round_trip_s: float  # The 99th percentile.
    batch_time_s: float  # Three standard deviations above the mean.
    turnaround_s: float  # The round trip, the wait for a worker and one batch.
    pick_time_s: float  # With the policy's reactions to the task and to the grasp.


def compute_request_rates_hz(deployment: Deployment, workload: Workload, arm_count: int,
                             active_fraction: float, deviation_count: float) -> tuple[float, float]:
    """Returns the rates of the requests that run the model, and of those that get a held chunk.

    The number of active arms is Poisson. Each task and each scene change adds one request.
    """
    mean_count = arm_count * active_fraction
    active_count = min(mean_count + deviation_count * math.sqrt(mean_count), arm_count)
    scene_rate_hz = deployment.tasks.scene_changes_per_robot_hour / 3600
    active_hz = active_count * (deployment.control.rate_hz + scene_rate_hz +
                                1 / deployment.tasks.pick_duration_s)
    idle_hz = (arm_count - active_count) * (1 / workload.idle_period_s + scene_rate_hz)
    return (active_hz, idle_hz) if deployment.policy.idle == "hold" else (active_hz + idle_hz, 0)


def count_request_packets(deployment: Deployment) -> int:
    return math.ceil(deployment.control.observation_bytes / FRAGMENT_BYTES)


def size_link(deployment: Deployment, workload: Workload) -> tuple[float, float]:
    """Returns an access point's rate in bit/s, and the 99th percentile of its round trip in s."""
    wifi, site = deployment.wifi, deployment.sites[0]
    loss = max([wifi.loss, *(fault.loss or 0 for fault in deployment.faults)])
    jitter_ms = max([wifi.jitter_ms, *(fault.jitter_ms or 0 for fault in deployment.faults)])
    # Headers and parity take 15%, and the rest of the request and its chunk 2 kB.
    # With contention, collisions multiply the airtime of the bytes as in the checker's P4.
    frame_bytes, has_contention = deployment.control.observation_bytes, wifi.model == "contention"
    collision_factor = (3 if frame_bytes > 50_000 else 2) if has_contention else 1
    access_s = CHANNEL_ACCESS_S if has_contention else 0
    exchange_bits, hold_bits = (8 * collision_factor * (1.15 * byte_count + 2_000) * (1 + 2 * loss)
                                for byte_count in (frame_bytes, 0))

    def compute_load(deviation_count: float) -> tuple[float, float]:
        """Returns the bit/s, and the fraction of the time that channel accesses take."""
        model_hz, hold_hz = compute_request_rates_hz(
            deployment, workload, site.robots_per_access_point,
            workload.active_fraction + workload.wave_fraction, deviation_count)
        return model_hz * exchange_bits + hold_hz * hold_bits, (model_hz + hold_hz) * access_s

    def compute_required_bit_s(deviation_count: float, utilization: float) -> float:
        bit_s, access_fraction = compute_load(deviation_count)
        data_fraction = utilization - access_fraction
        return bit_s / data_fraction if data_fraction > 0 else math.inf

    link_bit_s = max(MIN_LINK_BIT_S, compute_required_bit_s(0, workload.link_utilization),
                     compute_required_bit_s(3, MAX_PEAK_UTILIZATION))
    if has_contention:
        link_bit_s = min((rate for rate in PHY_MODES if rate >= link_bit_s), default=math.inf)
    packet_count = count_request_packets(deployment)
    # The path counts twice if a fragment can need a retransmission. 10 ms are two ticks.
    path_s = (2e-3 * (wifi.base_delay_ms + site.wan_delay_ms) *
              (2 if packet_count > 1 and loss > 0 else 1) + 0.01)
    # The p99 of two exponential delays, one of which is the maximum over packet_count.
    jitter_s = 1e-3 * jitter_ms * (6.6 + math.log(packet_count))
    # The p99 wait of an M/D/1 queue.
    load_bit_s, access_fraction = compute_load(0)
    queue_s = (2.3 * (access_s + exchange_bits / link_bit_s) /
               (1 - access_fraction - load_bit_s / link_bit_s))
    return link_bit_s, path_s + jitter_s + queue_s + exchange_bits / min(link_bit_s, PACING_BIT_S)


def size_deployment(deployment: Deployment, workload: Workload) -> Reference | None:
    """Returns None if the reference cannot serve the result."""
    worker_count = deployment.brains.workers
    period_s, horizon_s = 1 / deployment.control.rate_hz, deployment.control.horizon_ms / 1e3
    link_bit_s, round_trip_s = size_link(deployment, workload)

    # A batch size is usable if a batch starts in every period, and if an idle arm's request and one
    # retry fit in the horizon. A request waits for the next staggered worker, then for its batch.
    jitter_factor = math.exp(3 * deployment.policy.jitter_sigma)
    hold_factor = jitter_factor * (1 + 1 / worker_count)
    max_batch_time_s = min(period_s * worker_count / jitter_factor,
                           ((horizon_s - workload.idle_period_s) / 2 - round_trip_s) / hold_factor)
    capacity_hz, batch_time_s = max(
        ((worker_count * size / time_s, time_s)
         for size, time_s in deployment.policy.list_batch_times_s().items()
         if time_s <= max_batch_time_s), default=(0, 0))

    # A killed, paused or slowed brain counts as no capacity for the whole run.
    brain_count = deployment.brains.count - bool(deployment.find_faults(*BRAIN_FAULT_KINDS))
    peak_fraction = workload.active_fraction + workload.wave_fraction * workload.site_fractions[0]
    arm_count = int(workload.brain_utilization * brain_count * capacity_hz /
                    compute_request_rates_hz(deployment, workload, 1, peak_fraction, 0)[0])
    # An arm has one brain, so up to one active arm's demand can remain unused on each.
    usable_hz = brain_count * min(MAX_PEAK_UTILIZATION * capacity_hz, capacity_hz - 1 / period_s)
    peak_hz = compute_request_rates_hz(deployment, workload, arm_count, peak_fraction, 3)[0]
    if workload.idle_period_s < period_s or link_bit_s > MAX_LINK_BIT_S or peak_hz > usable_hz:
        return None
    turnaround_s = round_trip_s + batch_time_s * hold_factor
    return Reference(workload, arm_count, link_bit_s, round_trip_s, batch_time_s * jitter_factor,
                     turnaround_s, deployment.tasks.pick_duration_s + 2 * (period_s + turnaround_s))
