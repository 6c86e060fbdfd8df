# Review of the robot's path and link rules in release 0.5.0

Model-reviewed, by a model that did not write them. It read `PathState`, `PathTable`, `DeliveryMonitor`, `DeliveryRecord`, `BurstLimit`, and the changes to
`ChunkSession` and `FailoverDetector`. It did not read the changes to `LinkController`.

## Tests

One test was removed, `LostFragmentedRequestsDoNotCountAgainstTheOwner`, which asserted the fault. `LossyLinkNeedsMoreEvidence` now sets the loss rate
instead of measuring it, and `PathFaultTest` covers the measurement. No limit was loosened.

## Real processes

Six arms sent 12 kB to three brains through a relay that drops packets above 300 bytes. One run, on a busy host.

| Fault | Longest fallback | Owner changes of one arm |
|---|---|---|
| One brain's uplink loses 30% | 1.4 s | 1 |
| One brain's downlink loses 80% | 0.6 s | 1 |
| Only one brain's uplink works, and which one changes every 5 s | **14 s** for one arm; at most 1.3 s for the others | 1-4 in each phase |
| No path works for 10 s, in either direction | 1.2 s after the repair. The status names the path | 5-6 |
| The owner is killed while the standby's path has a penalty | None | 1 |

## Findings

- **An arm can stay in fallback beside a working brain** once every path has failed it. After three moves it rejected no further standby, and waited up to 8 s
  between moves, so it alternated between its two grants.
- A robot with a trial count and an unanswered request makes no optional move. Overdue batches give such counts, so this can also delay the moves after a
  brain's slowdown. Not measured.
