# No leader was elected while a disk was slow

- **Found by:** independent tester (a model), record.
- **Symptom:** with one follower's syncs at 450 ms, the term rose by 80 in the 20 s after the leader's crash, and no leader served.
- **Cause:** only a candidate's timeout doubled. Its voter gave up after about 300 ms, before the vote was synced, and began the next term.
- **Fix:** a voter's wait doubles with each vote that it grants without seeing a leader, up to the candidate's bound.
- **Failed attempt:** one count for both roles. The timeouts then grew twice as fast, and the first election on a 400 ms
  round trip exceeded the 5 s of `ElectsOverLinksAndDisksSlowerThanTheElectionTimeout`.
- **Tests:** `ElectionTest.ReplacesALeaderAfterTheFollowersDisksHaveBecomeSlow`, and the case of this name.
- **Cost:** after several failed elections, a candidate's crash is noticed up to 2.4 s later. The bound is [now 4.8 s](bug_cold_start_with_slow_syncs.md).
