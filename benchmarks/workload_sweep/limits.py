"""The [expect] table of a deployment: what the reference scheduler would achieve on it."""

import math
from typing import NamedTuple

from deployment import BRAIN_FAULT_KINDS, LINK_FAULT_KINDS, Deployment
from reference import Reference

PROBE_INTERVAL_S = 0.1
# Of docs/guarantees.md and docs/design/ledger.md.
RECOVERY_LIMIT_S = 2
SILENT_ROBOT_TIMEOUT_S = 5
FIRST_RETRY_BACKOFF_S = 1
# The probability with which the reference may exceed one limit, per run or per task.
TAIL_PROBABILITY = 0.001


class Stoppage(NamedTuple):
    """One cause of avoidable fallback."""

    rate_hz: float  # Per arm.
    cost_s: float


def compute_affected_fraction(deployment: Deployment, *kinds: str) -> float:
    """Returns the mean number of faults of `kinds` that affect one arm."""
    link_fraction = deployment.sites[0].robots_per_access_point / deployment.count_arms()
    return sum(link_fraction if fault.site else 1 / deployment.brains.count
               for fault in deployment.find_faults(*kinds))


def compute_loss_probability(deployment: Deployment, attempt_count: int = 1) -> float:
    """That each of `attempt_count` attempts loses one of its three packets."""
    periods = [(deployment.wifi.loss, deployment.duration_s),
               *((fault.loss or 0, fault.duration_s or 0)
                 for fault in deployment.find_faults("wifi_degrade"))]
    return sum((3 * loss) ** attempt_count * duration_s
               for loss, duration_s in periods) / deployment.duration_s


def compute_recovery_time_s(reference: Reference) -> float:
    """After a link returns: the wait for the next probe, the probe, and one request."""
    return PROBE_INTERVAL_S + reference.round_trip_s + reference.turnaround_s


def compute_failover_time_s(reference: Reference) -> float:
    """After a chunk is overdue: three probes, and one request to the standby."""
    return 3 * reference.round_trip_s + reference.turnaround_s


def list_stoppages(deployment: Deployment, reference: Reference, period_s: float) -> list[Stoppage]:
    """For an arm that sends one request in each period_s."""
    wifi, duration_s, turnaround_s = deployment.wifi, deployment.duration_s, reference.turnaround_s
    grace_s = 2.5 / deployment.control.rate_hz
    # The coverage that remains when the next chunk is due.
    spare_s = deployment.control.horizon_ms / 1e3 - period_s - turnaround_s
    scene_rate_hz = deployment.tasks.scene_changes_per_robot_hour / 3600
    recovery_s = compute_recovery_time_s(reference)
    # Of an outage, the report excuses grace_s of the plan's age and grace_s of the recovery.
    outage_cost_s = max(period_s + turnaround_s - grace_s, 0) + max(recovery_s - grace_s, 0)
    stoppages = [
        # Every attempt within the coverage is lost, and the next ends after the coverage. A slow
        # attempt is not lost, because the brain sets the start time.
        Stoppage(compute_loss_probability(deployment, 1 + int(spare_s / turnaround_s)) / period_s,
                 turnaround_s - spare_s % turnaround_s),
        Stoppage(scene_rate_hz, max(turnaround_s - grace_s, 0)),
        Stoppage(scene_rate_hz * compute_loss_probability(deployment), turnaround_s),
        # After a reboot all arms request at once. One request of each fits in idle_period_s.
        Stoppage(compute_affected_fraction(deployment, "ap_outage") / duration_s,
                 outage_cost_s + reference.workload.idle_period_s / 2),
        Stoppage(compute_affected_fraction(deployment, *BRAIN_FAULT_KINDS) / duration_s,
                 max(compute_failover_time_s(reference) - spare_s, 0))]
    if wifi.burst_interval_s:  # An exponential gap costs only if it outlasts the coverage.
        probability = math.exp(-1e3 * max(spare_s - recovery_s, 0) / wifi.burst_ms)
        stoppages.append(Stoppage(probability / wifi.burst_interval_s, outage_cost_s))
    return stoppages


def compute_fallback_limit_ppm(deployment: Deployment, reference: Reference,
                               groups: list[tuple[float, float]]) -> int:
    """`groups` holds fractions of the arms, each with its request period in seconds.

    The fallback time is compound Poisson. The limit is its mean, three standard deviations (at
    most the mean and two recoveries), and one recovery for the skew of a small count.
    """
    run_arm_time_s = deployment.duration_s * deployment.count_arms()
    mean_s = variance = 0.0
    for fraction, period_s in groups:
        for rate_hz, cost_s in list_stoppages(deployment, reference, period_s):
            mean_s += rate_hz * fraction * run_arm_time_s * cost_s
            variance += rate_hz * fraction * run_arm_time_s * cost_s ** 2
    recovery_s = compute_recovery_time_s(reference)
    limit_s = mean_s + min(3 * math.sqrt(variance), mean_s + 2 * recovery_s) + recovery_s
    return math.ceil(1e6 * limit_s / run_arm_time_s / sum(fraction for fraction, _ in groups))


def compute_queueing_time_s(arm_count: int, reference: Reference, wave_fraction: float) -> float:
    """Bounds a task's wait for a free arm by that of an M/M/c queue (Erlang C)."""
    busy_count = arm_count * reference.workload.active_fraction
    blocking_probability = 1.0
    for count in range(1, arm_count + 1):
        blocking_probability /= count / busy_count + blocking_probability
    wait_probability = blocking_probability / (
        1 - reference.workload.active_fraction * (1 - blocking_probability))
    pick_count = math.log(max(wait_probability / TAIL_PROBABILITY, 1)) / (arm_count - busy_count)
    # The tasks of a wave that find no free arm wait for at most one pick.
    peak_count = busy_count + 3 * math.sqrt(busy_count) + wave_fraction * arm_count
    return (pick_count + (wave_fraction > 0 and peak_count > arm_count)) * reference.pick_time_s


def compute_task_wait_limit_s(deployment: Deployment, reference: Reference) -> float:
    workload = reference.workload
    # A notification, the claim and its reply. An arm that misses the notification learns of the
    # task with its next chunk.
    wait_s = 2 * reference.round_trip_s + workload.idle_period_s + reference.turnaround_s
    wait_s += max(compute_queueing_time_s(site.robots, reference, workload.wave_fraction * (
        site is deployment.sites[0])) for site in deployment.sites)
    if deployment.find_faults("ap_outage"):
        # The task is taken back from a silent arm, or waits for the arms to return.
        wait_s += reference.pick_time_s + max(
            SILENT_ROBOT_TIMEOUT_S + FIRST_RETRY_BACKOFF_S,
            sum(fault.duration_s or 0 for fault in deployment.find_faults("ap_outage")))
    if deployment.find_faults("brain_kill", "brain_pause"):
        # The client's request waits for a paused brain, or for the election of a leader.
        wait_s += max([RECOVERY_LIMIT_S, *(fault.duration_s or 0
                                           for fault in deployment.find_faults("brain_pause"))])
    return wait_s


def compute_cold_start_limit_s(deployment: Deployment, reference: Reference) -> float:
    """The boot and the first request of the arm that loses the most attempts."""
    # The two exchanges have five packets.
    miss_probability = 5 * deployment.wifi.loss + 0.01
    attempt_count = math.ceil(math.log(TAIL_PROBABILITY / deployment.count_arms(),
                                       miss_probability))
    # One boot of each arm, and then one request of each, fits in idle_period_s.
    return 2 * reference.workload.idle_period_s + attempt_count * compute_recovery_time_s(reference)


def compute_owner_change_limit(deployment: Deployment, reference: Reference) -> float:
    """Per arm. It leaves a failed brain and returns, and leaves its owner once in a link fault."""
    fault_count = (2 * compute_affected_fraction(deployment, *BRAIN_FAULT_KINDS) +
                   compute_affected_fraction(deployment, *LINK_FAULT_KINDS))
    # A brain's number of active arms is Poisson, and renews in each pick time. Keeping the brains
    # level moves the mean excess, which is 0.4 standard deviations.
    brain_arm_count = deployment.count_arms() / deployment.brains.count
    leveling_count = (0.4 * math.sqrt(reference.workload.active_fraction / brain_arm_count) *
                      deployment.duration_s / reference.pick_time_s)
    mean_count = fault_count + leveling_count
    return mean_count + 3 * math.sqrt(mean_count / deployment.count_arms())


def compute_disturbed_fraction(deployment: Deployment, reference: Reference) -> float:
    """The share of the time in which an outage, a failover or a roaming gap ages an arm's chunk."""
    wifi, horizon_s = deployment.wifi, deployment.control.horizon_ms / 1e3
    time_s = (compute_affected_fraction(deployment, "ap_outage") * horizon_s +
              compute_affected_fraction(deployment, *BRAIN_FAULT_KINDS) *
              min(2 * compute_failover_time_s(reference), horizon_s))
    roaming_fraction = wifi.burst_interval_s and (
        (wifi.burst_ms / 1e3 + reference.turnaround_s) / wifi.burst_interval_s)
    return time_s / deployment.duration_s + roaming_fraction


def compute_limits(deployment: Deployment, reference: Reference) -> dict[str, float]:
    control, workload = deployment.control, reference.workload
    period_s, turnaround_s = 1 / control.rate_hz, reference.turnaround_s
    disturbed_fraction = compute_disturbed_fraction(deployment, reference)
    # A scene change invalidates the requests of the preceding turnaround, and 1% exceed theirs.
    run_fraction = (0.99 - compute_loss_probability(deployment) - disturbed_fraction -
                    deployment.tasks.scene_changes_per_robot_hour / 3600 * turnaround_s)
    active_group = (workload.active_fraction, period_s)
    idle_group = (1 - workload.active_fraction, workload.idle_period_s)
    limits = {
        "max_active_avoidable_fallback_ppm":
            compute_fallback_limit_ppm(deployment, reference, [active_group]),
        "max_avoidable_fallback_ppm":
            compute_fallback_limit_ppm(deployment, reference, [active_group, idle_group]),
        # A chunk continues its predecessor, so at most one per batch time is useful. 10% slack.
        "min_active_chunk_rate_hz":
            0.9 * run_fraction / (period_s * math.ceil(reference.batch_time_s / period_s)),
        # No grasp fails, and drain_s allows two picks in sequence.
        "min_task_completion_fraction": 0.99,
        "max_task_wait_p99_ms": round(1e3 * compute_task_wait_limit_s(deployment, reference)),
        "max_cold_start_ms": round(1e3 * compute_cold_start_limit_s(deployment, reference)),
        "max_owner_changes_per_robot": compute_owner_change_limit(deployment, reference)}
    # A chunk runs until the next one starts, which a miss postpones by a period or a retry. Arms
    # may stay on a slowed brain. The p99 has no bound if about 1% of the ticks are disturbed.
    if disturbed_fraction < 0.008:
        slow_factor = max((fault.factor or 1 for fault in deployment.faults), default=1)
        retry_s = min(period_s, turnaround_s) if run_fraction < 0.985 else 0
        age_s = (period_s + reference.round_trip_s + retry_s +
                 slow_factor * (turnaround_s - reference.round_trip_s))
        limits["max_active_plan_age_p99_ms"] = round(1.1e3 * age_s)  # 10% slack.
    if control.min_observation_bytes:  # The airtime suffices for the full size. 20% slack.
        limits["min_active_observation_bytes_mean"] = round(0.8 * control.observation_bytes)
    return limits
