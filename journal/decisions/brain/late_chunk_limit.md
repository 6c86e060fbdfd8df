# How many late chunks violate P5

The check allowed 25% of a brain's chunks in a 5 s window to be late. The robot cannot tell who delayed
a chunk, so the limit must be above what Wi-Fi causes by itself.

| Limit for a window of at least 100 chunks | False alarms |
|---|---|
| 2% | 6 of 3,000 fuzzer seeds, each with 3 to 5 late chunks of 102 to 192 |
| 5% plus 10 chunks (chosen) | None in 15,000 other seeds |

The false alarms were all in small windows, so a margin in chunks serves better than a larger fraction.

## The excuse for a busy host

CI excused a missed `[expect]` limit if the run's own ticks were late, which a regression can cause.
`scripts/allow_missed_limits.py` now times its own 5 ms sleeps instead. A run that takes every core
would delay those too, so the excuse also requires that the run used at most half of them.
