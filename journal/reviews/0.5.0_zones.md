# Review of zones, joining brains and the Helm chart

A model that did not write them reviewed these at 4bcb3d2b. No person has.

**Read:** the source of the evacuation (1333ebaf) and part of that of the commands for joined brains (4e18708d, 7ddd4ff7), the changes to
`test_joining.py` and to the zone harness, and the whole chart. Neither change loosens a test. **Not read:** the sizing of zones and the scaling advisor.

**Ran** [the guide](../../docs/guides/zones.md), with loopback addresses for its hosts and no ssh: two edges of three brains, one joined cloud brain, and 30 simulated arms for 70 s.
The cloud brain was paused for 4 s, killed and replaced. A rollout then ran, and a ledger leader was killed. No promise was violated, all 380 picks were saved,
and the longest recovery took 519 ms. The host was overloaded (1.8% late ticks). The chart was only rendered, with `helm template` 4.2.

| Severity | Finding | Evidence |
|---|---|---|
| High | The guide's `helm upgrade` with only a new `image.tag` resets `zone`, and so deletes an edge's ledger pods without an error. A mistyped zone does too | The render has no StatefulSet. With `zone=north-edge`, it has only a ConfigMap, even with `ledger.bootstrap=true` |
| Medium | A brain that joins with a mistyped zone leaves an empty zone, which takes a part of the desired brains | Two such brains ran for 2 s each. Later the real zone had 0.01 desired brains, and each empty one 0.02 to 0.04, until the leader changed |
| Medium | Declaring a model version restarts every pod, although a rollout needs only a reload | `checksum/policy` changes with `[policy.versions.v3]` |
| Low | `--join` with the API's port says only `timed out` | |
| Low | The guide does not say how to try it on one machine | |
