# An operator's resolution repeated an erased pick in the feed

- **Symptom:** fuzzer seeds 9005916 and 10082305 (P3). A consumer read a pick, a restore erased it, and its robot was accepted as unreported. The task ran again, and that
  attempt ended in doubt without moving an item. The operator saw the item of the first attempt, and resolved the task as picked. The consumer got one physical pick twice.
- **Cause:** the product. [`possible_repeat`](bug_restore_repeats_pick_in_feed.md) took a pick with a robot and an attempt of the new generation for a new physical pick.
  That is true of a robot's report only. An operator judges the item, and cannot tell which attempt has moved it. The simulated operator and the checker were right.
- **Fix:** every resolution stands for any earlier attempt, not only that of a restored doubt. One condition changed, and no stored data.
- **Tests:** `FeedRepeatTest.ResolutionOfAnAttemptAfterTheRestoreIsMarked`, and `resolution_repeats_erased_pick_9005916.toml`, which failed on 23 of 24 seeds and now on none.

| Option | Verdict |
|---|---|
| Mark every pick after a restore, so that a second physical pick is skipped too | Not built. A cursor keeps its erased positions for good, so every later pick would be marked, and the followers would search a million hashes for each |
| No `picked_twice` alarm when the robot's late report meets the resolution | Not built. The ledger's inputs are the same if the second attempt has moved a second item |

Random schedules of restores, absent robots and restarts gave 3 such violations in 99 runs before the fix, and no violation in 4,204 after it. Roughly an eighth of those schedules
were infeasible, and ended without a verdict. The schedule of 9005916 passes on 200 values of `seed`.
