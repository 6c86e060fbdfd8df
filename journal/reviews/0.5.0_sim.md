# Review of the simulator's zones and new metrics (model-reviewed)

**Question:** is the checker as strict as that of 0.4.0, and do the new keys work under faults and bad input?

| Check | Result |
|---|---|
| The changes to P4's capacity test, the new metrics, the autoscaler and the WAN emulator were read | No fault. The quorum model only moved to its own file |
| 65 fuzzer histories of 0.4.0, five of them with a violation, were checked by both releases | 62 reports agree in every key of 0.4.0. The other three are below |
| `scenarios/limits/` and the other given scenarios were compared with their sources | The same keys and values |
| Three zones with a join, two preemptions, a stockout, an outage, a lossy link with small packets, a kill and a load change | No violation, in virtual time or with real processes. Both have 103 picks and 7.6 brains on average; the failover's median is 197 and 213 ms |
| Nine invalid values of the new keys | Each is refused with its line and key |
| The four changed tests of the history, the relay, the fault plan and the warehouse client | As strict as before |

## Findings

- **The list of violations could hide one of safety** behind 1,000 earlier ones of another promise. Fixed.
- **A history of 0.4.0 with a reused id** gets the error that says to check it with that release, but also violations of P5 that did not happen, and exit status 3
  (seeds 34, 36 and 2979). Fixed: seed 36 now gives only the error.
- **P4's clock restarts for every robot** at the end of any WAN fault and at each removal of a brain, also in zones that the robot's site does not use. Faults of brains already did that.
- **A zone whose round trip is half the horizon or more counts as unreachable,** so its capacity does not hold P4 in force.
