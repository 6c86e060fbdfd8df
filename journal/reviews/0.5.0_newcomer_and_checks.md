# Review: a first edge-and-cloud cluster, four changes, and four changed checks

The reviewer wrote none of the code. The runs are of 7c73ddbe, on one busy machine.

## A cluster from the guide

Built from `README.md`, `docs/zones.md` and the pages that they link to, with loopback addresses and without packages or systemd: two sites with three
listed brains each, and joining brains in three cloud zones. 180 arms of `fleetsim run --cluster` worked for 420 s. Meanwhile brains joined, a joined one was drained,
resumed and terminated, two were paused for 12 s, all cloud brains and an edge brain were killed, and the leader was paused twice.

No promise was violated. All 8,489 tasks were picked once. Avoidable fallback was 7.8 ppm, and 0.0 for working arms; the longest recovery took 213 ms.
`desired_brains` agreed with a calculation by hand: 870 Hz at 82%, less 657 Hz at home, is 404 Hz, and the two zones were asked for 408 Hz.
A wrong secret and an unknown pool got clear errors. Every command of the guide worked as written.

| Finding | Result |
|---|---|
| The guide did not say where a cloud machine's files go, or how to add arms | Added |
| `desired_brains` is a fraction of the zone's mean brain; `--listen-api` needs no TLS on any loopback address; an absent joined brain is not listed | Added |
| The error for an invalid `--zone` or `--pool` did not name the option | Fixed |
| `status` showed `Load: 0.63` while a site had 130% of all the capacity that it may use. The figure includes other sites' home zones | The guide says so. Open |
| A zone whose last brain had left kept its share of `desired_brains` for 3 minutes, until the leader changed. Capacity was sufficient | Open |
| After a pause of the leader, the home zone ran at 82-103% for 6 to 8 s beside idle cloud brains. The rate stayed at 8.7 Hz or more | Open |

## Four changes

| Commit | Check | Finding |
|---|---|---|
| 0d18d211, frozen camera and recordings | Pause and takeover from `docs/stuck_arms.md`, with a Python arm. The pause outlasted a killed leader. With a frozen camera the arm reached its targets, also through a killed leader, with at most 0.2 s between observations | **The camera's error replaced a command's refusal.** Both are now reported. `robot list` did not show a pause, and its help lacked two filters; fixed. A closing without a permit has no `refusal`; the guide says so |
| b7b61260, LeRobot's feature | Read; no use of the old name remains. LeRobot was not run | None |
| 477573d6, pool size | Read, with the cases of one brain, no demand and unequal brains; the field was read from a running cluster | None. The advice ignores zones |
| 3841253c, changelog | Compared each entry of 0.2.0 to 0.4.0 with the new text | **13 steps or warnings were lost or weakened,** and are restored. Among them: `ledger restore` accepts a backup that fails verification; the old recovery checklist could repeat a pick; so could `kFailed` during a closing; tasks that 0.3.0 purged are not protected |

42650724 made the request encoder use `check_frame_age`. An equivalent change kept the history hashes of `small`, `camera` and `contended_two_streams` on seed 5.

## Changed checks

| Commit | Verdict | Change |
|---|---|---|
| b8ca1118, the audit accepts a 429 | `docs/api.md` justifies it, but also promises that nothing changed, which was not checked | `api.refused_but_applied`, for cancellations and submissions |
| a4993544, excuses for a takeover | Stricter than before, but wider than their causes | A trace's duration and fallback are now checked during a takeover. A power-on counts only if it is that robot's, and not before the interval in question; this part has no test of its own |
| e4555bed, `rollout_fleet` from 0 to 5 ppm | Raised after a failure, but to the stated target. Working arms have had a limit of 0 since a4993544 | None. Seeds 1, 711 and 712 had 0.0, 0.2 and 0.2 ppm, so the limit would not show a return of the 4.83 ppm. **Seed 712 misses another limit:** one attempt of 20,974 ran both versions. Not traced |
| 9554db59, counts of pools | Adds an assertion, and weakens none. The counts change wherever the shared queues do | None |

With the stricter checker, 6 of fuzzer seeds 1-4000 fail: 451, 1017, 1564, 2363 and 3662 (P8), and 1574 (P4). They also fail without it.
