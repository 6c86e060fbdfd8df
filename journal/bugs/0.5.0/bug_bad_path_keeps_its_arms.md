# An owner whose path passed only probes kept its arms (fixed)

- **Found by:** independent tester (a model), networks; and the fuzzer.
- **Symptom:** arms stayed in fallback beside healthy standbys, behind a small MTU, a policer or a stale flow. The status blamed the access point.
- **Cause and fix:** see [the decision](../../decisions/link/path_state.md).
- **Tests:** `PathFaultTest`, `RobotSocketTest`, the cases `large_packet_loss_keeps_owner` and `stale_flow_to_restarted_brain`, and the regressions
  `policer_*.toml` and `pacing_exceeds_period_910004182.toml`.
