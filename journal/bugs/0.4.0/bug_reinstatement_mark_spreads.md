# A finished reinstatement stopped the site again

- **Found by:** the fuzzer, seeds 812 and 4015 with the retention stage forced on.
- **Symptom:** at an election long after `ledger resume`, the site started another generation, and assigned nothing.
- **Cause:** a reinstated store's mark spreads to replicas without a leader, and is cleared by an applied command. An empty replica of a
  former member took the mark, applied nothing, and passed it on at the next loss of the leader.
- **Fix:** a replica with an empty log takes no mark.
- **Failed attempt:** clearing the mark when a replica joins a later range of terms. It fixed 812, but in 4015 the range was the same.
- **Test:** `tests/sim/virtual/regressions/reinstatement_mark_spreads_812.toml`.
- **Cost:** none. A disk that is rolled back to a marked store can still cause a hold, which `ledger resume` ends.
- **Open:** in the regression scenario `consumer_rereads_events_690.toml`, which is expected to fail, elections within 6 s of a reinstatement start two
  more generations, and the simulated operator does not resume again. Which replica kept the mark was not traced.
