# The brains that a site desires

## Problem

Brains lower rates instead of queueing, so no queue length shows an overload. An autoscaler needs a count for each zone, early enough
for a start delay of 20 s or more. It keeps the highest count of the last 30 s, so it pays for every peak of a noisy estimate.

All figures are single runs of seed 1 in virtual time. Other parts of the product changed between them.

## Which zones to ask

| Option | `edge_cloud_jpeg` | Verdict |
|---|---|---|
| The nearest zone for everything, and the next one in full when it is cut off | 8.17 Hz on 565 workers | The far region had shrunk when the near one was lost, and its replacement arrived as the 30 s outage ended |
| Zones within one request period share the request. A lost one is replaced up to a load of 1 | 8.85 Hz on 478 workers | The replacement still arrived 4 s before the end, and was billed for about 55 s |
| The same, replaced first only up to the mean of `min_rate_hz` and `rate_hz` | See [the measurements](../../measurements/zones.md) | Chosen |

The reserve covers the loss of any zone of joining brains. It does not cover the home zone, whose loss also takes the ledger.

## The trend

A slope counts only if the demand has risen from each of four windows to the next. A step then gives no slope.

| Version | `daily_ramp`: workers, Hz | Finding |
|---|---|---|
| Windows of 4 s, a lead of 35 s, load 0.85 | 59.6, 9.54 | The forecast swung between 2,600 and 4,000 Hz for a demand of 1,700 |
| A measured lead, load 0.87 | 61.6, 9.16 | Queued tasks counted as a trend, and asked for 72 brains. The lead fell to 6 s, because brains of earlier requests arrived |
| Windows of 8 s, and 4 s only in a shortage; a lead that falls slowly | 52.9, 9.43 | The start of the fleet plus noise still passed as a trend |
| Each rise must exceed the Poisson noise; the queue is added after the trend | 51.8, 9.50 | See below |

The second and third rows are with 256-byte observations.

That version still paid for noise in `edge_cloud`, whose demand is constant. The table replays the demand samples of seed 2 through each rule, and gives the
largest false request, in brains beside a true one of 23. The autoscaler keeps such a peak for about a minute.

| Rule | 25 s after the start | Later, in a shortage |
|---|---|---|
| The mean of three rises, each above 0.3 standard deviations | 7.5 | 5.2 |
| Their median | 4.7 | 5.6 |
| The median, each above 0.7 | 3.7 | 4.4, once |

The first peak came from an oldest window with one sample in it, so a trend now needs half of that window. All three changes lowered the run from 464 workers to 423, and
its rate from 8.87 to 8.83 Hz: the false brains had served as a reserve. The load for which brains are desired then went from 0.84 to 0.82.

## The quick trend

`daily_ramp` missed its 56 workers on seed 43, with 56.6. At the end of the ramp the site was short for a moment, and one sample of the 4 s windows gave a slope of 100 Hz/s for
a true 40. It asked for 54 brains where 36 were needed. A model of the scenario in Python (Poisson tasks, the autoscaler, 60 seeds) compared the options. It is more benign than the simulator.

| Rule for the quick trend | Workers: mean, maximum | Hz | Arm-seconds that wait for capacity, mean |
|---|---|---|---|
| As it was | 51.7, 54.7 | 9.80 | 6 |
| Capped by the rise over 26 s | 51.5, 54.4 | 9.79 | 6 |
| Less the noise. Chosen | 51.1, 52.9 | 9.78 | 6 |
| None | 50.8, 52.8 | 9.74 | 6 |
| The least forecast of the last 3 s | 49.8, 52.8 | 9.69 | 14 |

It was kept because a steeper ramp than this one has no other trend for its first 28 s.

## The rules of 0.5.0

The count is a fraction, in units of the zone's mean brain.

| Part | Rule |
|---|---|
| Demand | At `rate_hz`, before any rate is lowered. While tasks wait for capacity, the idle robots that would take them count too |
| Trend | A rise beyond the noise that has lasted 32 s, or 16 s while the site lacks capacity, is extrapolated over the start delay: the measured one, or else `scaling.start_delay_s` |
| Size | The brains that carry this at 82% load, beside the listed ones |
| Split | Zones within one request period of the nearest share the request, and a nearer one gets more |
| Reserve | If any one of these zones is lost, the rest carries `min_rate_hz`, as far as other zones can grow |
| A zone is unreachable | After 2 s, the others are asked for enough for a rate halfway between `min_rate_hz` and `rate_hz` |
| A zone does not grow or return | After `start_delay_s` plus 10 s, the others are asked for all that it lacks. While the site has enough capacity, that applies only to an empty zone, after twice the time |
