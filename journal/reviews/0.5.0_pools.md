# Review of pools and rollouts

Model-reviewed: commits e0d4d4b6, f3084ec5 and 0124242f. The review read the changes to placement, the rollout's planner, the checker's capacity and P8 rules, and the
changed and deleted tests of the brain, the ledger, the cases and the OpenAPI file. It did not read the brain's side of a model switch, the statistics or the CLI.

## Tests and checks

| Change | Verdict |
|---|---|
| The tests of the layouts' turns are deleted, and case CTL-10 gives its fourth arm a pool | **Less strict, by design.** With an unchanged file of 0.4.0, a pinned task of a second layout can now starve. It has an upgrade step |
| P8 allows two more failed batches for each rollout | **Wider than needed.** It also applied to bad inputs long before or after the rollout |
| P4's capacity is counted for each pool | As strict as before without pools |
| The OpenAPI test has two more optional fields, and the model operations have a test of their own | As strict |

## On real processes

Three listed brains at an edge, three or four joined ones, the simulated policy and 45 arms, for 130 s. The rollout met joined brains whose files lacked the version, a SIGKILL of the leader
and of a joined brain, and brains that joined during it and after it. It completed, and was rolled back. No promise was violated, and all 1,178 picks were saved once.
An unknown version, falling stages, and an approval or rollback without a rollout got clear errors.

## Findings

| Severity | Finding |
|---|---|
| Medium | The planner counts the capacity of the whole pool, so it changes an edge brain although the rest of the edge may not carry `min_rate_hz`. In virtual time, 320 arms on 4 edge brains and an autoscaled region lost the region's paths 20 s into a rollout: 1,882 ppm and 69% of the picks, against 418 ppm and 90% without the rollout. That cause is inferred |
| Medium | No scenario had a rollout with overflow or joined brains: the second zone of `rollout_faults` is a home zone |
| Low | `model compare` called an identical model significantly worse, by 0.8% of its cycle time. The versions had run at different times and loads |
| Low | `model status` counted 48 of 45 robots while they moved |
| In joining | `config reload` reported success although a joined brain had not reread a file that only it had changed. Fixed |

The 418 ppm without a rollout are an open finding too: a quarter of the region's working arms moved only after 0.75-1.2 s. The edge was near its capacity at the minimum rate, so
their standbys may have declined them.
