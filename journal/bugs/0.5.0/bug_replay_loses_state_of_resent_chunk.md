# A replay gave an empty state for a chunk that had been sent again

- **Symptom:** `test_outputs_and_state_are_recorded_and_compared[video]` failed in CI. Its link loses 3% of the packets, and the last chunk of the recording had been lost once.
- **Cause:** a chunk that is sent again after its start time names itself as its parent. The replay looked for that parent's state, found none, and called the policy with an empty one. The brain had used the previous chunk's.
  The exchange was marked as not exact.
- **Fix:** for such a chunk the replay takes the parent from its own copy of the plan. The exchange is still marked as not exact. All three such exchanges of the failed run's last 16 now have the brain's state.
- **Test:** `InputReplayerTest.ResentChunkGetsTheStateOfItsPlansParent`.
