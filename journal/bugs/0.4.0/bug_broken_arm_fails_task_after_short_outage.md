# A broken arm failed a shared task after a healthy arm's short outage

- **Found by:** independent tester (a model), record.
- **Symptom:** after 3-5 s of silence during an attempt, a healthy arm got no retry, and a task failed on the broken arm three times.
- **Cause:** a silent arm stops being a candidate for retries. A busy one became a candidate again only in a leader's first 3 s.
- **Fix:** any sync of a working arm makes it a candidate, unless it is suspended or was last idle over 60 s ago.
- **Tests:** `RetryTest.RetryWaitsForAWorkingRobotThatReportsAgainAfterAnOutage`, and the case of this name.
- **Cost:** one more time for each robot in the leader's memory.
