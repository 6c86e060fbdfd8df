# Slow cells near their minimum demand collapse (open)

`benchmarks/wifi/generate_access_points.py --count 40` writes single access points at 75-100% of the demand that P4 allows, each with a fault of 3 s.
Most cells at MCS 0 to 2 collapse at their power-on: the replies queue, every robot probes two or three brains, and the probes' replies keep the queue full.
A robot then sends about eight probes a second for one request.

Commit 1cf4112a has a budget for probes and ledger calls. It was ported behind switches, and measured in virtual time. Collapsed means over 60% fallback.

| Variant | P4 | P5 | Collapsed | Mean fallback | Cost elsewhere, avoidable ppm on seeds 1-2 |
|---|---|---|---|---|---|
| Without a budget | 30 | 2 | 28 | 74% | |
| 1cf4112a itself | 12 | 8 | 6 | 37% | |
| Its budget, standing queue and base delay rules | 26 | 5 | 22 | 62% | |
| And boots over 320 ms, first requests over 600 ms | 22 | 3 | 16 | 53% | |
| And requests only after all boots, rounds 600 ms apart in any silence, a first round to the owner only | 17 | 10 | 10 | 41% | `access_point_recovery` 11 to 2,961; `contended_reboot` 1,240 to 4,991; a third of `two_racks` 79 to 530, and a violation; cold starts up to 420 ms later |
| The budget only for 4 s after a measured queue of 80 ms | 24 | 4 | 21 | 61% | `lossy_link` 139 to 1,113 |
| That, with small requests starting at the minimum idle rate and spread boots | 24 | 7 | 17 | 57% | Without the spread, `contended_cameras` 221 to 883 |

In the best ported variant, each cell that violates P5 violates P4 without the budget: a collapsed cell delivers too few chunks to be checked.
In up to five cells of a variant, an outcome had not passed the link by the final read.

**None was kept.** The gain comes from treating every silence as a collapse, and an outage or a rack's failure is a silence too. A measured queue tells them
apart, but a cell that collapses within 300 ms of its power-on gives no sample. Untried: let the ledger, which knows how many robots share an access point,
state the first request's time and rate in the boot reply.
