# Leaving a slowed brain

Figures are from virtual time; ppm is the working arms' avoidable fallback, and age their plan age at p99.

## Problem

`throttled_brains` had 70-230 ppm against 25, and an age of 354-375 ms against 350. [Even batches](even_batches.md) brought that to 37-71 ppm, and met the age.
The traces of the remaining fallback showed arms that stayed on the slowed brain, mostly because their standby was slowed too. They got chunks 300-500 ms after their requests, or were shed.

| Cause | Rule |
|---|---|
| An evicted arm retried on its refusal, before its standby had answered. The brain computed those requests for arms that had left | The refusal has a `retry_after` of two margins |
| An arm counted in the demand for three periods after it had left, which was over a second. The others got the rates and batches of an overload | An evicted arm does not count until it sends again |
| A slowed brain accepted the arms of another one, because its minimum rate had fallen with its speed | It accepts none while it evicts |
| As many arms stayed as fit, in batches of over 200 ms | Twice the excess is evicted, which is all arms from a load of 2 |

## Measurements

A denser variant: 400 arms on 15 brains, of which three run at a quarter of their speed for 3 s of every 5. Means of seeds 1-4, whose ppm differ by a factor of up to ten.

| Rules | ppm | Age, ms |
|---|---|---|
| None | 209 | 409 |
| Only `retry_after` | 52 | 367 |
| Only the demand | 111 | 412 |
| Only accepting none | 145 | 404 |
| Only batches of at most a quarter of the horizon while evicting | 110 | 416 |
| The demand, accepting none, and evicting all | 101 | 354 |
| **All four** | **23** | **346** |
| Without the demand | 113 | 333 |
| Without accepting none | 39 | 336 |
| All four, and the shorter batches. Not kept | 20 | 342 |
| Also evicting for two horizons. Not kept | 28 | 338 |

`mixed_brains` and `slow_brain` did not change (6 seeds). `throttled_brains` has 24 ppm on average, from 7 to 53, and an age of 304-324 ms (seeds 201-204). One of those seeds misses 25 ppm.
At that limit a run may have 80 ticks of fallback, which is four arms that stop for 100 ms.

With the later rule that [a stall continues across batches](../../bugs/0.5.0/bug_late_batch_hides_hung_worker.md), the new seeds 801-803 have 16, 12 and 6 ppm. Seeds 1-4 have 0, 9, 3 and 24, so the margin is thin.
That rule's own gain here was not measured.

## What stands in the way

A brain learns of a slowdown when its first slow batch ends, after 200-400 ms, and discards the chunks that have overrun. One arm in six also has a slowed standby.
It keeps an owner whose batch of one takes 96 ms, with 300 ms of coverage or less, so one roaming gap or lost packet stops it. A second standby would avoid that.
