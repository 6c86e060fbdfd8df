# Motion supervision: an arm that does not follow, and a loop that is not punctual

## Problem

The runtime was built against an arm that follows every command at once. On a simulated arm with mass,
a blocked joint or a stalled loop made it race. Wake-up jitter entered the positions, and a frozen camera,
a NaN or a chunk in degrees all became motion.

One joint (2.175 rad/s, 3.75 rad/s²) behind a first-order servo of 50 ms, with a plan of 0.5 rad/s from a
real brain, one run each. Undisturbed, the servo peaks at 0.53 rad/s.

| Event | Before | After |
|---|---|---|
| Held for 2 s: largest error | 1.03 rad | 0.14 rad |
| The servo's peak speed on release | 20.5 rad/s | 0.90 rad/s; the largest error would give 2.9 |
| Loop stalled for 60 ms: peak commanded speed | 0.74 rad/s | 0.50 rad/s |
| Loop stalled for 400 ms | 0.90 rad/s | 0.50 rad/s |

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Time base | The motion has its own time, the sum of the steps. Each request records how far that lags the real clock, and its chunk is delayed by what is lost afterwards. | A grid that is slewed toward the real clock. The slew is jitter again, if smaller: 50 us at 1 kHz and 2 rad/s gives 0.1 rad/s² with a time constant of 1 s. It also needs a second rule for stalls. |
| A loop of another rate | Steps stay on the grid within two periods of accumulated offset, and follow the real intervals beyond | One period a call. A 1 kHz loop with the default `tick_period` would move five times too fast. |
| A stall | Up to 100 ms the plan is delayed. After a longer one the command takes the measured velocity, and is replanned. | Always replanning, which costs a fallback for each scheduling delay. Never replanning, which commands full speed to an arm at rest. |
| Default following error | 50 ms at `max_velocity`, plus the trail of a 50 ms servo behind the real command | A constant that allows the same at full speed: 0.22 rad for this joint, against 0.13 at 0.5 rad/s |
| One bad sample | Three in a row confirm a fault | Acting on the first, which moves the command to an encoder's glitch |
| Repeated errors in a hold | The hold yields once | Yielding each time: an arm that sags by more than the limit sinks without end |
| No finite position yet | An empty command | Zeros, which are a valid and distant pose |
| A C++ image without a capture time | Ages from its last change; a constant image does not age | Ageing from the callback, which never detects a freeze. Ageing from first sight, which stops programs with a goal image. The cost: a camera that is frozen from the start needs `capture_time`. |
| Jerk limit | A closed-form position loop around a time-optimal velocity loop, and a check that the joint can still stop in range | A filter after the limiter, which adds lag to feasible motion. A search for the time-optimal input, which needs many square roots a joint. |

The alternatives in the last column were reasoned about, not built.

## What went wrong

1. **Jitter returned on a busy host**: 11% of 761 punctual cycles exceeded the acceleration limit. A burst
   of catch-up calls left the offset at its bound, where each early tick is shortened. Irregular ticks now
   stop half a period before the bound: 0% of 1,458, 576 and 1,886 cycles.
2. **A step of two periods after slightly less** exceeded the acceleration limit by 3% in real time, which the audit
   found. A step that covers skipped ticks is now capped by its interval.
3. **Refusing velocities above 5 times the limit** failed the test of a field report, whose model jumps to
   7 times. The bound is 10 times.

## Second review

| Finding | Change | Result |
|---|---|---|
| A block of 120 ms ends below the following-error limit. In MuJoCo the joint reached 2.03 rad/s over 20 ms, against a planned 0.8 | A joint that stood still for 50 ms and then outruns the plan is a following error at once. The restart's velocity is capped by the plan's | At most 0.83 rad/s in six releases. The instantaneous peak before the next command was 1.65 rad/s, and only a drive can limit that. A block under 50 ms cannot be told from servo lag |
| With `max_jerk` 20, a plan of 0.5 rad/s was overtaken at 0.64 | The lag of a ramp stays until the plan slows down | 0.58 in a unit test: the feedforward still overshot when the plan's acceleration ended |
| | No feedforward while the velocity is behind | Within 1% for jerk limits of 2 to 200 |
| Python's usual loop passes a frozen camera's last frame on every tick | The same object with the same data keeps its time, once the image has been a stream | Comparing only the data was rejected: a rendered static scene would stop the arm for good |
| openpi positions that wrap sent a continuous joint back at 2 rad/s | The adapter unwraps them by the robot's rule | A steady 0.8 rad/s, as planned |

`robot_benchmark`, medians of three alternating runs at load average 30, in ns, with one clock reading:

| Version | Tick code | After a sleep | Back to back |
|---|---|---|---|
| 0.1.0 | 4.2 kB | 1,598-1,704 | 298-348 |
| Before this review | 8.1 kB | 2,607-2,669 | 575-632 |
| With the rules above and echo detection | 9.3 kB | 3,079-3,282 | 615-698 |
| Also prefetching the grasp's functions (dropped) | 11.6 kB | 3,022-3,139 | 651-654 |
| Inlining the private functions instead (kept) | 9.1 kB | 2,967-3,168 | 504-583 |

The time follows the size of the code. It is 0.06% of a 5 ms tick, so nothing larger was tried.

## Cost

A loop over `TickExecutor` alone, six joints, the best of 3,000 batches, at load average 40-50:

| Version | ns a tick |
|---|---|
| Before | 98-101 |
| With supervision | 146-152 |
| Precomputed error limits, and one validity test for all joints | 155-161 |
| The same with the new permit gate | 158-163 |
| Also an index instead of `std::optional` as the result | 156-169 |
| Also a separate loop for arms without a jerk limit | 162-175 |

**Wrong guess:** that the store-forwarding stall on which `perf` put half of a function's samples was worth
removing. None of the three changes gained anything, so all were dropped. In one virtual run of
`fleet.toml` each, the tick's functions took 15% of the samples before and 20% after, the gate included.
