# Zones and autoscaling in virtual time

`fleetsim run scenarios/limits/FILE --virtual --seed N`, with the placement code of 305c530b. Each row is one run, and none violates a promise.

| Scenario | Seed | Working arms, ppm | Worst site, ppm | Hz | Workers | Failover p99, ms | Worst site's picks in 10 s | Limits met |
|---|---|---|---|---|---|---|---|---|
| `edge_cloud_jpeg` | 1 | **44** (25) | 60 (100) | 8.90 (8.8) | 438 (450) | 601 (650) | 86% (80) | 7 of 8 |
| `edge_cloud_jpeg` | 2 | **35** (25) | 42 (100) | 8.89 (8.8) | **465** (450) | 606 (650) | 92% (80) | 6 of 8 |
| `daily_ramp` | 2 | 12 (25) | | 9.59 (8.7) | 52.9 (56) | | | 5 of 5 |
| `daily_ramp` | 3 | 8.7 (25) | | 9.62 (8.7) | 53.4 (56) | | | 5 of 5 |

Both scenarios were tuned on seed 1, so the first row is not a new seed. The limits are in parentheses.

**The misses.** The further workers of seed 2 were not traced. On seed 1, the faults of `edge_cloud_jpeg` cost 16.5 s of avoidable fallback in all. The region that drops packets above 1,000 bytes
costs 8.8 s, the one with 30% loss 3.8 s, and the two WAN outages 3.1 s. Small packets pass the first of these, so its load reports
show nothing, and each working arm must find the fault itself.

## Steps on `edge_cloud_jpeg`, seed 1

Other parts of the product changed between the runs, so a row is not the gain of its change alone.

| Step | ppm | Hz | Workers |
|---|---|---|---|
| All brains from the nearest region | 43 | 8.17 | 565 |
| Near regions share the request | 83 | 8.85 | 478 |
| A steadier forecast, and fewer false path failures | 63 | 8.91 | 456 |
| Fill to 0.8, and a smaller first replacement | 125 | 8.83 | 427 |
| Leave a zone with packet loss; desire brains for a load of 0.84, not 0.87 | 44 | 8.90 | 438 |

Filling to 0.8 put more arms on the region with 30% loss. Leaving such a zone was also measured alone, in a quarter of the fleet with only that fault
for 10 of 16 s: 430 ppm became 87, and 9.56 Hz became 9.36.

## Many sites

`edge_cloud_10x` was not run. Its 60 sites and 590 brains ran with an eighth of the arms, one worker each, 256-byte observations and no fault, for 12 s:
4.8 ppm, 9.95 Hz, 65% of the chunks from home, and 138 s of CPU time. Messages and directory sizes were not measured. By design a joined brain
reports to six sites in both fleets, and to further ones only while they lack capacity or have leases on it.
