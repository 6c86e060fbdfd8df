# Held idle arms

Nearly all policy calls of the daily fleet were for arms at rest without a task. With `idle = "hold"` the brain answers
them itself. Those calls had side effects, and each needed a replacement. Figures are from virtual time unless stated.

| An idle call used to | Options | Choice |
|---|---|---|
| Show a stale camera | Check at the assignment: too late, the arm has the task. Check at every request: the integrator's callback costs as before | One capture a second, neither compressed nor sent |
| Show a wrong tensor | Nothing: the first version. An openpi arm with a transposed image was `CLOUD` until its first task. Check every arm: a power-on then needs the capacity of `"run"` | The first observation runs the policy if no request is queued. A stall ends the check: waiting for it violated P4 at power-on in 2 of 1,001 fuzz seeds |
| Measure the policy | The example's time: a policy need not have an example. A held input: it has no tensors | Replay a recent input. At 300 ms intervals a 250 ms policy would take 45% of a worker, so the interval is ten calls, from 0.3 to 1 s |
| Test every worker | The first idle worker: a hang of another never shows | The worker that has been idle longest |
| Expose a brain without workers | Refuse held arms at once, or after 2 s: fallback for arms that need no worker | Hold them, require a handover, and assign no task |
| Spread arms over brains | A demand of 0: moves then change no load | At least 2% of a site counts as working |

Shedding took idle robots first, held ones included, which freed nothing. They are now left out. Their measured rate is
subtracted from the packet limit instead.

## Waves

`scenarios/idle/task_wave_hold.toml` first had 7,149 ppm of avoidable fallback while working. A brain that had only held
reported no capacity, which assignment read as unlimited, and one that had run only single requests extrapolated it
optimistically. With one task a report until the first measurement, and two standard errors subtracted after it, seeds 1
to 3 have 0 to 16 ppm. The two changes were not measured separately.

## Sizing

The results are in [capacity](../../measurements/capacity_before_0.5.0.md). With `"hold"`, 8, 12 and 14 brains missed first the limit of 0.5 owner
changes an arm (0.89, 0.57, 0.53), because each of the three faults moves one brain's arms. The daily fleet on 15 had
33 ppm while working, against 25.

## Real processes

One run each, on 32 cores that other jobs already filled. Neither shows what the files need on a free machine.

| Scenario | Late ticks | Result |
|---|---|---|
| `vla_fleet_hold` | 41% | No violation; 7 of 10 limits met; 1,024 ppm while working |
| `dense_fleet_hold` | 91% | P4 violated from the power-on; 72% fallback |

## Status

Announced rates showed 10 Hz while no arm was served, so the status now has chunks sent in time over robot-seconds. A
window of 3 s reaches 0, which a moving average would not. One arm on a 150 ms worker had a load of 1.5; demand now stops
at the rate that the policy allows one arm. The load in replies to robots, and the mean load of placement, keep the
nominal rate, so that arms still leave a slowed brain.

## The physics arm

`benchmarks/physics_arm/measure_idle.py`: 30 s between two picks, with a 75 ms policy, a 20 ms round trip and 1% loss each way.

| [`[policy] idle`](../../docs/guides/idle_arms.md) | Model calls, each with two frames | Held chunks | Uplink kB | Fallback | Next pick, s |
|---|---|---|---|---|---|
| `"run"` | 245 | 0 | 4,910 | 0.0% | 6.61 |
| `"hold"` | 0 | 72 | 22 | 0.0% | 6.78 |

The calls exclude those with which a brain without requests tests its workers, one every 0.3 to 1 s.
