# A finished reinstatement stopped the site again

- **Found by:** the fuzzer, seeds 812 and 4015 with the retention stage forced on.
- **Symptom:** at an election long after `ledger resume`, the site started another generation, and assigned nothing.
- **Cause:** a reinstated store's mark spreads to replicas without a leader, and is cleared by an applied command. An empty replica of a
  former member took the mark, applied nothing, and passed it on at the next loss of the leader.
- **Fix:** a replica with an empty log takes no mark.
- **Failed attempt:** clearing the mark when a replica joins a later range of terms. It fixed 812, but in 4015 the range was the same.
- **Test:** `tests/sim/virtual/regressions/reinstatement_mark_spreads_812.toml`.
- **Cost:** none. A disk that is rolled back to a marked store can still cause a hold, which `ledger resume` ends.
- **Fixed in 0.5.0:** elections soon after a reinstatement still started further holds, in 12 of 80 seeds of `consumer_rereads_events_690.toml`, up to six each.
  The mark was a flag that only a later command cleared, so any replica that applied none passed it on at each election. It now carries its store's term, and the
  ledger stores the term in which it last started a generation for a reinstatement. An older mark starts nothing, whoever holds it. 0 of 120 seeds remain.
  Test: `OldReplicaTest.EachReinstatementStartsOneGeneration`. A mark of 0.4.0, or a site below ledger version 5, behaves as before.
- **Rejected:** ignoring the mark of a sender whose log is behind, which loses the hold if only a lagging store is reinstated. A time in place of the term, which a slow clock would void. Which replica kept the mark was not traced.
